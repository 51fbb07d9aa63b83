package router

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
)

const (
	defaultStreamBatchKeys = 100_000
	// cleanupTimeout bounds the wait for the shards of a failed sync or dataset call, which also clean up by themselves.
	cleanupTimeout = 3 * time.Second
)

// streamKeys calls send with each full batch of keys, and reads the next meanwhile. It returns the remaining keys once the others are sent.
func (p *Provider) streamKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], send func(context.Context, []part) error) (rest []part, err error) {
	sender, ctx := errgroup.WithContext(ctx)
	sender.SetLimit(1)
	splitter, keyCount, batchKeys := p.newSplitter(0, 0), 0, p.router.streamBatchKeys
	for key, keyErr := range keys {
		if err = keyErr; err == nil {
			err = splitter.addKey(key)
		}
		if err != nil || ctx.Err() != nil {
			break
		} else if keyCount++; keyCount == batchKeys {
			parts := splitter.finish()
			splitter, keyCount = p.newSplitter(batchKeys, 0), 0
			sender.Go(func() error { return send(ctx, parts) })
		}
	}
	if err == nil {
		err = ctx.Err() // A part of the input must never pass for all of it.
	}
	if sendErr := sender.Wait(); sendErr != nil {
		return nil, sendErr
	}
	return splitter.finish(), err
}

// poll repeats o for each of parts until isDone returns true for its result, and returns those results.
func (o typedOperation[Result]) poll(ctx context.Context, r *Router, parts []part, isDone func(Result) bool) (map[registry.ShardID]Result, error) {
	done := map[registry.ShardID]Result{}
	for parts = slices.Clone(parts); len(parts) > 0; {
		results, err := o.call(ctx, r, parts)
		if err != nil {
			return nil, err
		}
		for index, result := range slices.Backward(results) {
			if isDone(result) {
				done[parts[index].Shard] = result
				parts = slices.Delete(parts, index, index+1)
			}
		}
		if len(parts) > 0 {
			_ = deadline.Wait(ctx, time.Now().Add(minRetryDelay)) // The next call reports the end of ctx.
		}
	}
	return done, nil
}
