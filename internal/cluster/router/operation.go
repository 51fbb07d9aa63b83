package router

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
)

// Node is what the router calls at the owner of a shard: a node.Node with its denials.Applier, shardsync.Runner and datasets.Participant.
type Node interface {
	ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (node.ProvideResult, error)
	RemoveKeys(ctx context.Context, keys []multihash.Multihash) (node.RemoveResult, error)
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
	SettleDataset(ctx context.Context, name string, maxGeneration uint64) error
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
	isWrite    bool
	timePerKey time.Duration
	run        func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error)
}

// typedOperation is an operation whose result is a Result.
type typedOperation[Result any] struct{ *operation }

// operations has the result of each call of register, by name.
var operations = map[string]*operation{}

func register(o operation) *operation {
	operations[o.name] = &o
	return &o
}

// define registers an operation that takes keys and part.Argument.
func define[Result any](o operation, run func(context.Context, Node, []multihash.Multihash, int64) (Result, error)) typedOperation[Result] {
	o.run = func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error) {
		return run(ctx, shard, keys, p.Argument)
	}
	return typedOperation[Result]{register(o)}
}

// defineForKeys is define for a method of Node that takes only keys.
func defineForKeys[Result any](o operation, run func(Node, context.Context, []multihash.Multihash) (Result, error)) typedOperation[Result] {
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, _ int64) (Result, error) {
		return run(shard, ctx, keys)
	})
}

// defineForKey is define for a method of Node that takes one key.
func defineForKey[Result any](o operation, run func(Node, context.Context, multihash.Multihash) (Result, error)) typedOperation[Result] {
	return define(o, func(ctx context.Context, shard Node, keys []multihash.Multihash, _ int64) (result Result, err error) {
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

var executeMethod = rpc.Method[batch, []outcome]{Name: "execute"}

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
		calls.Go(func() {
			if outcomes[index].Result, err = operation.runPart(ctx, shard, part); err != nil {
				outcomes[index].Error = newShardError(err)
			}
		})
	}
	calls.Wait()
	return outcomes, nil
}

func (o *operation) runPart(ctx context.Context, shard Node, part part) ([]byte, error) {
	keys, err := part.decodeKeys()
	if err != nil {
		return nil, err
	}
	result, err := o.run(ctx, shard, keys, part)
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
