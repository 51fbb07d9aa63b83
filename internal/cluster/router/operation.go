package router

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// Node is what the router calls at the owner of a shard: a node.ClusterNode with its denials.Applier, shardsync.Runner, datasets.Participant and datasets.Home.
type Node interface {
	ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, options node.ProvideOptions) ([]node.ProvideResult, error)
	RemoveOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash) ([]node.RemoveResult, error)
	Resend(ctx context.Context, keys []multihash.Multihash) (node.ResendResult, error)
	ResendAll(ctx context.Context) error
	Prioritize(ctx context.Context, keys []multihash.Multihash) error
	CountFindable(ctx context.Context, keys []multihash.Multihash) (node.FindableCounts, error)
	KeyStatus(ctx context.Context, key multihash.Multihash) (node.KeyStatus, error)
	Verify(ctx context.Context, key multihash.Multihash) (node.Verification, error)
	IsSaved(ctx context.Context, key multihash.Multihash) (bool, error)
	SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error)
	Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error]
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
	ApplyDenials(ctx context.Context, index uint64) (denials.Result, error)
	RunSyncStep(ctx context.Context, request shardsync.Request, keys []multihash.Multihash) (shardsync.Response, error)
	RunDatasetStep(ctx context.Context, request datasets.Request, keys []multihash.Multihash) (datasets.Response, error)
	RunHomeStep(ctx context.Context, request datasets.HomeRequest, call catalog.Call) (datasets.HomeResponse, error)
	ListHomeDatasets(ctx context.Context, first int) (datasets.Page, error)
	DatasetKeys(ctx context.Context, name string) iter.Seq2[multihash.Multihash, error]
	Stats() node.Stats
}

// The time for one attempt is attemptTimeout, plus a time for each key that it carries.
const (
	attemptTimeout  = 5 * time.Second
	writeTimePerKey = 20 * time.Microsecond
	readTimePerKey  = 200 * time.Microsecond
)

// operation is a call of one shard.
type operation struct {
	// name is part of the protocol.
	name string
	// isWrite operations must not take effect after their deadline.
	isWrite bool
	// After a split, a part with hasPosition goes to the shard that contains its argument, and one with reachesEveryChild also to the shards without any of its keys.
	hasPosition, reachesEveryChild bool
	timePerKey                     time.Duration
	run                            func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error)
	// runCombined, unless nil, runs parts without an argument as one write, and returns the result of each.
	runCombined func(ctx context.Context, shard Node, keys []multihash.Multihash, shares []catalog.Share) ([]any, error)
}

// typedOperation is an operation whose result is a Result.
type typedOperation[Result any] struct{ *operation }

// operations has the result of each call of define, by name.
var operations = map[string]*operation{}

// define registers an operation.
func define[Result any](o operation, run func(context.Context, Node, []multihash.Multihash, part) (Result, error)) typedOperation[Result] {
	o.run = func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error) {
		return run(ctx, shard, keys, p)
	}
	operations[o.name] = &o
	return typedOperation[Result]{&o}
}

// defineForShares is define for a write whose small parts may be combined.
func defineForShares[Result any](o operation, run func(context.Context, Node, []catalog.Share, []multihash.Multihash, int64) ([]Result, error)) typedOperation[Result] {
	o.runCombined = func(ctx context.Context, shard Node, keys []multihash.Multihash, shares []catalog.Share) ([]any, error) {
		results, err := run(ctx, shard, shares, keys, 0)
		values := make([]any, len(results))
		for index := range results {
			values[index] = &results[index]
		}
		return values, err
	}
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (result Result, err error) {
		results, err := run(ctx, shard, []catalog.Share{{Call: p.Call, KeyCount: len(keys)}}, keys, p.Argument)
		if err != nil {
			return result, err
		}
		return results[0], nil
	})
}

// defineForRequest is define for an operation that takes part.Request.
func defineForRequest[Request, Result any](o operation, run func(context.Context, Node, []multihash.Multihash, Request, part) (Result, error)) typedOperation[Result] {
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (result Result, err error) {
		var request Request
		if err := json.Unmarshal(p.Request, &request); err != nil {
			return result, err
		}
		return run(ctx, shard, keys, request, p)
	})
}

// defineForKeys is define for a method of Node that takes only keys.
func defineForKeys[Result any](o operation, run func(Node, context.Context, []multihash.Multihash) (Result, error)) typedOperation[Result] {
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, _ part) (Result, error) {
		return run(shard, ctx, keys)
	})
}

// defineForKey is define for a method of Node that takes one key.
func defineForKey[Result any](o operation, run func(Node, context.Context, multihash.Multihash) (Result, error)) typedOperation[Result] {
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, _ part) (result Result, err error) {
		if len(keys) != 1 {
			return result, fmt.Errorf("%s has %d keys, expected 1", o.name, len(keys))
		}
		return run(shard, ctx, keys[0])
	})
}

