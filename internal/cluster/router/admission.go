package router

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// These bound the parts of one kind of write that a member has in progress. Without them, an overload makes attempts time out after
	// most of their work, and their repetitions add to it. Small provides and removes are combined at their owner, and cost less.
	maxKeyWriteParts = 65_536
	maxDatasetParts  = 12_288
	// datasetParts is what a dataset's write counts at most, whose shards are unknown at its start.
	datasetParts = 16
	// admissionTimeout outlasts the move of a shard, for which the admitted calls wait.
	admissionTimeout = 4 * time.Second
)

var errBusy = fmt.Errorf("%w: the member has too many calls in progress", node.ErrOverloaded)

// partLimit bounds the calls in progress by their parts.
type partLimit struct{ parts *semaphore.Weighted }

func newPartLimit(partCount int64) partLimit { return partLimit{semaphore.NewWeighted(partCount)} }

// admitCall waits until there is room for partCount more parts.
func (l partLimit) admitCall(ctx context.Context, partCount int) (release func(), err error) {
	if !l.parts.TryAcquire(int64(partCount)) {
		ctx, cancel := context.WithTimeoutCause(ctx, admissionTimeout, errBusy)
		defer cancel()
		if l.parts.Acquire(ctx, int64(partCount)) != nil {
			return nil, context.Cause(ctx)
		}
	}
	return func() { l.parts.Release(int64(partCount)) }, nil
}
