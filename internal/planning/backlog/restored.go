package backlog

import (
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

// A restored key was removed and saved again. It may be findable through its earlier
// records while it is held, so it needs repair and renewal before its release.

// maxSkippedRanges bounds the omissions of one peer.
const maxSkippedRanges = 16

// SkippedRanges lists the positions at which a peer may lack the keys that were removed up to a commit. It may only overstate.
type SkippedRanges []ledger.Selection

// Add records a transfer of positions that omitted the keys which were removed up to the commit upTo.
func (o *SkippedRanges) Add(positions keyspace.Set, upTo ledger.Sequence) {
	if positions.IsEmpty() || upTo == 0 {
		return
	}
	list := *o
	if last := len(list) - 1; last >= 0 && list[last].UpTo == upTo {
		list[last].Positions = list[last].Positions.Union(positions)
		return
	}
	if len(list) == maxSkippedRanges {
		list[1].Positions = list[1].Positions.Union(list[0].Positions)
		list = slices.Delete(list, 0, 1)
	}
	*o = append(list, ledger.Selection{Positions: positions, UpTo: upTo})
}

// MayHaveMissed reports whether the peer may lack the key at position because the commit removedBy had removed it.
func (h Holder) MayHaveMissed(position keyspace.Position, removedBy ledger.Sequence) bool {
	isOmitted := slices.ContainsFunc(h.SkippedRanges, func(o ledger.Selection) bool { return o.UpTo >= removedBy && o.Positions.Contains(position) })
	return isOmitted || h.Ledger.FindEntry(position).Sequence == 0
}

// RemoveGroup describes consecutive removes.
type RemoveGroup struct {
	upTo ledger.Sequence
	// At and WallTime are the time of the first.
	At       clock.Instant
	WallTime clock.Wall
}

// RemoveLog dates the removes whose keys may still have records.
type RemoveLog struct {
	// Resolution is the time that one group covers.
	Resolution, RecordTTL time.Duration
	groups                []RemoveGroup
}

// Add records a remove up to the commit sequence.
func (l *RemoveLog) Add(sequence ledger.Sequence, now *clock.Clock) {
	// The first group stands for all earlier ones too.
	for len(l.groups) > 1 && l.isExpired(l.groups[1], now.Now()) {
		l.groups = l.groups[1:]
	}
	if len(l.groups) == 0 || now.Since(l.groups[len(l.groups)-1].At) > l.Resolution {
		l.groups = append(l.groups, RemoveGroup{At: now.Now(), WallTime: now.Wall()})
	}
	l.groups[len(l.groups)-1].upTo = sequence
}

func (l *RemoveLog) isExpired(group RemoveGroup, now clock.Instant) bool {
	return now.Sub(group.At) > l.RecordTTL+l.Resolution
}

// GetLatest returns the commit of the latest remove, or 0.
func (l *RemoveLog) GetLatest() ledger.Sequence {
	if len(l.groups) == 0 {
		return 0
	}
	return l.groups[len(l.groups)-1].upTo
}

// FindGroup returns the group of the remove with the given commit, and false if its records have expired.
func (l *RemoveLog) FindGroup(commit ledger.Sequence, now clock.Instant) (RemoveGroup, bool) {
	index := sort.Search(len(l.groups), func(index int) bool { return l.groups[index].upTo >= commit })
	if index == len(l.groups) {
		return RemoveGroup{}, false
	}
	return l.groups[index], !l.isExpired(l.groups[index], now)
}
