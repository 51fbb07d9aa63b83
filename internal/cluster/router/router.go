// Package router passes each call of a cluster's API to the owners of its shards, and combines their results.
//
// A call goes to each member as one batch, and a part that finds no owner is repeated. The router keeps no state
// that a repetition through another member needs.
package router

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// The delay between two attempts is the wait so far over retryDelayDivisor, from minRetryDelay to maxRetryDelay.
	retryDelayDivisor = 25
	minRetryDelay     = 10 * time.Millisecond
	maxRetryDelay     = 200 * time.Millisecond
	// responseTimeout is how long after the deadline of an attempt a commit that began before it may still be confirmed.
	responseTimeout = time.Second
)

// Member is the process in which the router runs. No method blocks.
type Member interface {
	GetView() membership.View
	// GetLayout returns the newest known shards of a provider, or nil if the member lacks it.
	GetLayout(provider string) registry.Layout
	// GetNode fails unless the member owns the shard.
	GetNode(id registry.ShardID) (Node, error)
}

// Config configures a Router.
type Config struct {
	Member Member
	// Address is that of Member.
	Address string
	Peers   *rpc.Pool
	// Bucket is the cluster's prefix, and Denials the log in it.
	Bucket  bucket.Bucket
	Denials *denials.Log
	// FailoverTimeout is how long a call waits for a shard without an owner.
	FailoverTimeout time.Duration
}

// Router is safe for concurrent use.
type Router struct {
	config       Config
	member       Member
	coordinators coordinatorSet
	combiner     combiner
	// Each kind of write has its own limit, so that none starves another.
	provides, removes, datasetWrites partLimit
	// streamBatchKeys is how many keys of a sync or a dataset go to the shards at a time.
	streamBatchKeys int
	// lastOwners has the address at which each shard last answered. A heartbeat tells of a move only later.
	lastOwners sync.Map
}

// New returns a router, and makes server answer the routers of the other members.
func New(config Config, server *rpc.Server) *Router {
	r := &Router{config: config, member: config.Member, provides: newPartLimit(maxKeyWriteParts), removes: newPartLimit(maxKeyWriteParts), datasetWrites: newPartLimit(maxDatasetParts), streamBatchKeys: defaultStreamBatchKeys}
	coordinatorMethod.Handle(server, r.coordinators.handleRequest)
	executeMethod.Handle(server, r.execute)
	keysMethod.HandleStream(server, r.sendKeys)
	return r
}

// delivery is the progress of one part.
type delivery struct {
	part
	attemptCount int
	// result is nil until the shard has confirmed the part.
	result []byte
	// err is that of the last attempt, and isFinal tells that no other follows.
	err            error
	isFinal        bool
	mayHaveApplied bool
}

// prepareAttempt returns the part of the current attempt.
func (d *delivery) prepareAttempt() part {
	next := d.part
	if next.Call.IsRepeat = next.Call.IsRepeat || d.attemptCount > 1; !next.requestedAt.IsZero() {
		next.Age = time.Since(next.requestedAt)
	}
	return next
}

// answer is the result of a part, or of its share at one of the shards into which its shard was split.
type answer[Result any] struct {
	part
	result Result
}

// callShards runs o for each of parts, and returns the answers of those that succeeded.
func (o typedOperation[Result]) callShards(ctx context.Context, r *Router, parts []part) (answers []answer[Result], err error) {
	if o.isWrite {
		var cancel context.CancelFunc
		ctx, cancel = deadline.Restore(ctx)
		defer cancel()
	}
	deliveries := make([]*delivery, len(parts))
	for index, part := range parts {
		deliveries[index] = &delivery{part: part}
	}
	deliveries = r.deliver(ctx, o.operation, deliveries)
	answers = make([]answer[Result], 0, len(deliveries))
	for _, delivery := range deliveries {
		next := answer[Result]{part: delivery.part}
		if delivery.err == nil {
			delivery.err = json.Unmarshal(delivery.result, &next.result)
		}
		if delivery.err == nil {
			answers = append(answers, next)
		}
	}
	return answers, summarizeErrors(ctx, o.operation, deliveries)
}

