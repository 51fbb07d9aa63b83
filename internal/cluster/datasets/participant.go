package datasets

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// pollTimeout bounds the wait of one request.
	pollTimeout = 2 * time.Second
	// resultLifetime is how long a job that has ended waits for the request that takes its result.
	resultLifetime = time.Minute
)

// ErrInterrupted is wrapped if a shard has lost the earlier input of a call, or a later call has taken over.
var ErrInterrupted = errors.New("the shard has changed its owner, or the call was aborted")

// Shard is the part of node.ClusterNode that holds the keys of datasets.
type Shard interface {
	PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error)
	StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], options node.DatasetOptions) (node.DatasetResult, error)
	DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (node.DatasetResult, error)
	GetDataset(ctx context.Context, name string) (node.Dataset, error)
}

// Step is a kind of Request. The values are part of the protocol.
type Step string

// The values of Step.
const (
	// Input passes keys to a generation, and Decide ends it.
	Input  Step = "input"
	Decide Step = "decide"
	// Count returns the shard's number of the dataset's keys.
	Count Step = "count"
)

// Request is one step of a call at a shard. It is safe to repeat.
type Request struct {
	Step       Step
	Name       string
	Generation uint64
	// InputNumber counts the shard's inputs from 1.
	InputNumber                        int64 `json:"-"`
	IsLastInput, IsAddition, SavedOnly bool  `json:",omitzero"`
	// IsAccepted makes a Decide accept the stage of a shard within Shards, and remove the dataset from any other.
	IsAccepted bool         `json:",omitzero"`
	Shards     keyspace.Set `json:",omitzero"`
}

// NewDecision returns the request that makes a shard apply the decided record.Intent.
func NewDecision(name string, record Record) Request {
	if record.Intent.Kind == Addition {
		return Request{Step: Decide, Name: name, Generation: record.Intent.Generation + 1}
	}
	return Request{Step: Decide, Name: name, Generation: record.Intent.Generation, IsAccepted: record.Intent.Outcome == Accepted, Shards: record.Shards}
}

// Response is the state of a step.
type Response struct {
	// IsDone is false if the request has to be repeated. Result is set once the last input is saved, or the decision is applied.
	IsDone bool
	Result node.DatasetResult
}

// Participant runs the steps of calls at a shard during one term of its owner. It is safe for concurrent use.
type Participant struct {
	ctx   context.Context
	scope keyspace.Prefix
	shard Shard

	mutex sync.Mutex
	// jobs has the latest job of each name, until its result is taken.
	jobs map[string]*job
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

	// done is closed once result, err and expiry are set.
	done   chan struct{}
	result node.DatasetResult
	err    error
	expiry *time.Timer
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
func NewParticipant(ctx context.Context, scope keyspace.Prefix, shard Shard) *Participant {
	return &Participant{ctx: ctx, scope: scope, shard: shard, jobs: map[string]*job{}}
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
	if request.Step == Count {
		dataset, err := p.shard.GetDataset(ctx, request.Name)
		if errors.Is(err, node.ErrNoDataset) {
			err = nil
		}
		return Response{IsDone: true, Result: node.DatasetResult{Keys: dataset.Keys}}, err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	current := p.findJob(request)
	if current == nil && request.Step == Decide {
		return Response{IsDone: true}, nil // A later call opens only after every shard has applied this one.
	} else if current == nil {
		return Response{}, ErrInterrupted
	} else if request.Step == Input {
		if isAdded, err := current.addInput(ctx, request, keys); !isAdded || !request.IsLastInput {
			return Response{IsDone: isAdded}, err
		}
	}
	select {
	case <-current.done:
		// Any other job can run again, if this response is lost.
		if !current.isStreaming {
			p.forgetJob(request.Name, current)
		}
		return Response{IsDone: true, Result: current.result}, current.err
	case <-ctx.Done():
		return Response{}, nil
	}
}

func (p *Participant) forgetJob(name string, ended *job) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if ended.expiry.Stop(); p.jobs[name] == ended {
		delete(p.jobs, name)
	}
}

// findJob returns the job of request, which it starts if needed. It returns nil if request is outdated, or lacks its earlier input.
func (p *Participant) findJob(request Request) *job {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous, isDecision := p.jobs[request.Name], request.Step == Decide
	switch {
	case previous == nil || previous.generation < request.Generation:
	case previous.generation > request.Generation || previous.isDecision && !isDecision:
		return nil
	case previous.isDecision == isDecision:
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
		p.mutex.Lock()
		defer p.mutex.Unlock()
		started.expiry = time.AfterFunc(resultLifetime, func() { p.forgetJob(request.Name, started) })
	}()
	return started
}

func (p *Participant) runJob(ctx context.Context, request Request, running *job) (result node.DatasetResult, err error) {
	name, generation, options := request.Name, request.Generation, node.DatasetOptions{SavedOnly: request.SavedOnly, AllowEmpty: true}
	if request.Step == Decide {
		return p.decide(ctx, request)
	} else if !request.IsAddition {
		result, err = p.shard.StageDataset(ctx, name, generation, running.readInput(ctx), options)
	} else if _, err = p.shard.DecideDataset(ctx, name, generation, catalog.Abort); err == nil {
		// That decision has shown that no later call has been here.
		result, err = p.shard.PutDataset(ctx, name, running.readInput(ctx), options)
	}
	if errors.Is(err, catalog.ErrGenerationDecided) || errors.Is(err, catalog.ErrGenerationPending) {
		err = ErrInterrupted
	}
	return result, err
}

func (p *Participant) decide(ctx context.Context, request Request) (node.DatasetResult, error) {
	decision := catalog.Abort
	if request.IsAccepted && request.Shards.Contains(p.scope.Start) {
		decision = catalog.Accept
	} else if request.IsAccepted {
		decision = catalog.Remove
	}
	result, err := p.shard.DecideDataset(ctx, request.Name, request.Generation, decision)
	if errors.Is(err, catalog.ErrGenerationDecided) {
		err = nil // A later call opens only after every shard has applied this one.
	}
	return result, err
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
