package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// hasPriority is the argument of provideOperation for node.ProvideOptions.Priority.
const hasPriority = 1

var (
	provideOperation = defineForShares(operation{name: "provide", isWrite: true, timePerKey: writeTimePerKey},
		func(ctx context.Context, shard Node, shares []catalog.Share, keys []multihash.Multihash, argument int64) ([]node.ProvideResult, error) {
			return shard.ProvideOnce(ctx, shares, keys, node.ProvideOptions{Priority: argument == hasPriority})
		})
	removeOperation = defineForShares(operation{name: "remove", isWrite: true, timePerKey: writeTimePerKey},
		func(ctx context.Context, shard Node, shares []catalog.Share, keys []multihash.Multihash, _ int64) ([]node.RemoveResult, error) {
			return shard.RemoveOnce(ctx, shares, keys)
		})
	resendOperation     = defineForKeys(operation{name: "resend", timePerKey: readTimePerKey}, Node.Resend)
	findableOperation   = defineForKeys(operation{name: "findable", timePerKey: readTimePerKey}, Node.CountFindable)
	statusOperation     = defineForKey(operation{name: "status"}, Node.KeyStatus)
	savedOperation      = defineForKey(operation{name: "saved"}, Node.IsSaved)
	verifyOperation     = defineForKey(operation{name: "verify", timePerKey: 50 * time.Second}, Node.Verify)
	prioritizeOperation = define(operation{name: "prioritize", timePerKey: readTimePerKey},
		func(ctx context.Context, shard Node, keys []multihash.Multihash, _ part) (struct{}, error) {
			return struct{}{}, shard.Prioritize(ctx, keys)
		})
	resendAllOperation = define(operation{name: "resend-all"},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, _ part) (struct{}, error) {
			return struct{}{}, shard.ResendAll(ctx)
		})
	countOperation = define(operation{name: "count"},
		func(_ context.Context, shard Node, _ []multihash.Multihash, _ part) (int64, error) {
			return shard.Stats().Keys, nil
		})
	sampleOperation = define(operation{name: "sample", timePerKey: readTimePerKey},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, p part) ([]multihash.Multihash, error) {
			return shard.SampleKeys(ctx, int(p.Argument))
		})
)

// Provider has the calls of node.Node for all shards of one provider. A write is atomic only within a shard.
type Provider struct {
	router *Router
	name   string
}

// NewProvider returns the calls of a provider of the member.
func (r *Router) NewProvider(name string) *Provider { return &Provider{router: r, name: name} }

func (p *Provider) getLayout() registry.Layout { return p.router.member.GetLayout(p.name) }

// listParts returns a part without keys for each shard.
func (p *Provider) listParts() []part {
	return p.listPartsIn(p.getLayout(), keyspace.FullRange().Set())
}

// listPartsIn returns a part without keys for each shard of layout that has one of positions.
func (p *Provider) listPartsIn(layout registry.Layout, positions keyspace.Set) (parts []part) {
	for _, prefix := range layout {
		if isMember, last := positions.FindRun(prefix.Start); isMember || last < prefix.Range().Last {
			parts = append(parts, part{Shard: registry.NewShardID(p.name, prefix)})
		}
	}
	return parts
}

// splitter assigns keys to the parts of their shards.
type splitter struct {
	provider string
	layout   registry.Layout
	parts    []part
	// keysPerPart is the expected size of a part.
	keysPerPart int
}

func (p *Provider) newSplitter(layout registry.Layout, keyCount int) *splitter {
	// An eighth more than the mean covers most shards.
	return &splitter{p.name, layout, make([]part, len(layout)), 1 + keyCount*9/8/len(layout)}
}

// addKey copies key, if it is valid.
func (s *splitter) addKey(key multihash.Multihash) error {
	if err := node.ValidateKey(key); err != nil {
		return err
	}
	index := s.layout.FindIndex(keyspace.Locate(key))
	part := &s.parts[index]
	if part.Keys == nil {
		part.Shard, part.Keys = registry.NewShardID(s.provider, s.layout[index]), make([]byte, 0, (len(key)+1)*s.keysPerPart)
	}
	part.appendKey(key)
	return nil
}

// finish returns the parts that have keys.
func (s *splitter) finish() []part {
	return slices.DeleteFunc(s.parts, func(part part) bool { return part.KeyCount == 0 })
}

// splitKeys returns a part for each shard that has some of keys. An invalid key fails the call before any shard has changed.
func (p *Provider) splitKeys(layout registry.Layout, keys []multihash.Multihash) ([]part, error) {
	splitter := p.newSplitter(layout, len(keys))
	for index, key := range keys {
		if err := splitter.addKey(key); err != nil {
			return nil, fmt.Errorf("keys[%d]: %w", index, err)
		}
	}
	return splitter.finish(), nil
}

// callWithKeys is call for the shards of keys.
func (o typedOperation[Result]) callWithKeys(ctx context.Context, p *Provider, keys []multihash.Multihash, argument int64) ([]Result, error) {
	parts, err := p.splitKeys(p.getLayout(), keys)
	if err != nil {
		return nil, err
	}
	var call catalog.Call
	if o.isWrite {
		call = identifyCall(ctx, o.name, keys)
	}
	for index := range parts {
		parts[index].Argument, parts[index].Call = argument, call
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
	release, err := p.router.provides.admitCall(ctx, min(len(keys), len(p.getLayout())))
	if err != nil {
		return node.ProvideResult{}, err
	}
	defer release()
	results, err := provideOperation.callWithKeys(ctx, p, keys, argument)
	total := SumFields(results)
	return total, setChangedKeys(err, total.Added)
}

// RemoveKeys succeeds once every shard has removed its keys.
func (p *Provider) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (node.RemoveResult, error) {
	release, err := p.router.removes.admitCall(ctx, min(len(keys), len(p.getLayout())))
	if err != nil {
		return node.RemoveResult{}, err
	}
	defer release()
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
	counted, err := countOperation.callShards(ctx, p.router, p.listParts())
	if err != nil {
		return nil, err
	}
	var remainingKeys int64
	parts := make([]part, len(counted))
	for index, answer := range counted {
		parts[index], remainingKeys = answer.part, remainingKeys+answer.result
	}
	// Drawing each key's shard without replacement makes all keys equally likely.
	for drawn := 0; drawn < count && remainingKeys > 0; drawn, remainingKeys = drawn+1, remainingKeys-1 {
		index := 0
		for rank := rand.Int64N(remainingKeys); rank >= counted[index].result; index++ {
			rank -= counted[index].result
		}
		counted[index].result--
		parts[index].KeyCount++
		parts[index].Argument++
	}
	samples, err := sampleOperation.call(ctx, p.router, slices.DeleteFunc(parts, func(part part) bool { return part.KeyCount == 0 }))
	if err != nil {
		return nil, err
	}
	keys := slices.Concat(samples...)
	return keys[:min(len(keys), count)], nil // Each shard of a split returns the share of all.
}
