package router

import (
	"context"
	"encoding/json"
	"iter"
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
func (p *Provider) streamKeys(ctx context.Context, layout registry.Layout, keys iter.Seq2[multihash.Multihash, error], send func(context.Context, []part) error) (rest []part, err error) {
	sender, ctx := errgroup.WithContext(ctx)
	sender.SetLimit(1)
	splitter, keyCount, batchKeys := p.newSplitter(layout, 0), 0, p.router.streamBatchKeys
	for key, keyErr := range keys {
		if err = keyErr; err == nil {
			err = splitter.addKey(key)
		}
		if err != nil || ctx.Err() != nil {
			break
		} else if keyCount++; keyCount == batchKeys {
			parts := splitter.finish()
			splitter, keyCount = p.newSplitter(layout, batchKeys), 0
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

// poll repeats o with request for each of parts until isDone returns true for its result, and returns those answers.
func (o typedOperation[Result]) poll(ctx context.Context, r *Router, request any, parts []part, isDone func(Result) bool) (done []answer[Result], _ error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	for index := range parts {
		parts[index].Request = encoded
	}
	for len(parts) > 0 {
		answers, err := o.callShards(ctx, r, parts)
		if parts = nil; err != nil {
			return nil, err
		}
		for _, answer := range answers {
			if isDone(answer.result) {
				done = append(done, answer)
			} else {
				answer.Call.IsRepeat = true
				parts = append(parts, answer.part)
			}
		}
		if len(parts) > 0 {
			_ = deadline.Wait(ctx, time.Now().Add(minRetryDelay)) // The next call reports the end of ctx.
		}
	}
	return done, nil
}
