package member

import (
	"maps"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
)

// These are in leases.
const (
	// A copy fails once it has had errors for maxErrorLeases in all, or no answer from the bucket for maxStallLeases, without catching up.
	maxErrorLeases = 1
	maxStallLeases = 4
	// failureMemoryLeases is for how long the placement avoids a member after it has dropped a failing copy.
	failureMemoryLeases = 40
)

// copyProgress is what the rounds have seen of a copy since it was last caught up.
type copyProgress struct {
	answerCount          uint64
	errorTime, stallTime time.Duration
}

// failureDetector finds the member's copies that do not catch up, so that other members replace them. Only the rounds use it.
type failureDetector struct {
	lease      time.Duration
	observedAt time.Time
	progress   map[registry.ShardID]copyProgress
	// failedAt is the last round in which each copy was failing.
	failedAt map[registry.ShardID]time.Time
}

// observedCopy is the state of a copy in one round.
type observedCopy struct {
	state  placement.State
	status node.ShardStatus
}

// observe takes the copies of a round that has reached the bucket. The time without such rounds does not count, because an outage fails every copy.
func (d *failureDetector) observe(copies map[registry.ShardID]observedCopy) {
	now, previous := time.Now(), d.progress
	elapsed := min(now.Sub(d.observedAt), 2*d.lease/pollsPerLease)
	d.observedAt, d.progress = now, map[registry.ShardID]copyProgress{}
	for id, observed := range copies {
		if observed.state >= placement.CaughtUp {
			delete(d.failedAt, id)
			continue
		}
		progress, requests := previous[id], observed.status.Requests
		if observed.status.Error != "" {
			progress.errorTime += elapsed
		}
		if progress.stallTime += elapsed; requests.Reads+requests.Lists-requests.Failures != progress.answerCount {
			progress.answerCount, progress.stallTime = requests.Reads+requests.Lists-requests.Failures, 0
		}
		if d.progress[id] = progress; progress.errorTime >= maxErrorLeases*d.lease || progress.stallTime >= maxStallLeases*d.lease {
			d.failedAt[id] = now
		}
	}
	maps.DeleteFunc(d.failedAt, func(_ registry.ShardID, failedAt time.Time) bool {
		return now.Sub(failedAt) > failureMemoryLeases*d.lease
	})
}

// listFailing returns Heartbeat.FailingShards.
func (d *failureDetector) listFailing() []registry.ShardID {
	return slices.Sorted(maps.Keys(d.failedAt))
}
