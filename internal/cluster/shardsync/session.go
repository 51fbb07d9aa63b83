// Package shardsync runs one shard's part of a sync at its owner, as steps that another member requests.
//
// The steps are start, any number of inputs, plan and apply. The shard changes no key before apply, so that the guards
// can judge the sums of all plans. Each step is safe to repeat, and returns soon, also if it is not done.
package shardsync

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// SessionTimeout is how long a sync that has not been told to apply waits for its next request.
	SessionTimeout = 30 * time.Second
	// pollTimeout bounds the wait of one request.
	pollTimeout = 2 * time.Second
)

var errSessionLost = fmt.Errorf("%w: the shard has changed its owner, or the sync has expired", node.ErrSyncStartLost)

// Shard is the part of node.ClusterNode that syncs.
type Shard interface {
	SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options node.SyncOptions, requestedAt time.Time, approve func(node.SyncResult) error) (node.SyncResult, error)
}

// Step is a kind of Request. The values are part of the protocol.
type Step string

// The values of Step.
const (
	// Start is done once later calls win over the sync.
	Start Step = "start"
	Input Step = "input"
	// Plan ends the input, and is done once the shard knows what it would change.
	Plan  Step = "plan"
	Apply Step = "apply"
	// Renew only postpones the expiry, and Cancel is done once another sync can start.
	Renew  Step = "renew"
	Cancel Step = "cancel"
)

// Request is one step of a sync.
type Request struct {
	// Session is unique to one attempt of a sync.
	Session string
	Step    Step
	// Options is that of a Start. A Cancel with Options.ID ends any attempt with that ID. InputNumber ascends with each Input.
	Options     node.SyncOptions
	InputNumber int64
	// Instance is that of the Start's response, in an Input, a Plan and an Apply.
	Instance int64
	// RequestedAt is when the client began the sync of a Start, on the local clock.
	RequestedAt time.Time `json:"-"`
}

// Response is the state of a step.
type Response struct {
	// IsDone is false if the request has to be repeated.
	IsDone bool
	// Instance tells the session from one that a repeated Start has begun at a later owner, without the earlier input.
	Instance int64
	// Result is that of a Plan or an Apply that is done.
	Result node.SyncResult
}

// Runner runs the syncs of a shard during one term of its owner, one at a time. It is safe for concurrent use.
type Runner struct {
	shard Shard
	ctx   context.Context

	mutex sync.Mutex
	// current stays after its end, so that a repeated request gets its result.
	current *session
}

// NewRunner returns a Runner whose syncs end with ctx, and otherwise with the shard.
func NewRunner(ctx context.Context, shard Shard) *Runner { return &Runner{shard: shard, ctx: ctx} }

type session struct {
	Request
	cancel context.CancelFunc
	expiry *time.Timer
	// inputLock guards lastInput.
	inputLock chan struct{}
	lastInput int64
	input     chan []multihash.Multihash

	// The requests close inputEnded and approved, and the sync the others, after it has set planned, or result and err.
	started, inputEnded, isPlanned, approved, done chan struct{}
	endInput, approve                              func()
	planned, result                                node.SyncResult
	err                                            error
}

func isClosed(channel chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// IsSyncing reports whether a sync is running.
func (r *Runner) IsSyncing() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.current != nil && !isClosed(r.current.done)
}

