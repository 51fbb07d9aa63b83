package keystore

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// After a commit of at least minBackOffCalls small calls, the next starts backOffFactor times its duration later, up to maxBackOffIntervals.
	minBackOffCalls     = 4
	backOffFactor       = 3
	maxBackOffIntervals = 2
	// maxBackOffCallKeys is the shard's part of such a call. The few callers of a bulk load each wait for their last call.
	maxBackOffCallKeys = 16
)

// commitPacer enforces Options.MinCommitInterval. A stream of small calls keeps every shard of a cluster at that rate, and each call waits
// for the slowest shard. The pacer therefore backs off while commits are slow, which costs those calls less than a queue at the bucket does.
type commitPacer struct {
	interval time.Duration
	limiter  *rate.Limiter
	// Only committer.run uses these. lastDuration is that of the last commit.
	backOffEnd   time.Time
	lastDuration time.Duration
}

func newCommitPacer(interval time.Duration) *commitPacer {
	return &commitPacer{interval: interval, limiter: rate.NewLimiter(rate.Every(interval), 1)}
}

// waitForInterval precedes each commit. It returns early if ctx ends.
func (p *commitPacer) waitForInterval(ctx context.Context) { _ = p.limiter.Wait(ctx) }

// waitForBackOff precedes waitForInterval for a group of requests.
func (p *commitPacer) waitForBackOff(ctx context.Context) {
	if delay := time.Until(p.backOffEnd); delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
}

// recordCommit follows the commit of group. The steps of datasets and syncs wait for each other, so a group with one causes no back-off.
func (p *commitPacer) recordCommit(group *commit, startedAt time.Time) {
	duration := time.Since(startedAt)
	isOtherCall := func(r *request) bool {
		return r.countKeys() > maxBackOffCallKeys*len(r.Shares) || r.isFromSync || r.Operation != catalog.PutKeys && r.Operation != catalog.DeleteKeys
	}
	if len(group.callIDs) >= minBackOffCalls && !slices.ContainsFunc(group.requests, isOtherCall) {
		// One slow commit is no evidence of a queue.
		p.backOffEnd = startedAt.Add(min(backOffFactor*min(duration, p.lastDuration), maxBackOffIntervals*p.interval))
	}
	p.lastDuration = duration
}
