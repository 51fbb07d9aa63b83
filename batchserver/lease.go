package batchserver

import (
	"slices"
	"sort"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxLeases bounds the size of a providerState. An announcer has about one
// lease for each prefix that it renewed within the TTL.
const maxLeases = 2048

// lease extends to Expiry the records of Range that were written before renewal number Generation.
type lease struct {
	Range      keyspace.Range
	Expiry     int64
	Generation uint64
}

// leaseList is a provider's leases, sorted and disjoint. A renewal deletes the
// expired records of its ranges before it adds a lease, so every record that a
// lease extends was in the digest that the provider confirmed.
type leaseList []lease

// getExpiry returns when the record at position stops being served.
func (l leaseList) getExpiry(position keyspace.Position, value record) int64 {
	index := sort.Search(len(l), func(index int) bool { return l[index].Range.Last >= position })
	if index < len(l) && l[index].Range.Contains(position) && value.generation < l[index].Generation {
		return max(value.expiry, l[index].Expiry)
	}
	return value.expiry
}

// addLease returns the list in which added replaces the parts of leases that it overlaps. It may modify l.
func (l leaseList) addLease(added lease) leaseList {
	start := sort.Search(len(l), func(index int) bool { return l[index].Range.Last >= added.Range.First })
	end := sort.Search(len(l), func(index int) bool { return l[index].Range.First > added.Range.Last })
	var replacement leaseList
	if start < end && l[start].Range.First < added.Range.First {
		lower := l[start]
		lower.Range.Last = added.Range.First - 1
		replacement = append(replacement, lower)
	}
	replacement = append(replacement, added)
	if start < end && l[end-1].Range.Last > added.Range.Last {
		upper := l[end-1]
		upper.Range.First = added.Range.Last + 1
		replacement = append(replacement, upper)
	}
	return slices.Replace(l, start, end, replacement...)
}
