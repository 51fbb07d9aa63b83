package router

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var (
	// datasetOperation has no deadline, because its generation fixes its order. The argument is the request's InputNumber.
	datasetOperation = defineForRequest(operation{name: "dataset", timePerKey: writeTimePerKey, reachesEveryChild: true},
		func(ctx context.Context, shard Node, keys []multihash.Multihash, request datasets.Request, p part) (datasets.Response, error) {
			request.InputNumber = p.Argument
			return shard.RunDatasetStep(ctx, request, keys)
		})
	// openOperation is the Open, which fixes the order of a call, and homeOperation each other step. The argument is the position of the name.
	openOperation = defineForRequest(operation{name: "dataset-open", isWrite: true, hasPosition: true}, runHomeStep)
	homeOperation = defineForRequest(operation{name: "dataset-home", hasPosition: true}, runHomeStep)
)

func runHomeStep(ctx context.Context, shard Node, _ []multihash.Multihash, request datasets.HomeRequest, p part) (datasets.HomeResponse, error) {
	return shard.RunHomeStep(ctx, request, p.Call)
}

// callHome repeats request at the home of its name until it is done.
func (p *Provider) callHome(ctx context.Context, request datasets.HomeRequest, call catalog.Call) (last datasets.HomeResponse, err error) {
	operation, layout, position := homeOperation, p.getLayout(), catalog.LocateHome(request.Name)
	if request.Step == datasets.Open {
		operation = openOperation
	}
	home := part{Shard: registry.NewShardID(p.name, layout[layout.FindIndex(position)]), Argument: int64(position), Call: call}
	_, err = operation.poll(ctx, p.router, request, []part{home}, func(response datasets.HomeResponse) bool {
		response.HasPreempted = response.HasPreempted || last.HasPreempted
		last = response
		return response.IsDone
	})
	return last, err
}

// PutDataset adds keys to a dataset, or replaces its keys atomically.
func (p *Provider) PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error) {
	kind := datasets.Addition
	if options.Replace {
		kind = datasets.Replacement
	}
	release, err := p.router.datasetWrites.admitCall(ctx, min(datasetParts, len(p.getLayout())))
	if err != nil {
		return node.DatasetResult{}, err
	}
	defer release()
	return p.runDatasetCall(ctx, name, kind, options, func(ctx context.Context, c *datasetCall, opened datasets.HomeResponse) (node.DatasetResult, error) {
		if !opened.IsApplied {
			return c.writeDataset(ctx, opened.Record.State, keys, options)
		}
		for _, err := range keys { // The client expects no response before the end of its input.
			if err != nil {
				return node.DatasetResult{}, err
			}
		}
		return node.DatasetResult{Keys: opened.Record.Keys}, nil
	})
}

// RemoveDataset drops a dataset atomically. It also works on full disks.
func (p *Provider) RemoveDataset(ctx context.Context, name string) (node.DatasetResult, error) {
	return p.runDatasetCall(ctx, name, datasets.Removal, node.DatasetOptions{}, func(ctx context.Context, c *datasetCall, opened datasets.HomeResponse) (result node.DatasetResult, err error) {
		if opened.Record.Intent != nil {
			result.Removed, err = c.finishIntent(ctx, opened.Record.State)
		} else if !opened.IsApplied && !opened.HasPreempted {
			err = fmt.Errorf("%w: %q", node.ErrNoDataset, name)
		}
		return result, err
	})
}

// datasetCall is the coordinator of one intent.
type datasetCall struct {
	*Provider
	name string
	call catalog.Call
	// intent.Participants covers the shards that may have got input, until the intent is accepted.
	intent datasets.Intent
	// layout is that of all inputs, and inputCounts counts those of each of its shards.
	layout      registry.Layout
	inputCounts map[registry.ShardID]int64
}

