package router

import (
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
)

// listedDenial is a node.DeniedKey whose JSON has the key.
type listedDenial struct {
	Key    []byte
	Denial node.Denial
}

var (
	// applyDenialsOperation is no write with a deadline, because the log has already fixed the entry's order.
	applyDenialsOperation = define(operation{name: "apply-denials", timePerKey: readTimePerKey},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, p part) (denials.Result, error) {
			return shard.ApplyDenials(ctx, uint64(p.Argument))
		})
	listDenialsOperation = define(operation{name: "list-denials"},
		func(ctx context.Context, shard Node, _ []multihash.Multihash, _ part) (listed []listedDenial, _ error) {
			for denied, err := range shard.Denials(ctx) {
				if err != nil {
					return nil, err
				}
				listed = append(listed, listedDenial{denied.Key, denied.Denial})
			}
			return listed, nil
		})
)

// Deny succeeds once every provider has denied keys. Removed counts the keys of all providers.
func (p *Provider) Deny(ctx context.Context, keys []multihash.Multihash) (total node.DenyResult, err error) {
	results, err := p.logDenials(ctx, false, keys)
	for _, result := range results {
		total.Denied, total.Unchanged = max(total.Denied, result.Deny.Denied), max(total.Unchanged, result.Deny.Unchanged)
		total.Removed += result.Deny.Removed
	}
	return total, err
}

// Allow succeeds once every provider has ended the denial of keys.
func (p *Provider) Allow(ctx context.Context, keys []multihash.Multihash) (total node.AllowResult, err error) {
	results, err := p.logDenials(ctx, true, keys)
	for _, result := range results {
		total.Allowed, total.Added = max(total.Allowed, result.Allow.Allowed), total.Added+result.Allow.Added
	}
	return total, err
}

// logDenials appends an entry to the denial log, makes the shards of keys apply it, and returns a result for each provider.
func (p *Provider) logDenials(ctx context.Context, isAllow bool, keys []multihash.Multihash) ([]denials.Result, error) {
	if parts, err := p.splitKeys(p.getLayout(), keys); err != nil || len(parts) == 0 {
		return nil, err
	}
	config := p.router.config
	ctx, cancelCall := deadline.Restore(ctx)
	defer cancelCall()
	bucketCtx, cancel := context.WithTimeout(ctx, config.FailoverTimeout)
	defer cancel()
	index, err := config.Denials.Append(bucketCtx, identifyCall(ctx, fmt.Sprint("allow=", isAllow), keys), isAllow, keys)
	var providers []registry.Provider
	if err == nil {
		// The member may not know every provider. One that is registered after this read applies the entry at its start.
		providers, err = registry.Read(bucketCtx, config.Bucket)
	}
	results := make([]denials.Result, len(providers))
	for position := 0; position < len(providers) && err == nil; position++ {
		results[position], err = p.router.NewProvider(providers[position].Name).applyDenials(ctx, providers[position].Shards, keys, index)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrPartial, err.Error())
	}
	return results, nil
}

func (p *Provider) applyDenials(ctx context.Context, layout registry.Layout, keys []multihash.Multihash, index uint64) (total denials.Result, err error) {
	parts, err := p.splitKeys(layout, keys)
	if err != nil {
		return total, err
	}
	for position := range parts {
		parts[position].Argument, parts[position].Keys = int64(index), nil // The shards read them from the log.
	}
	results, err := applyDenialsOperation.call(ctx, p.router, parts)
	for _, result := range results {
		total.Deny, total.Allow = SumFields([]node.DenyResult{total.Deny, result.Deny}), SumFields([]node.AllowResult{total.Allow, result.Allow})
	}
	return total, err
}

// Denials yields the denied keys in no order.
func (p *Provider) Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error] {
	return func(yield func(node.DeniedKey, error) bool) {
		for _, shard := range p.listParts() {
			results, err := listDenialsOperation.call(ctx, p.router, []part{shard})
			if err != nil {
				yield(node.DeniedKey{}, err)
				return
			}
			for _, listed := range slices.Concat(results...) {
				if !yield(node.DeniedKey{Key: listed.Key, Denial: listed.Denial}, nil) {
					return
				}
			}
		}
	}
}
