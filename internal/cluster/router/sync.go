package router

import (
	"context"
	"crypto/rand"
	"errors"
	"iter"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
)

var (
	syncStartOperation = defineForRequest(operation{name: "sync-start", isWrite: true}, runSyncStep)
	syncOperation      = defineForRequest(operation{name: "sync", timePerKey: writeTimePerKey}, runSyncStep)
)

// runSyncStep takes the request's Instance from p.Argument, because that differs between the shards.
func runSyncStep(ctx context.Context, shard Node, keys []multihash.Multihash, request shardsync.Request, p part) (shardsync.Response, error) {
	request.Instance, request.RequestedAt = p.Argument, p.requestedAt
	return shard.RunSyncStep(ctx, request, keys)
}

// SyncKeys replaces the saved keys of all shards. No shard changes before the guards have judged the sums of their plans.
// A shard that changes its owner meanwhile fails the sync with node.ErrSyncStartLost.
func (p *Provider) SyncKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.SyncOptions) (result node.SyncResult, err error) {
	s := &clusterSync{Provider: p, session: rand.Text()}
	var renewer sync.WaitGroup
	defer renewer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	cancellation := shardsync.Request{Step: shardsync.Cancel}
	defer func() {
		if cancel(); err != nil {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
			defer cancel()
			_, _ = s.runStep(ctx, cancellation, p.listParts())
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
		// No attempt with this ID can succeed any more, and the sessions of the earlier one would refuse the next sync until they expire.
		if options.Restart && errors.Is(err, node.ErrSyncStartLost) {
			cancellation.Options.ID = options.ID
		}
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

// start starts the sync at every shard, before the deadline of its request if that has one. However late a shard starts it, the calls since its request win.
func (s *clusterSync) start(ctx context.Context, options node.SyncOptions) error {
	parts, requestedAt := s.listParts(), callid.Get(ctx).StartedAt
	for index := range parts {
		parts[index].requestedAt = requestedAt
	}
	// Of two syncs that start together, the first shard admits one.
	for _, parts := range [][]part{parts[:1], parts[1:]} {
		if _, err := s.runStep(ctx, shardsync.Request{Step: shardsync.Start, Options: options}, parts); err != nil {
			return err
		}
	}
	return nil
}

// runStep repeats request until it is done at the shard of each of parts, and returns the sum of their results.
func (s *clusterSync) runStep(ctx context.Context, request shardsync.Request, parts []part) (node.SyncResult, error) {
	request.Session = s.session
	for index := range parts {
		instance, _ := s.instances.Load(parts[index].Shard)
		parts[index].Argument, _ = instance.(int64)
	}
	operation := syncOperation
	if request.Step == shardsync.Start {
		operation = syncStartOperation
	}
	answers, err := operation.poll(ctx, s.router, request, parts, func(response shardsync.Response) bool { return response.IsDone })
	var results []node.SyncResult
	for _, answer := range answers {
		if results = append(results, answer.result.Result); request.Step == shardsync.Start {
			s.instances.Store(answer.Shard, answer.result.Instance)
		}
	}
	return SumFields(results), err
}

// sendInput passes keys to their shards.
func (s *clusterSync) sendInput(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) error {
	request := shardsync.Request{Step: shardsync.Input}
	send := func(ctx context.Context, parts []part) error {
		request.InputNumber++
		_, err := s.runStep(ctx, request, parts)
		return err
	}
	rest, err := s.streamKeys(ctx, s.getLayout(), keys, send)
	if err != nil {
		return err
	}
	return send(ctx, rest)
}
