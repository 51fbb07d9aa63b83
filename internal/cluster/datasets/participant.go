package datasets

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// pollTimeout bounds the wait of one request.
	pollTimeout = 2 * time.Second
	// SweepPeriod is how often a Participant's Sweep is called.
	SweepPeriod = 3 * time.Second
)

// ErrInterrupted is wrapped if a shard has lost the earlier input of a call, or a later call has taken over.
var ErrInterrupted = errors.New("the shard has changed its owner, or the call was aborted")

// Shard is the part of node.Node that holds datasets.
type Shard interface {
	PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error)
	StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error)
	DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (node.DatasetResult, error)
	ListStagedDatasets(ctx context.Context) ([]catalog.StagedGeneration, error)
}

// Request is one step of a call at a shard. It is safe to repeat.
type Request struct {
	Name       string
	Generation uint64
	// Closing, unless nil, makes the request apply that entry. Otherwise it has input.
	Closing *Entry
	// Options has no guards. InputNumber counts the shard's inputs from 1.
	Options     node.DatasetOptions
	InputNumber int64
	IsLastInput bool
}

// Response is the state of a step.
type Response struct {
	// IsDone is false if the request has to be repeated. Result is set once the last input is saved, or the entry is applied.
	IsDone bool
	Result node.DatasetResult
}

// Participant runs the steps of calls at a shard during one term of its owner. It is safe for concurrent use.
type Participant struct {
	ctx      context.Context
	id       registry.ShardID
	shard    Shard
	journals *Journals

	mutex sync.Mutex
	// jobs has the latest job of each name.
	jobs map[string]*job
	// unsettled has what the last Sweep has found.
	unsettled map[catalog.StagedGeneration]bool
}

// job is the writing or the decision of a generation. It starts after the earlier job of its name has ended.
type job struct {
	generation uint64
	isDecision bool
	cancel     context.CancelFunc
	// inputLock guards inputCount and the closing of input.
	inputLock  chan struct{}
	inputCount int64
	input      chan []multihash.Multihash
	// isStreaming tells that the job has several inputs, which a new owner could not get again.
	isStreaming bool

	// done is closed once result and err are set.
	done   chan struct{}
	result node.DatasetResult
	err    error
}

func (j *job) isDone() bool {
	select {
	case <-j.done:
		return true
	default:
		return false
	}
}

// NewParticipant returns a Participant whose jobs end with ctx, and otherwise with the shard.
func NewParticipant(ctx context.Context, journals *Journals, id registry.ShardID, shard Shard) *Participant {
	return &Participant{ctx: ctx, id: id, shard: shard, journals: journals, jobs: map[string]*job{}}
}

// IsStreaming reports whether a change of the owner would fail a call.
func (p *Participant) IsStreaming() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, running := range p.jobs {
		if running.isStreaming && !running.isDone() {
			return true
		}
	}
	return false
}

// RunDatasetStep performs request. It returns soon, also if that is not done.
func (p *Participant) RunDatasetStep(ctx context.Context, request Request, keys []multihash.Multihash) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	current := p.findJob(request)
	if current == nil && request.Closing != nil {
		// A later call is at the shard, and may not have settled this one yet.
		err := p.SettleDataset(ctx, request.Name, request.Generation)
		if ctx.Err() != nil {
			return Response{}, nil
		}
		return Response{IsDone: true}, err
	} else if current == nil {
		return Response{}, ErrInterrupted
	} else if request.Closing == nil {
		if isAdded, err := current.addInput(ctx, request, keys); !isAdded || !request.IsLastInput {
			return Response{IsDone: isAdded}, err
		}
	}
	select {
	case <-current.done:
		return Response{IsDone: true, Result: current.result}, current.err
	case <-ctx.Done():
		return Response{}, nil
	}
}

// findJob returns the job of request, which it starts if needed. It returns nil if request is outdated, or lacks its earlier input.
func (p *Participant) findJob(request Request) *job {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, isDecision := p.jobs[request.Name], request.Closing != nil
	switch {
	case previous == nil || previous.generation < request.Generation:
	case previous.generation > request.Generation || previous.isDecision && !isDecision:
		return nil
	case previous.isDecision == isDecision && (!isDecision || !previous.isDone() || previous.err == nil):
		return previous
	}
	if !isDecision && request.InputNumber != 1 {
		return nil
	}
	ctx, cancel := context.WithCancel(p.ctx)
	started := &job{
		generation: request.Generation, isDecision: isDecision, isStreaming: !isDecision && !request.IsLastInput,
		cancel: cancel, inputLock: make(chan struct{}, 1), input: make(chan []multihash.Multihash), done: make(chan struct{}),
	}
	p.jobs[request.Name] = started
	// The shard's Close waits for the calls of this goroutine.
	go func() {
		defer close(started.done)
		defer cancel()
		if previous != nil {
			if !previous.isDecision {
				previous.cancel()
			}
			<-previous.done
		}
		if started.result, started.err = p.runJob(ctx, request, started); started.err != nil && p.ctx.Err() != nil {
			started.err = node.ErrClosed
		} else if started.err != nil && ctx.Err() != nil {
			started.err = ErrInterrupted
		}
	}()
	return started
}

