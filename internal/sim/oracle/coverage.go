package oracle

import "time"

// Coverage describes the sampled keys at one instant.
type Coverage struct {
	// Holders counts the saved keys by how many of their closest peers hold them, and DueHolders the due keys.
	Holders    Histogram `json:"holders"`
	DueHolders Histogram `json:"due_holders"`
	// Incomplete counts the saved keys that one of their closest peers lacks.
	Incomplete int `json:"incomplete"`
	// Pending counts the saved keys that are neither findable nor due, and NotFindable the due keys that are not findable.
	Pending     int `json:"pending"`
	NotFindable int `json:"not_findable"`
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
	c.Incomplete += other.Incomplete
	c.Pending += other.Pending
	c.NotFindable += other.NotFindable
	c.UnadjustedFindable += other.UnadjustedFindable
	c.UnadjustedPossible += other.UnadjustedPossible
	c.MaxQuorumAge = max(c.MaxQuorumAge, other.MaxQuorumAge)
}

// Histogram counts keys, indexed by their number of holders.
type Histogram [ReplicaCount + 1]int

// CountKeys returns the number of keys.
func (h *Histogram) CountKeys() (total int) {
	for _, count := range h {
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
