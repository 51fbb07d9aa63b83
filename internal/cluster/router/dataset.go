package router

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
)

var (
	// datasetOperation is no write with a deadline, because its generation fixes its order. The argument is the request's InputNumber.
	datasetOperation = typedOperation[datasets.Response]{register(operation{name: "dataset", timePerKey: writeTimePerKey,
		run: func(ctx context.Context, shard Node, keys []multihash.Multihash, p part) (any, error) {
			var request datasets.Request
			if err := json.Unmarshal(p.Request, &request); err != nil {
				return nil, err
			}
			request.InputNumber = p.Argument
			return shard.RunDatasetStep(ctx, request, keys)
		},
	})}
	isRunningMethod = rpc.Method[string, bool]{Name: "is-running"}
)

// askMember reports whether the member at address answers that a dataset call is running.
func (r *Router) askMember(ctx context.Context, address, call string) bool {
	if address == r.config.Address {
		return r.journals.IsRunning(call)
	}
	member, isLive := r.member.GetView().Find(address)
	if !isLive {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	isRunning, err := isRunningMethod.Call(ctx, r.config.Peers.GetPeer(address, member.PublicKey), call)
	return isRunning && err == nil
}

// GetJournals returns the journals of the cluster's datasets.
func (r *Router) GetJournals() *datasets.Journals { return r.journals }

// Datasets yields the datasets in no order.
func (p *Provider) Datasets(ctx context.Context) iter.Seq2[node.Dataset, error] {
	return func(yield func(node.Dataset, error) bool) {
		if err := p.waitForImport(ctx); err != nil {
			yield(node.Dataset{}, err)
			return
		}
		p.router.journals.List(ctx, p.name)(yield)
	}
}

// waitForImport returns nil once the journals have every dataset of an adopted node. It precedes each use of them.
func (p *Provider) waitForImport(ctx context.Context) error {
	if !p.awaitsImport.Load() {
		return nil
	}
	_, err := countOperation.call(ctx, p.router, p.listParts())
	if err == nil {
		p.awaitsImport.Store(false)
	}
	return err
}

// PutDataset adds keys to a dataset, or replaces its keys atomically.
func (p *Provider) PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error) {
	kind := datasets.Addition
	if options.Replace {
		kind = datasets.Replacement
	}
	return p.runDatasetCall(ctx, name, kind, keys, options)
}

// RemoveDataset is a replacement by no keys, after which the dataset does not exist.
func (p *Provider) RemoveDataset(ctx context.Context, name string) (node.DatasetResult, error) {
	return p.runDatasetCall(ctx, name, datasets.Removal, func(func(multihash.Multihash, error) bool) {}, node.DatasetOptions{Replace: true, AllowEmpty: true})
}

// datasetCall is the coordinator of one generation.
type datasetCall struct {
	*Provider
	*datasets.Call
	request datasets.Request
	// inputCounts has an entry for each shard that may have got a request.
	inputCounts map[registry.ShardID]int64
}