// part is the share of a call that goes to one shard.
type part struct {
	Shard registry.ShardID
	// Keys is the concatenation of each key's length, as a varint, and its bytes.
	Keys     []byte
	KeyCount int
	// Argument and Request, which is JSON, belong to the operation.
	Argument int64
	Request  []byte
	// Call is that of a write that must take effect once.
	Call catalog.Call
	// Age is the time from requestedAt to an attempt. Each member has requestedAt on its own clock.
	Age         time.Duration
	requestedAt time.Time
}

// dividePart returns the shares of whole at the shards into which its own was split.
func (o *operation) dividePart(whole part, children registry.Layout) []part {
	shares := make([]part, len(children))
	keys, _ := whole.decodeKeys() // This member has encoded them.
	for index, prefix := range children {
		if shares[index] = whole; len(keys) > 0 {
			shares[index].Keys, shares[index].KeyCount = nil, 0
		}
		shares[index].Shard = registry.NewShardID(whole.Shard.GetProvider(), prefix)
	}
	for _, key := range keys {
		shares[children.FindIndex(keyspace.Locate(key))].appendKey(key)
	}
	return slices.DeleteFunc(shares, func(share part) bool {
		if o.hasPosition {
			return !share.Shard.GetPrefix().Contains(keyspace.Position(whole.Argument))
		}
		return len(keys) > 0 && share.KeyCount == 0 && !o.reachesEveryChild
	})
}

// identifyCall returns the identity of the write of ctx. It includes operation and keys, so that a client which reuses an ID loses no other write.
func identifyCall(ctx context.Context, operation string, keys []multihash.Multihash) catalog.Call {
	attempt, digest := callid.Get(ctx), xxhash.New()
	_, _ = digest.WriteString(operation + " " + attempt.ID)
	for _, key := range keys {
		_, _ = digest.Write(key)
	}
	return catalog.Call{ID: max(digest.Sum64(), 1), IsRepeat: attempt.IsRepeat}
}

func (p *part) appendKey(key multihash.Multihash) {
	p.Keys = append(binary.AppendUvarint(p.Keys, uint64(len(key))), key...)
	p.KeyCount++
}

// decodeKeys returns slices of p.Keys.
func (p *part) decodeKeys() ([]multihash.Multihash, error) {
	keys := make([]multihash.Multihash, 0, min(max(p.KeyCount, 0), len(p.Keys)))
	for rest := p.Keys; len(rest) > 0; {
		length, start := binary.Uvarint(rest)
		if start <= 0 || length > uint64(len(rest)-start) {
			return nil, fmt.Errorf("key %d of a batch is truncated", len(keys))
		}
		end := start + int(length)
		keys, rest = append(keys, rest[start:end:end]), rest[end:]
	}
	return keys, nil
}

// batch is the parts of a call that go to one member.
type batch struct {
	Operation string
	// Deadline is on the receiver's clock.
	Deadline time.Time
	Parts    []part
}

// outcome is the result of one part as JSON, or its error.
type outcome struct {
	Result []byte
	Error  *shardError
}

var executeMethod = rpc.BatchedMethod[batch, []outcome]{Name: "execute", CountBytes: func(request batch) (byteCount int) {
	for _, part := range request.Parts {
		byteCount += len(part.Keys) + len(part.Request)
	}
	return byteCount
}}

// execute runs the parts of request on the member's own shards, concurrently.
func (r *Router) execute(ctx context.Context, request batch) ([]outcome, error) {
	operation := operations[request.Operation]
	if operation == nil {
		return nil, fmt.Errorf("unknown operation %q; the member may need an upgrade", request.Operation)
	}
	ctx, cancel := context.WithDeadline(ctx, request.Deadline)
	defer cancel()
	outcomes := make([]outcome, len(request.Parts))
	var calls sync.WaitGroup
	for index, part := range request.Parts {
		shard, err := r.member.GetNode(part.Shard)
		if err != nil {
			outcomes[index].Error = newShardError(errNotHeld)
			continue
		}
		part.requestedAt = time.Now().Add(-part.Age)
		next := task{part: part, ctx: ctx, outcome: &outcomes[index], done: &calls}
		if calls.Add(1); !r.combiner.addTask(operation, shard, next) {
			go next.run(operation, shard)
		}
	}
	calls.Wait()
	return outcomes, nil
}

// task is a part at the owner of its shard.
type task struct {
	part
	ctx     context.Context
	outcome *outcome
	done    *sync.WaitGroup
}

// run performs the task alone.
func (t task) run(o *operation, shard Node) {
	var result any
	keys, err := t.decodeKeys()
	if err == nil {
		result, err = o.run(t.ctx, shard, keys, t.part)
	}
	t.finish(result, err)
}

func (t task) finish(result any, err error) {
	if err == nil {
		t.outcome.Result, err = json.Marshal(result)
	}
	if err != nil {
		t.outcome.Error = newShardError(err)
	}
	t.done.Done()
}
