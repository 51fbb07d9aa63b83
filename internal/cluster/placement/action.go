package placement

import (
	"maps"
	"slices"
)

// Action is what a member does next with a shard. A move is Follow at the target, HandOver at the owner, and Claim at the target.
type Action int

// The values of Action.
const (
	// Drop deletes the member's copy, if it has one.
	Drop Action = iota
	// Follow keeps a copy, which takes over only if the owner or the claimant fails.
	Follow
	// Claim keeps a copy, and takes or keeps the lease whenever it is free.
	Claim
	// HandOver releases the lease to Assignment.Owner.
	HandOver
)

// Decide returns the next Action of member for shard, whose assignment is a.
func (a Assignment) Decide(shard Shard, member string) Action {
	state := shard.Holders[member]
	isComplete := shard.Holders[a.Owner] == Owning && (a.Follower == "" || shard.Holders[a.Follower] >= CaughtUp)
	switch {
	case state == Owning && member != a.Owner && shard.Holders[a.Owner] == CaughtUp:
		return HandOver
	case state == Owning || member == a.FindClaimant(shard):
		return Claim
	case member == a.Owner || member == a.Follower || state != Absent && !isComplete:
		return Follow
	default:
		return Drop
	}
}

// FindClaimant returns the member that should take the lease of shard when it is free. That is a.Owner,
// unless another copy is further, because a shard without an owner takes no writes.
func (a Assignment) FindClaimant(shard Shard) string {
	for _, member := range append([]string{a.Owner, a.Follower}, slices.Sorted(maps.Keys(shard.Holders))...) {
		if state := shard.Holders[member]; state == CaughtUp || state == Owning && member == a.Owner {
			return member
		}
	}
	return a.Owner
}