func (p *Participant) runJob(ctx context.Context, request Request, running *job) (result node.DatasetResult, err error) {
	name, generation := request.Name, request.Generation
	if err := p.SettleDataset(ctx, name, generation-1); err != nil {
		return result, err
	} else if request.Closing != nil {
		return p.decide(ctx, name, generation, *request.Closing)
	}
	if request.Options.Replace {
		result, err = p.shard.StageDataset(ctx, name, generation, running.readInput(ctx), request.Options)
	} else if _, err = p.shard.DecideDataset(ctx, name, generation, catalog.Abort); err == nil {
		// That decision has shown that no later call has been here.
		result, err = p.shard.PutDataset(ctx, name, running.readInput(ctx), request.Options)
	}
	if errors.Is(err, catalog.ErrGenerationDecided) || errors.Is(err, catalog.ErrGenerationPending) {
		err = ErrInterrupted
	}
	return result, err
}

func (p *Participant) decide(ctx context.Context, name string, generation uint64, closing Entry) (node.DatasetResult, error) {
	decision := catalog.Abort
	if _, hasKeys := closing.State.Shards[p.id]; closing.Kind == Accept && hasKeys {
		decision = catalog.Accept
	} else if closing.Kind == Accept {
		decision = catalog.Remove
	}
	result, err := p.shard.DecideDataset(ctx, name, generation, decision)
	if errors.Is(err, catalog.ErrGenerationDecided) || errors.Is(err, catalog.ErrGenerationPending) {
		err = nil // A later generation is staged only after this one is decided.
	}
	return result, err
}

// SettleDataset decides the staged generation of name, if it is at most maxGeneration and closed, or its call has failed.
func (p *Participant) SettleDataset(ctx context.Context, name string, maxGeneration uint64) error {
	generations, err := p.shard.ListStagedDatasets(ctx)
	for _, staged := range generations {
		if staged.Name == name && staged.Generation <= maxGeneration && err == nil {
			var closing Entry
			if closing, err = p.journals.Select(p.id.GetProvider(), name).Settle(ctx, staged.Generation); err == nil && closing.Kind != Open {
				_, err = p.decide(ctx, name, staged.Generation, closing)
			}
		}
	}
	return err
}

// Sweep ends the jobs and the staged generations that failed calls have left. It looks only at those that the previous Sweep has seen too.
func (p *Participant) Sweep(ctx context.Context) error {
	generations, err := p.shard.ListStagedDatasets(ctx)
	p.mutex.Lock()
	jobs, earlier, unsettled := maps.Clone(p.jobs), p.unsettled, map[catalog.StagedGeneration]bool{}
	for name, latest := range jobs {
		generations = append(generations, catalog.StagedGeneration{Name: name, Generation: latest.generation})
	}
	for _, staged := range generations {
		unsettled[catalog.StagedGeneration{Name: staged.Name, Generation: staged.Generation}] = true
	}
	p.unsettled = unsettled
	p.mutex.Unlock()
	for staged := range unsettled {
		if earlier[staged] {
			err = errors.Join(err, p.sweepGeneration(ctx, staged.Name, staged.Generation, jobs[staged.Name]))
		}
	}
	return err
}

// sweepGeneration takes the latest job of name, or nil.
func (p *Participant) sweepGeneration(ctx context.Context, name string, generation uint64, latest *job) error {
	if latest != nil && latest.generation == generation {
		if !latest.isDecision {
			if closing, err := p.journals.Select(p.id.GetProvider(), name).Settle(ctx, generation); err != nil || closing.Kind == Open {
				return err
			}
			latest.cancel()
		}
		if !latest.isDone() {
			return nil
		}
		p.mutex.Lock()
		if p.jobs[name] == latest {
			delete(p.jobs, name)
		}
		p.mutex.Unlock()
	}
	return p.SettleDataset(ctx, name, math.MaxUint64)
}

func (j *job) readInput(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for {
			select {
			case keys, isOpen := <-j.input:
				for _, key := range keys {
					if !yield(key, nil) {
						return
					}
				}
				if !isOpen {
					return
				}
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// addInput passes keys to the job, unless an earlier attempt of the request has done so.
func (j *job) addInput(ctx context.Context, request Request, keys []multihash.Multihash) (isAdded bool, err error) {
	select {
	case j.inputLock <- struct{}{}:
		defer func() { <-j.inputLock }()
	case <-ctx.Done():
		return false, nil
	}
	if request.InputNumber <= j.inputCount {
		return true, nil
	} else if request.InputNumber != j.inputCount+1 {
		return false, fmt.Errorf("%w: input %d follows input %d", ErrInterrupted, request.InputNumber, j.inputCount)
	}
	select {
	case j.input <- keys:
	case <-j.done:
		// A generation that an earlier owner has staged completely reads no input.
		return j.err == nil, j.err
	case <-ctx.Done():
		return false, nil
	}
	if j.inputCount++; request.IsLastInput {
		close(j.input)
	}
	return true, nil
}