// call is callShards that returns only the results. For a write the error is a *WriteError.
func (o typedOperation[Result]) call(ctx context.Context, r *Router, parts []part) ([]Result, error) {
	answers, err := o.callShards(ctx, r, parts)
	results, appliedKeys := make([]Result, len(answers)), int64(0)
	for index, answer := range answers {
		results[index], appliedKeys = answer.result, appliedKeys+int64(answer.KeyCount)
	}
	if err != nil && o.isWrite {
		err = &WriteError{AppliedKeys: appliedKeys, cause: err}
	}
	return results, err
}

// summarizeErrors returns the error of the delivery that matters most to the caller, or nil.
func summarizeErrors(ctx context.Context, o *operation, deliveries []*delivery) error {
	failed := slices.DeleteFunc(slices.Clone(deliveries), func(d *delivery) bool { return d.err == nil })
	if len(failed) == 0 {
		return nil
	}
	// A lost start of a sync has changed no key, whatever an earlier attempt did.
	mayHaveChangedKeys := func(d *delivery) bool { return d.mayHaveApplied && !errors.Is(d.err, node.ErrSyncStartLost) }
	if index := slices.IndexFunc(failed, mayHaveChangedKeys); o.isWrite && index >= 0 {
		return fmt.Errorf("%w: shard %s: %s", ErrPartial, failed[index].Shard, failed[index].err.Error())
	} else if index := slices.IndexFunc(failed, func(d *delivery) bool { return d.isFinal }); index >= 0 {
		return fmt.Errorf("shard %s: %w", failed[index].Shard, failed[index].err)
	} else if errors.Is(ctx.Err(), context.Canceled) {
		return ctx.Err()
	}
	return fmt.Errorf("%w: shard %s: %s", ErrUnavailable, failed[0].Shard, failed[0].err.Error())
}

// deliver makes attempts until each delivery has succeeded, one has failed for good, or the time is up. Unless ctx
// is cancelled, no attempt can take effect after it has returned. It returns the deliveries, of which a split may have replaced some.
func (r *Router) deliver(ctx context.Context, o *operation, pending []*delivery) (deliveries []*delivery) {
	r.retry(ctx, func() (isDone bool) {
		pending = r.followSplits(o, pending)
		view, batches, owners := r.member.GetView(), map[string][]*delivery{}, map[string]membership.Heartbeat{}
		for _, delivery := range pending {
			var owner membership.Heartbeat
			if owner, delivery.err = r.guessOwner(view, delivery.Shard, delivery.attemptCount); delivery.err == nil {
				batches[owner.Address], owners[owner.Address] = append(batches[owner.Address], delivery), owner
			}
			delivery.attemptCount++
		}
		var attempts sync.WaitGroup
		for address, deliveries := range batches {
			attempts.Go(func() { r.attempt(ctx, o, owners[address], deliveries) })
		}
		attempts.Wait()
		pending = slices.DeleteFunc(pending, func(d *delivery) bool {
			if d.err == nil {
				deliveries = append(deliveries, d)
			}
			return d.err == nil
		})
		return len(pending) == 0 || slices.ContainsFunc(pending, func(d *delivery) bool { return d.isFinal })
	})
	return append(deliveries, pending...)
}

// followSplits replaces each failed delivery whose shard was split by those for the shards of that split.
func (r *Router) followSplits(o *operation, pending []*delivery) []*delivery {
	for index := len(pending) - 1; index >= 0; index-- {
		failed := pending[index]
		if failed.err == nil {
			continue
		}
		if children := r.listChildren(failed.Shard); children != nil {
			var divided []*delivery
			for _, share := range o.dividePart(failed.part, children) {
				child := *failed
				child.part = share
				divided = append(divided, &child)
			}
			pending = slices.Replace(pending, index, index+1, divided...)
		}
	}
	return pending
}

// listChildren returns the shards into which id was split, or nil.
func (r *Router) listChildren(id registry.ShardID) registry.Layout {
	if layout := r.member.GetLayout(id.GetProvider()); layout != nil {
		if covering := layout.ListCovering(id.GetPrefix()); len(covering) > 1 {
			return covering
		}
	}
	return nil
}