func (p *Provider) runDatasetCall(ctx context.Context, name string, kind datasets.CallKind, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (result node.DatasetResult, err error) {
	if err := node.ValidateDataset(name, options.Version); err != nil {
		return result, err
	}
	startCtx, cancel := deadline.Restore(ctx)
	defer cancel()
	if err := p.waitForImport(startCtx); err != nil {
		return result, err
	}
	call, err := p.router.journals.Select(p.name, name).StartCall(startCtx, kind)
	if err != nil {
		return result, classifyDatasetError(err)
	}
	defer call.End()
	c := &datasetCall{p, call, datasets.Request{Name: name, Generation: call.Generation}, map[registry.ShardID]int64{}}
	c.request.Options = node.DatasetOptions{Replace: options.Replace, SavedOnly: options.SavedOnly, AllowEmpty: true}
	results, err := c.writeInput(ctx, keys, options)
	if err == nil {
		result, err = c.commit(ctx, kind, options.Version, results)
	}
	if err != nil {
		return node.DatasetResult{}, classifyDatasetError(c.abort(ctx, kind, err))
	} else if kind == datasets.Removal && !call.Previous.Exists {
		return result, fmt.Errorf("%w: %q", node.ErrNoDataset, name)
	}
	return result, nil
}

// classifyDatasetError makes the errors that a repetition resolves match ErrPartial.
func classifyDatasetError(err error) error {
	if errors.Is(err, datasets.ErrInterrupted) || errors.Is(err, datasets.ErrBucket) && !errors.Is(err, context.Canceled) {
		return fmt.Errorf("%w: %s", ErrPartial, err.Error())
	}
	return err
}

// writeInput saves keys on their shards, and returns the result of each shard that takes part.
func (c *datasetCall) writeInput(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (map[registry.ShardID]datasets.Response, error) {
	isEmpty := true
	rest, err := c.streamKeys(ctx, func(yield func(multihash.Multihash, error) bool) {
		keys(func(key multihash.Multihash, err error) bool {
			isEmpty = isEmpty && (len(key) == 0 || key[0] == multihash.IDENTITY)
			return yield(key, err)
		})
	}, func(ctx context.Context, parts []part) error {
		_, err := c.sendInput(ctx, c.request, parts)
		return err
	})
	switch previousKeys := c.Previous.CountKeys(); {
	case err != nil:
		return nil, err
	case isEmpty && !options.AllowEmpty:
		return nil, node.ErrSyncEmpty
	case options.Replace && options.MaxReplacedKeys != nil && previousKeys > *options.MaxReplacedKeys:
		return nil, fmt.Errorf("%w: the dataset has %d keys, and at most %d may be replaced", node.ErrSyncShrink, previousKeys, *options.MaxReplacedKeys)
	}
	// A shard that has to drop the dataset stages no keys, so that it learns the decision also if this member fails.
	for _, id := range c.ids {
		_, hadKeys := c.Previous.Shards[id]
		takesPart := c.inputCounts[id] > 0 || c.Previous.IsUncounted || options.Replace && (hadKeys || slices.Contains(c.Previous.Emptied, id))
		if takesPart && !slices.ContainsFunc(rest, func(other part) bool { return other.Shard == id }) {
			rest = append(rest, part{Shard: id})
		}
	}
	request := c.request
	request.IsLastInput = true
	return c.sendInput(ctx, request, rest)
}

func (c *datasetCall) sendInput(ctx context.Context, request datasets.Request, parts []part) (map[registry.ShardID]datasets.Response, error) {
	for index, part := range parts {
		c.inputCounts[part.Shard]++
		parts[index].Argument = c.inputCounts[part.Shard]
	}
	return c.send(ctx, request, parts)
}

func (c *datasetCall) send(ctx context.Context, request datasets.Request, parts []part) (map[registry.ShardID]datasets.Response, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	for index := range parts {
		parts[index].Request = encoded
	}
	return datasetOperation.poll(ctx, c.router, parts, func(response datasets.Response) bool { return response.IsDone })
}

// sendDecision makes the shards that take part apply closing, and returns the keys that they have removed.
func (c *datasetCall) sendDecision(ctx context.Context, closing datasets.Entry) (removedCount int64, err error) {
	var parts []part
	for id := range c.inputCounts {
		parts = append(parts, part{Shard: id})
	}
	responses, err := c.send(ctx, datasets.Request{Name: c.request.Name, Generation: c.Generation, Closing: &closing}, parts)
	for _, response := range responses {
		removedCount += response.Result.Removed
	}
	return removedCount, err
}

// commit closes the generation with the results of the shards, and waits until they have applied that.
func (c *datasetCall) commit(ctx context.Context, kind datasets.CallKind, version string, responses map[registry.ShardID]datasets.Response) (total node.DatasetResult, err error) {
	state, closingKind := datasets.State{Exists: kind != datasets.Removal, Version: version, Shards: map[registry.ShardID]int64{}, Accepted: c.Generation}, datasets.Accept
	if kind == datasets.Addition {
		maps.Copy(state.Shards, c.Previous.Shards)
		state.Emptied, state.Accepted, closingKind = c.Previous.Emptied, c.Previous.Accepted, datasets.Abort
	}
	for id, response := range responses {
		if total = SumFields([]node.DatasetResult{total, response.Result}); response.Result.Keys > 0 || kind == datasets.Addition {
			state.Shards[id] = response.Result.Keys
		} else if _, hadKeys := c.Previous.Shards[id]; hadKeys || c.Previous.IsUncounted {
			state.Emptied = append(state.Emptied, id)
		}
	}
	closing, isOwn, err := c.Close(ctx, closingKind, state)
	if err != nil {
		return total, err
	} else if !isOwn {
		return total, datasets.ErrInterrupted
	}
	if total.Keys = state.CountKeys(); kind != datasets.Addition {
		if total.Removed, err = c.sendDecision(ctx, closing); err != nil && ctx.Err() == nil {
			err = fmt.Errorf("%w: the shards finish it by themselves: %s", ErrPartial, err.Error())
		}
	}
	return total, err
}

// abort closes the generation after the failure cause, unless it is closed, and returns the error of the call.
func (c *datasetCall) abort(ctx context.Context, kind datasets.CallKind, cause error) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	state := c.Previous
	if kind == datasets.Addition && len(c.inputCounts) > 0 {
		state.Exists, state.Version, state.IsUncounted = true, "", true
	}
	closing, _, err := c.Close(ctx, datasets.Abort, state)
	if err == nil {
		_, _ = c.sendDecision(ctx, closing)
	}
	if err == nil && closing.Kind == datasets.Preempt {
		return node.ErrDatasetRemoved
	}
	return cause
}

// DatasetKeys yields the keys of a dataset, denied ones included, in no order. It ends with node.ErrDatasetChanged if a replacement has made that list wrong.
func (p *Provider) DatasetKeys(ctx context.Context, name string) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		if err := p.listDataset(ctx, name, func(key multihash.Multihash) bool { return yield(key, nil) }); err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func (p *Provider) listDataset(ctx context.Context, name string, yield func(multihash.Multihash) bool) error {
	if err := p.waitForImport(ctx); err != nil {
		return err
	}
	journal := p.router.journals.Select(p.name, name)
	first, _, err := journal.ReadLast(ctx)
	if err != nil {
		return classifyDatasetError(err)
	} else if !first.State.Exists {
		return fmt.Errorf("%w: %q", node.ErrNoDataset, name)
	}
	for _, id := range p.ids {
		if _, hasKeys := first.State.Shards[id]; hasKeys || first.State.IsUncounted {
			if err := p.router.listShard(ctx, keysRequest{Shard: id, Dataset: name}, yield); err != nil {
				return err
			}
		}
	}
	last, _, err := journal.ReadLast(ctx)
	if err == nil && last.State.Accepted != first.State.Accepted {
		return node.ErrDatasetChanged
	}
	return classifyDatasetError(err)
}
