package replica

import (
	"context"
	"time"
)

// ClaimPolicy is when a Replica takes a free lease. No policy takes the lease of a live owner that can announce.
type ClaimPolicy int32

// The values of ClaimPolicy.
const (
	// ClaimWhenFree claims at once after a release or an expiry, and seeds an empty bucket.
	ClaimWhenFree ClaimPolicy = iota
	// ClaimOnExpiry leaves a released lease to other processes for a third of its duration.
	ClaimOnExpiry
	// ClaimNever only follows the log, and seeds no bucket.
	ClaimNever
)

// SetClaimPolicy replaces the policy, which at first is ClaimWhenFree. It does not end an ownership.
func (r *Replica) SetClaimPolicy(policy ClaimPolicy) {
	if ClaimPolicy(r.policy.Swap(int32(policy))) != policy {
		r.Wake()
	}
}

// GetClaimPolicy returns the current policy.
func (r *Replica) GetClaimPolicy() ClaimPolicy { return ClaimPolicy(r.policy.Load()) }

// Wake makes a standby read the log now, and not at its next poll.
func (r *Replica) Wake() {
	select {
	case r.wakeRequests <- struct{}{}:
	default:
	}
}

// waitForPoll waits for delay or for Wake, and returns false if ctx ends first.
func (r *Replica) waitForPoll(ctx context.Context, delay time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-r.wakeRequests:
	case <-time.After(delay):
	}
	return true
}

// getPolicyDelay returns for how long after checkedAt the policy forbids a claim, up to one poll period.
func (f *follower) getPolicyDelay(checkedAt time.Time) time.Duration {
	switch policy := f.GetClaimPolicy(); {
	case policy == ClaimNever:
		return f.getPollPeriod()
	case policy == ClaimOnExpiry && f.last.Kind == kindRelease:
		return min(f.lastReadAt.Add(f.config.Lease/3).Sub(checkedAt), f.getPollPeriod())
	}
	return 0
}