// retry calls try until it is done, ctx ends or the failover timeout has passed.
func (r *Router) retry(ctx context.Context, try func() (isDone bool)) {
	startedAt := time.Now()
	for !try() && time.Since(startedAt) < r.config.FailoverTimeout {
		delay := min(max(time.Since(startedAt)/retryDelayDivisor, minRetryDelay), maxRetryDelay)
		if deadline.Wait(ctx, time.Now().Add(delay)) != nil {
			return
		}
	}
}

// guessOwner returns the likeliest owner of a shard for the first attempt, and its holders in turn for later ones.
func (r *Router) guessOwner(view membership.View, id registry.ShardID, attemptCount int) (membership.Heartbeat, error) {
	if _, err := r.member.GetNode(id); err == nil {
		return membership.Heartbeat{Address: r.config.Address}, nil
	}
	lastOwner, _ := r.lastOwners.Load(id)
	if address, isKnown := lastOwner.(string); isKnown && attemptCount == 0 {
		if owner, _ := view.Find(address); owner.Shards[id].State != placement.Absent {
			return owner, nil
		}
	}
	holders := view.ListHolders(id)
	if len(holders) == 0 {
		return membership.Heartbeat{}, errors.New("no live member holds it")
	}
	first := max(slices.IndexFunc(holders, func(holder membership.Heartbeat) bool { return holder.Address == lastOwner }), 0)
	return holders[(first+attemptCount)%len(holders)], nil
}

// attempt sends deliveries to owner as one batch, and records the outcomes.
func (r *Router) attempt(ctx context.Context, o *operation, owner membership.Heartbeat, deliveries []*delivery) {
	request := batch{Operation: o.name, Deadline: time.Now().Add(attemptTimeout)}
	for _, delivery := range deliveries {
		request.Parts = append(request.Parts, delivery.prepareAttempt())
		request.Deadline = request.Deadline.Add(time.Duration(delivery.KeyCount) * o.timePerKey)
	}
	if callDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callDeadline.Before(request.Deadline) {
		request.Deadline = callDeadline
	}
	outcomes, err := r.send(ctx, owner, request)
	isUnanswered := errors.Is(err, rpc.ErrNoResponse)
	if isUnanswered && o.isWrite {
		_ = deadline.Wait(ctx, request.Deadline) // If ctx ends first, the call fails with ErrPartial.
	}
	for index, delivery := range deliveries {
		switch {
		case err != nil:
			delivery.err, delivery.isFinal = err, !isUnanswered && !errors.Is(err, rpc.ErrNotSent)
			delivery.mayHaveApplied = delivery.mayHaveApplied || isUnanswered
		case outcomes[index].Error != nil:
			kind := outcomes[index].Error.getKind()
			delivery.err, delivery.isFinal = outcomes[index].Error, !kind.isRetried
			delivery.mayHaveApplied = delivery.mayHaveApplied || kind.mayHaveApplied
		default:
			delivery.result = outcomes[index].Result
			if lastOwner, _ := r.lastOwners.Load(delivery.Shard); lastOwner != owner.Address {
				r.lastOwners.Store(delivery.Shard, owner.Address)
			}
		}
	}
}

// send returns an outcome for each part of request, whose deadline is on the local clock.
func (r *Router) send(ctx context.Context, owner membership.Heartbeat, request batch) (outcomes []outcome, err error) {
	if owner.Address == r.config.Address {
		return r.execute(ctx, request)
	}
	ctx, cancel := context.WithDeadline(ctx, request.Deadline.Add(responseTimeout))
	defer cancel()
	peer := r.config.Peers.GetPeer(owner.Address, owner.PublicKey)
	if request.Deadline, err = peer.ConvertTime(ctx, request.Deadline); err != nil {
		return nil, err
	}
	if outcomes, err = executeMethod.Call(ctx, peer, request); err == nil && len(outcomes) != len(request.Parts) {
		err = fmt.Errorf("member %s has returned %d results for %d shards", owner.Address, len(outcomes), len(request.Parts))
	}
	return outcomes, err
}
