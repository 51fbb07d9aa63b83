package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

// hasPriority is the argument of provideOperation for node.ProvideOptions.Priority.
const hasPriority = 1

var (
	provideOperation = define(operation{name: "provide", isWrite: true, timePerKey: writeTimePerKey},
		func(ctx context.Context, shard Node, keys []multihash.Multihash, argument int64) (node.ProvideResult, error) {
			return shard.ProvideKeys(ctx, keys, node.ProvideOptions{Priority: argument == hasPriority})
		})
	removeOperation     = defineForKeys(operation{name: "remove", isWrite: true, timePerKey: writeTimePerKey}, Node.RemoveKeys)
	resendOperation     = defineForKeys(operation{name: "resend", timePerKey: readTimePerKey}, Node.Resend)
	findableOperation   = defineForKeys(operation{name: "findable", timePerKey: readTimePerKey}, Node.CountFindable)
	statusOperation     = defineForKey(operation{name: "status"}, Node.KeyStatus)
	savedOperation      = defineForKey(operation{name: "saved"}, Node.IsSaved)
	verifyOperation     = defineForKey(operation{name: "verify", timePerKey: 50 * time.Second}, Node.Verify)
	prioritizeOperation = define(operation{name: "prioritize", timePerKey: readTimePerKey},
		func(ctx context.Context, shard Node, keys []multihash.Multihash, _ int64) (struct{}, error) {
			return struct{}{}, shard.Prioritize(ctx, keys)
		})
	resendAllOperation = define(operation{name: "resend-all"},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, _ int64) (struct{}, error) {
			return struct{}{}, shard.ResendAll(ctx)
		})
	countOperation = define(operation{name: "count"},
		func(_ context.Context, shard Node, _ []multihash.Multihash, _ int64) (int64, error) {
			return shard.Stats().Keys, nil
		})
	sampleOperation = define(operation{name: "sample", timePerKey: readTimePerKey},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, count int64) ([]multihash.Multihash, error) {
			return shard.SampleKeys(ctx, int(count))
		})
)

// Provider has the calls of node.Node for all shards of one provider. A write is atomic only within a shard.
type Provider struct {
	router *Router
	name   string
	layout registry.Layout
	ids    []registry.ShardID
	// awaitsImport is set for an adopted provider until its shard has answered, and so has imported its datasets.
	awaitsImport atomic.Bool
}

// NewProvider returns the calls of a registered provider.
func (r *Router) NewProvider(provider registry.Provider) *Provider {
	p := &Provider{router: r, name: provider.Name, layout: provider.Shards, ids: provider.ListShardIDs()}
	p.awaitsImport.Store(provider.IsAdopted)
	return p
}

// listParts returns a part without keys for each shard.
func (p *Provider) listParts() []part {
	parts := make([]part, len(p.ids))
	for index, id := range p.ids {
		parts[index].Shard = id
	}
	return parts
}

// splitter assigns keys to the parts of their shards.
type splitter struct {
	layout registry.Layout
	parts  []part
	// keysPerPart is the expected size of a part.
	keysPerPart int
	argument    int64
}

func (p *Provider) newSplitter(keyCount int, argument int64) *splitter {
	// An eighth more than the mean covers most shards.
	return &splitter{p.layout, p.listParts(), 1 + keyCount*9/8/len(p.ids), argument}
}

// addKey copies key, if it is valid.
func (s *splitter) addKey(key multihash.Multihash) error {
	if err := node.ValidateKey(key); err != nil {
		return err
	}
	part := &s.parts[s.layout.FindIndex(keyspace.Locate(key))]
	if part.Keys == nil {
		part.Keys, part.Argument = make([]byte, 0, (len(key)+1)*s.keysPerPart), s.argument
	}
	part.appendKey(key)
	return nil
}

// finish returns the parts that have keys.
func (s *splitter) finish() []part {
	return slices.DeleteFunc(s.parts, func(part part) bool { return part.KeyCount == 0 })
}

// splitKeys returns a part for each shard that has some of keys. An invalid key fails the call before any shard has changed.
func (p *Provider) splitKeys(keys []multihash.Multihash, argument int64) ([]part, error) {
	splitter := p.newSplitter(len(keys), argument)
	for index, key := range keys {
		if err := splitter.addKey(key); err != nil {
			return nil, fmt.Errorf("keys[%d]: %w", index, err)
		}
	}
	return splitter.finish(), nil
}

