package router

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	defaultSyncInputKeys = 100_000
	// syncCancelTimeout bounds the wait for the shards of a failed sync, which also expire by themselves.
	syncCancelTimeout = 3 * time.Second
)

var (
	syncStartOperation = typedOperation[shardsync.Response]{register(operation{name: "sync-start", isWrite: true, run: runSyncStep})}
	syncOperation      = typedOperation[shardsync.Response]{register(operation{name: "sync", timePerKey: writeTimePerKey, run: runSyncStep})}
)

// runSyncStep takes the request's Instance from p.Argument, because that differs between the shards.
func runSyncStep(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error) {
	var request shardsync.Request
	if err := json.Unmarshal(p.Request, &request); err != nil {
		return nil, err
	}
	request.Instance = p.Argument
	return shard.RunSyncStep(ctx, request, keys)
}

// SyncKeys replaces the saved keys of all shards. No shard changes before the guards have judged the sums of their plans.
// A shard that changes its owner meanwhile fails the sync with node.ErrSyncStartLost.
func (p *Provider) SyncKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.SyncOptions) (result node.SyncResult, err error) {
	s := &clusterSync{Provider: p, session: rand.Text()}
	var renewer sync.WaitGroup
	defer renewer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		if cancel(); err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), syncCancelTimeout)
			defer cancel()
			_, _ = s.runStep(ctx, shardsync.Request{Step: shardsync.Cancel}, p.listParts())
		}
	}()
	// Each shard is renewed on its own, so that a slow member does not let the sessions at the others expire.
	for _, shard := range p.listParts() {
		renewer.Go(func() {
			for deadline.Wait(ctx, time.Now().Add(shardsync.SessionTimeout/6)) == nil {
				_, _ = s.runStep(ctx, shardsync.Request{Step: shardsync.Renew}, []part{shard}) // The next step reports a lost session.
			}
		})
	}
	if err := s.start(ctx, options); err != nil {
		return result, err
	} else if err := s.sendInput(ctx, keys); err != nil {
		return result, err
	}
	if result, err = s.runStep(ctx, shardsync.Request{Step: shardsync.Plan}, p.listParts()); err != nil {
		return result, err
	} else if err := node.CheckSyncGuards(options, result); err != nil {
		return result, err
	}
	return s.runStep(ctx, shardsync.Request{Step: shardsync.Apply}, p.listParts())
}

// clusterSync is one attempt of a sync.
type clusterSync struct {
	*Provider
	session string
	// instances has the shardsync.Response.Instance of each started shard.
	instances sync.Map
}

// start starts the sync at every shard, before the deadline of its request if that has one.
func (s *clusterSync) start(ctx context.Context, options node.SyncOptions) error {
	ctx, cancel := deadline.Restore(ctx)
	defer cancel()
	// Of two syncs that start together, the first shard admits one.
	for _, parts := range [][]part{s.listParts()[:1], s.listParts()[1:]} {
		if _, err := s.runStep(ctx, shardsync.Request{Step: shardsync.Start, Options: options}, parts); err != nil {
			return err
		}
	}
	return nil
}

// runStep repeats request until it is done at the shard of each of parts, and returns the sum of their results.
func (s *clusterSync) runStep(ctx context.Context, request shardsync.Request, parts []part) (node.SyncResult, error) {
	request.Session = s.session
	encoded, err := json.Marshal(request)
	if err != nil {
		return node.SyncResult{}, err
	}
	for index := range parts {
		instance, _ := s.instances.Load(parts[index].Shard)
		parts[index].Request = encoded
		parts[index].Argument, _ = instance.(int64)
	}
	operation := syncOperation
	if request.Step == shardsync.Start {
		operation = syncStartOperation
	}
	var results []node.SyncResult
	for len(parts) > 0 {
		responses, err := operation.call(ctx, s.router, parts)
		if err != nil {
			return node.SyncResult{}, err
		}
		for index, response := range slices.Backward(responses) {
			if response.IsDone {
				if request.Step == shardsync.Start {
					s.instances.Store(parts[index].Shard, response.Instance)
				}
				results, parts = append(results, response.Result), slices.Delete(parts, index, index+1)
			}
		}
		if len(parts) > 0 {
			_ = deadline.Wait(ctx, time.Now().Add(minRetryDelay)) // The next call reports the end of ctx.
		}
	}
	return SumFields(results), nil
}

// sendInput passes keys to their shards, and reads the next ones meanwhile.
func (s *clusterSync) sendInput(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) error {
	sender, ctx := errgroup.WithContext(ctx)
	sender.SetLimit(1)
	splitter, keyCount := s.newSplitter(s.router.syncInputKeys, 0), int64(0)
	send := func() {
		parts, request := splitter.finish(), shardsync.Request{Step: shardsync.Input, InputNumber: keyCount}
		splitter = s.newSplitter(s.router.syncInputKeys, 0)
		sender.Go(func() error {
			_, err := s.runStep(ctx, request, parts)
			return err
		})
	}
	var inputErr error
	for key, err := range keys {
		if inputErr = err; err == nil {
			inputErr = splitter.addKey(key)
		}
		if inputErr != nil || ctx.Err() != nil {
			break
		} else if keyCount++; keyCount%int64(s.router.syncInputKeys) == 0 {
			send()
		}
	}
	if inputErr == nil {
		// A part of the input must never be planned.
		inputErr = ctx.Err()
		send()
	}
	if err := sender.Wait(); err != nil {
		return err
	}
	return inputErr
}