// runDatasetCall opens an intent, and calls run. After a failure the home aborts or finishes the intent.
func (p *Provider) runDatasetCall(ctx context.Context, name string, kind datasets.CallKind, options node.DatasetOptions,
	run func(context.Context, *datasetCall, datasets.HomeResponse) (node.DatasetResult, error),
) (result node.DatasetResult, err error) {
	if err := node.ValidateDataset(name, options.Version); err != nil {
		return result, err
	}
	c := &datasetCall{
		Provider: p, name: name, call: identifyCall(ctx, fmt.Sprintf("dataset %d %q %q", kind, name, options.Version), nil),
		intent: datasets.Intent{Coordinator: datasets.Coordinator{Member: p.router.config.Address, Attempt: rand.Text()}, Kind: kind},
	}
	ctx, end := p.router.coordinators.start(ctx, c.intent.Attempt)
	defer end()
	openCtx, cancel := deadline.Restore(ctx)
	defer cancel()
	opened, err := p.callHome(openCtx, datasets.HomeRequest{Step: datasets.Open, Name: name, Intent: c.intent, MayUseReserve: kind == datasets.Removal || options.SavedOnly}, c.call)
	// A decided intent waits for a shard, and so may an earlier attempt of this call. A client then repeats it as after any failover.
	waitsForUpload := opened.Record.Intent != nil && opened.Record.Intent.Outcome == datasets.Undecided && !c.call.IsRepeat
	if errors.Is(err, ErrUnavailable) && openCtx.Err() != nil && waitsForUpload {
		return result, fmt.Errorf("%w: the deadline has passed during an earlier call for the dataset", node.ErrOverloaded)
	} else if err != nil {
		return result, err
	} else if opened.Record.Intent != nil {
		c.intent = *opened.Record.Intent
	}
	if result, err = run(ctx, c, opened); err == nil || opened.Record.Intent == nil {
		return result, err
	}
	if cause := context.Cause(ctx); errors.Is(cause, node.ErrDatasetRemoved) {
		return node.DatasetResult{}, cause
	} else if errors.Is(err, datasets.ErrInterrupted) {
		err = fmt.Errorf("%w: %s", ErrPartial, err.Error())
	}
	end()
	ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_, _ = p.callHome(ctx, datasets.HomeRequest{Step: datasets.Abandon, Name: name, Intent: c.intent}, c.call) // Otherwise the home notices the end.
	return node.DatasetResult{}, err
}

// writeDataset performs an addition or a replacement of a dataset whose state is previous.
func (c *datasetCall) writeDataset(ctx context.Context, previous datasets.State, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error) {
	written, isStreamed, err := c.writeInput(ctx, previous, keys, options)
	if err != nil {
		return written.Result, err
	}
	state, accepted := datasets.State{Exists: true, Version: options.Version, Shards: written.Shards, Content: c.intent.Generation}, c.intent
	if options.Replace {
		accepted.Participants = accepted.Participants.Union(previous.Shards)
	} else {
		counted, err := c.sendToShards(ctx, datasets.Request{Step: datasets.Count, Name: c.name}, c.listPartsIn(c.layout, previous.Shards.Subtract(c.intent.Participants)))
		if err != nil {
			return written.Result, err
		}
		written.Result.Keys += counted.Result.Keys
		if state.Shards = previous.Shards.Union(c.intent.Participants); previous.Exists {
			state.Content = previous.Content
		}
		// Without a fence, a delayed copy of a first input would wait for the later ones for ever.
		if !isStreamed {
			accepted.Participants = keyspace.Set{}
		}
	}
	state.Keys = written.Result.Keys
	if _, err := c.callHome(ctx, datasets.HomeRequest{Step: datasets.Accept, Name: c.name, Intent: accepted, State: state}, c.call); errors.Is(err, node.ErrDatasetRemoved) {
		return written.Result, node.ErrDatasetRemoved
	} else if err != nil {
		return written.Result, fmt.Errorf("%w: %s", ErrPartial, err.Error())
	}
	if c.intent = accepted; !accepted.Participants.IsEmpty() {
		c.intent.Outcome = datasets.Accepted
		written.Result.Removed, err = c.finishIntent(ctx, state)
	}
	return written.Result, err
}

