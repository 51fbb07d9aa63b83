package oracle

import "time"

// prefixBits is the length of the prefixes by which Coverage counts keys.
const prefixBits = 5

// Coverage describes the sampled keys at one instant.
type Coverage struct {
	// Holders counts the saved keys by how many of their closest peers hold them, and DueHolders the due keys.
	Holders    Histogram `json:"holders"`
	DueHolders Histogram `json:"due_holders"`
	// Incomplete counts the saved keys that one of their closest peers lacks.
	Incomplete int `json:"incomplete"`
	// Peers counts the peers that are among the closest of a saved key, and IncompletePeers those that lack such a key.
	Peers           int `json:"peers"`
	IncompletePeers int `json:"incomplete_peers"`
	// Pending counts the saved keys that are neither findable nor due, and NotFindable the due keys that are not findable.
	Pending     int `json:"pending"`
	NotFindable int `json:"not_findable"`
	// Late counts those of Pending that have not been findable since they were saved, over half a grace ago.
	Late int `json:"late"`
	// Regressed counts the saved keys, due or not, that are not findable but have been since they were last saved.
	Regressed int `json:"regressed"`
	// NotFindableByChance counts those of NotFindable that lack one holder because of recent churn.
	NotFindableByChance int `json:"not_findable_by_chance"`
	// NotFindableInSmallNetwork counts those of NotFindable that only newcomers lack, in a network too small for the usual margin.
	NotFindableInSmallNetwork int `json:"not_findable_in_small_network"`
	// DueByPrefix and NotFindableByPrefix are indexed by the leading bits of a key's Kademlia ID.
	DueByPrefix         [1 << prefixBits]int `json:"due_by_prefix"`
	NotFindableByPrefix [1 << prefixBits]int `json:"not_findable_by_prefix"`
	// FloorChecks counts the keys that were saved throughout the last interval plus
	// grace, and BelowFloor those that reached too few of their closest peers in it.
	FloorChecks int `json:"floor_checks"`
	BelowFloor  int `json:"below_floor"`
	// UnadjustedFindable counts the due keys that are findable when peers that
	// never store count among the closest, and UnadjustedPossible those that could be.
	UnadjustedFindable int `json:"unadjusted_findable"`
	UnadjustedPossible int `json:"unadjusted_possible"`
	// MaxQuorumAge is the longest time since a quorum of a due, findable key's records was sent.
	MaxQuorumAge time.Duration `json:"max_quorum_age_real_nanoseconds"`
}

// Add adds the keys of other.
func (c *Coverage) Add(other Coverage) {
	for holders := range c.Holders {
		c.Holders[holders] += other.Holders[holders]
		c.DueHolders[holders] += other.DueHolders[holders]
	}
	for prefix := range c.DueByPrefix {
		c.DueByPrefix[prefix] += other.DueByPrefix[prefix]
		c.NotFindableByPrefix[prefix] += other.NotFindableByPrefix[prefix]
	}
	c.NotFindableByChance += other.NotFindableByChance
	c.NotFindableInSmallNetwork += other.NotFindableInSmallNetwork
	c.FloorChecks += other.FloorChecks
	c.BelowFloor += other.BelowFloor
	c.Incomplete += other.Incomplete
	c.Peers += other.Peers
	c.IncompletePeers += other.IncompletePeers
	c.Pending += other.Pending
	c.Late += other.Late
	c.Regressed += other.Regressed
	c.NotFindable += other.NotFindable
	c.UnadjustedFindable += other.UnadjustedFindable
	c.UnadjustedPossible += other.UnadjustedPossible
	c.MaxQuorumAge = max(c.MaxQuorumAge, other.MaxQuorumAge)
}

// CountFindable returns the number of saved keys that are findable, due or not.
func (c *Coverage) CountFindable() int { return c.Holders.CountKeys() - c.Pending - c.NotFindable }

// GetFindableShare returns the share of the saved keys that are findable, due or not. It requires a saved key.
func (c *Coverage) GetFindableShare() float64 {
	return float64(c.CountFindable()) / float64(c.Holders.CountKeys())
}

// Histogram counts keys, indexed by their number of holders.
type Histogram [ReplicaCount + 1]int

// CountKeys returns the number of keys.
func (h *Histogram) CountKeys() int { return h.CountAtMost(ReplicaCount) }

// CountAtMost returns the number of keys with at most maxHolders holders.
func (h *Histogram) CountAtMost(maxHolders int) (total int) {
	for _, count := range h[:maxHolders+1] {
		total += count
	}
	return total
}

// FindMinimum returns the lowest number of holders, which is ReplicaCount without keys.
func (h *Histogram) FindMinimum() (holders int) {
	for holders < ReplicaCount && h[holders] == 0 {
		holders++
	}
	return holders
}