// callWithKeys is call for the shards of keys.
func (o typedOperation[Result]) callWithKeys(ctx context.Context, p *Provider, keys []multihash.Multihash, argument int64) ([]Result, error) {
	parts, err := p.splitKeys(keys, argument)
	if err != nil {
		return nil, err
	}
	return o.call(ctx, p.router, parts)
}

func (o typedOperation[Result]) callWithKey(ctx context.Context, p *Provider, key multihash.Multihash) (result Result, err error) {
	results, err := o.callWithKeys(ctx, p, []multihash.Multihash{key}, 0)
	if err != nil {
		return result, err
	}
	return results[0], nil
}

// setChangedKeys completes err, if it is a *WriteError.
func setChangedKeys(err error, changedKeys int64) error {
	if writeErr, isWriteErr := errors.AsType[*WriteError](err); isWriteErr {
		writeErr.ChangedKeys = changedKeys
	}
	return err
}

// ProvideKeys succeeds once every shard has saved its keys.
func (p *Provider) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (node.ProvideResult, error) {
	var argument int64
	if options.Priority {
		argument = hasPriority
	}
	results, err := provideOperation.callWithKeys(ctx, p, keys, argument)
	total := SumFields(results)
	return total, setChangedKeys(err, total.Added)
}

// RemoveKeys succeeds once every shard has removed its keys.
func (p *Provider) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (node.RemoveResult, error) {
	results, err := removeOperation.callWithKeys(ctx, p, keys, 0)
	total := SumFields(results)
	return total, setChangedKeys(err, total.Removed)
}

// Resend sends the records of the saved ones of keys again.
func (p *Provider) Resend(ctx context.Context, keys []multihash.Multihash) (node.ResendResult, error) {
	results, err := resendOperation.callWithKeys(ctx, p, keys, 0)
	return SumFields(results), err
}

// ResendAll sends every record of every shard again.
func (p *Provider) ResendAll(ctx context.Context) error {
	_, err := resendAllOperation.call(ctx, p.router, p.listParts())
	return err
}

// Prioritize announces saved keys ahead of a backlog.
func (p *Provider) Prioritize(ctx context.Context, keys []multihash.Multihash) error {
	_, err := prioritizeOperation.callWithKeys(ctx, p, keys, 0)
	return err
}

// CountFindable counts keys by their status.
func (p *Provider) CountFindable(ctx context.Context, keys []multihash.Multihash) (node.FindableCounts, error) {
	results, err := findableOperation.callWithKeys(ctx, p, keys, 0)
	return SumFields(results), err
}

// KeyStatus returns what the ledger of its shard says about key.
func (p *Provider) KeyStatus(ctx context.Context, key multihash.Multihash) (node.KeyStatus, error) {
	return statusOperation.callWithKey(ctx, p, key)
}

// Verify makes the owner of its shard look key up in the network.
func (p *Provider) Verify(ctx context.Context, key multihash.Multihash) (node.Verification, error) {
	return verifyOperation.callWithKey(ctx, p, key)
}

// IsSaved reports whether key is saved.
func (p *Provider) IsSaved(ctx context.Context, key multihash.Multihash) (bool, error) {
	return savedOperation.callWithKey(ctx, p, key)
}

// SampleKeys returns count distinct saved keys chosen at random, or all of them if there are fewer.
func (p *Provider) SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error) {
	parts := p.listParts()
	keyCounts, err := countOperation.call(ctx, p.router, parts)
	if err != nil {
		return nil, err
	}
	var remainingKeys int64
	for _, keyCount := range keyCounts {
		remainingKeys += keyCount
	}
	// Drawing each key's shard without replacement makes all keys equally likely.
	for ; count > 0 && remainingKeys > 0; count, remainingKeys = count-1, remainingKeys-1 {
		index := 0
		for rank := rand.Int64N(remainingKeys); rank >= keyCounts[index]; index++ {
			rank -= keyCounts[index]
		}
		keyCounts[index]--
		parts[index].KeyCount++
		parts[index].Argument++
	}
	samples, err := sampleOperation.call(ctx, p.router, slices.DeleteFunc(parts, func(part part) bool { return part.KeyCount == 0 }))
	if err != nil {
		return nil, err
	}
	return slices.Concat(samples...), nil
}