// writeInput saves keys on their shards. isStreamed tells that this took several inputs.
func (c *datasetCall) writeInput(ctx context.Context, previous datasets.State, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (written datasets.Sums, isStreamed bool, err error) {
	c.layout, c.inputCounts = c.getLayout(), map[registry.ShardID]int64{}
	isEmpty := true
	request := datasets.Request{Step: datasets.Input, Name: c.name, Generation: c.intent.Generation, IsAddition: !options.Replace, SavedOnly: options.SavedOnly}
	rest, err := c.streamKeys(ctx, c.layout, func(yield func(multihash.Multihash, error) bool) {
		keys(func(key multihash.Multihash, err error) bool {
			isEmpty = isEmpty && (len(key) == 0 || key[0] == multihash.IDENTITY)
			return yield(key, err)
		})
	}, func(ctx context.Context, parts []part) error {
		_, err := c.sendInput(ctx, request, parts)
		return err
	})
	switch {
	case err != nil:
		return written, false, err
	case isEmpty && !options.AllowEmpty:
		return written, false, node.ErrSyncEmpty
	case options.Replace && options.MaxReplacedKeys != nil && previous.Keys > *options.MaxReplacedKeys:
		return written, false, fmt.Errorf("%w: the dataset has %d keys, and at most %d may be replaced", node.ErrSyncShrink, previous.Keys, *options.MaxReplacedKeys)
	}
	for id := range c.inputCounts {
		if !slices.ContainsFunc(rest, func(other part) bool { return other.Shard == id }) {
			rest = append(rest, part{Shard: id})
		}
	}
	isStreamed, request.IsLastInput = len(c.inputCounts) > 0, true
	written, err = c.sendInput(ctx, request, rest)
	return written, isStreamed, err
}

func (c *datasetCall) sendInput(ctx context.Context, request datasets.Request, parts []part) (datasets.Sums, error) {
	for index, part := range parts {
		if c.inputCounts[part.Shard]++; c.inputCounts[part.Shard] == 1 {
			c.intent.Participants = c.intent.Participants.Union(part.Shard.GetPrefix().Range().Set())
		}
		parts[index].Argument = c.inputCounts[part.Shard]
	}
	return c.sendToShards(ctx, request, parts)
}

// finishIntent makes the shards apply the accepted intent, which has led to state, and returns the keys that they have removed.
func (c *datasetCall) finishIntent(ctx context.Context, state datasets.State) (removedCount int64, err error) {
	applied, err := c.ApplyOutcome(ctx, c.name, datasets.Record{State: state, Intent: &c.intent})
	if err != nil {
		return 0, fmt.Errorf("%w: the shards finish it by themselves: %s", ErrPartial, err.Error())
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	_, _ = c.callHome(ctx, datasets.HomeRequest{Step: datasets.Finish, Name: c.name, Intent: datasets.Intent{Generation: c.intent.Generation}}, c.call) // Otherwise the home repeats the outcome.
	return applied.Result.Removed, nil
}

// ApplyOutcome implements datasets.Cluster.
func (p *Provider) ApplyOutcome(ctx context.Context, name string, record datasets.Record) (datasets.Sums, error) {
	return p.sendToShards(ctx, datasets.NewDecision(name, record), p.listPartsIn(p.getLayout(), record.Intent.Participants))
}

func (p *Provider) sendToShards(ctx context.Context, request datasets.Request, parts []part) (sums datasets.Sums, err error) {
	answers, err := datasetOperation.poll(ctx, p.router, request, parts, func(response datasets.Response) bool { return response.IsDone })
	for _, answer := range answers {
		if sums.Result = SumFields([]node.DatasetResult{sums.Result, answer.result.Result}); answer.result.Result.Keys > 0 {
			sums.Shards = sums.Shards.Union(answer.Shard.GetPrefix().Range().Set())
		}
	}
	return sums, err
}