// RunSyncStep performs request. keys is those of an Input.
func (r *Runner) RunSyncStep(ctx context.Context, request Request, keys []multihash.Multihash) (Response, error) {
	s, err := r.findSession(ctx, request)
	if s == nil {
		return Response{IsDone: request.Step == Cancel}, err
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	s.expiry.Reset(SessionTimeout)
	switch request.Step {
	case Start:
		return s.waitFor(ctx, s.started, nil)
	case Input:
		return s.addInput(ctx, request.InputNumber, keys)
	case Plan:
		s.endInput()
		return s.waitFor(ctx, s.isPlanned, &s.planned)
	case Apply:
		s.approve()
		return s.waitFor(ctx, nil, &s.result)
	case Renew:
		return Response{IsDone: true}, nil
	case Cancel:
		s.cancel()
		_, _ = s.waitFor(ctx, nil, nil)
		return Response{IsDone: isClosed(s.done)}, nil
	}
	return Response{}, fmt.Errorf("unknown step %q of a sync", request.Step)
}

// findSession returns nil and no error for a Cancel without a session, and for a Start that has to wait.
func (r *Runner) findSession(ctx context.Context, request Request) (*session, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	expiresAt, expires := ctx.Deadline()
	needsInstance := request.Step == Input || request.Step == Plan || request.Step == Apply
	switch current := r.current; {
	case current != nil && current.Session == request.Session && (!needsInstance || request.Instance == current.Instance):
		return current, nil
	case request.Step == Cancel && current != nil && request.Options.ID != "" && request.Options.ID == current.Options.ID:
		return current, nil
	case request.Step == Cancel:
		return nil, nil
	case request.Step != Start:
		return nil, errSessionLost
	case expires && !time.Now().Before(expiresAt):
		// A late start would let the sync undo the calls since its caller's.
		return nil, context.DeadlineExceeded
	case current == nil || isClosed(current.done):
		r.current = r.startSession(request)
		return r.current, nil
	case request.Options.ID != "" && request.Options.ID == current.Options.ID:
		// The member that ran the earlier attempt has failed.
		current.cancel()
		return nil, nil
	default:
		return nil, node.ErrSyncInProgress
	}
}

func (r *Runner) startSession(request Request) *session {
	ctx, cancel := context.WithCancel(r.ctx)
	s := &session{
		Request: request, cancel: cancel, inputLock: make(chan struct{}, 1), input: make(chan []multihash.Multihash),
		started: make(chan struct{}), inputEnded: make(chan struct{}), isPlanned: make(chan struct{}), approved: make(chan struct{}), done: make(chan struct{}),
	}
	s.Instance, s.expiry = rand.Int64(), time.AfterFunc(SessionTimeout, func() {
		if !isClosed(s.approved) {
			cancel()
		}
	})
	s.endInput, s.approve = sync.OnceFunc(func() { close(s.inputEnded) }), sync.OnceFunc(func() { close(s.approved) })
	// The shard's Close waits for this call.
	go func() {
		defer close(s.done)
		defer cancel()
		s.result, s.err = r.shard.SyncShard(ctx, s.readInput(ctx), request.Options, request.RequestedAt, func(planned node.SyncResult) error {
			s.planned = planned
			close(s.isPlanned)
			select {
			case <-s.approved:
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		if s.err != nil && ctx.Err() != nil {
			s.err = errSessionLost
		}
	}()
	return s
}

func (s *session) readInput(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for close(s.started); ; {
			select {
			case keys := <-s.input:
				for _, key := range keys {
					if !yield(key, nil) {
						return
					}
				}
			case <-s.inputEnded:
				return
			case <-ctx.Done():
				yield(nil, ctx.Err())
				return
			}
		}
	}
}

// addInput passes keys to the sync, unless an earlier attempt of the request has done so.
func (s *session) addInput(ctx context.Context, number int64, keys []multihash.Multihash) (Response, error) {
	select {
	case s.inputLock <- struct{}{}:
		defer func() { <-s.inputLock }()
	case <-ctx.Done():
		return Response{}, nil
	}
	if number > s.lastInput {
		select {
		case s.input <- keys:
			s.lastInput = number
		case <-s.done:
			return Response{}, s.err
		case <-ctx.Done():
			return Response{}, nil
		}
	}
	return Response{IsDone: true}, nil
}

// waitFor waits for event, which may be nil, or for the end of the sync. It then returns *result, unless that is nil.
func (s *session) waitFor(ctx context.Context, event chan struct{}, result *node.SyncResult) (Response, error) {
	select {
	case <-event:
	case <-s.done:
	case <-ctx.Done():
		return Response{}, nil
	}
	if isClosed(s.done) && s.err != nil {
		return Response{}, s.err
	} else if result == nil {
		return Response{IsDone: true, Instance: s.Instance}, nil
	}
	return Response{IsDone: true, Result: *result}, nil
}
