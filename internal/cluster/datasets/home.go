package datasets

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// sweepPeriod is how often a Home looks for the intents of failed calls.
	sweepPeriod = 3 * time.Second
	// retryDelay separates two checks of an earlier call by one that waits for it.
	retryDelay = 500 * time.Millisecond
)

// HomeShard is the part of node.ClusterNode that stores records.
type HomeShard interface {
	UpdateHomeRecord(ctx context.Context, name string, update func(value []byte, sequence uint64) (*catalog.HomeUpdate, error)) error
	ListHomeRecords(ctx context.Context, firstPage int) (records []catalog.HomeRecord, nextPage int, err error)
	IsCallApplied(call catalog.Call) bool
}

// Sums is the results of some shards.
type Sums struct {
	Result node.DatasetResult
	// Shards covers those that have keys of the dataset.
	Shards keyspace.Set
}

// Cluster is how a Home reaches the other shards of its provider, and the coordinators.
type Cluster interface {
	// IsRunning returns false if the coordinator has ended or does not answer.
	IsRunning(ctx context.Context, coordinator Coordinator) bool
	// NotifyPreempted makes the coordinator fail with node.ErrDatasetRemoved, if it answers.
	NotifyPreempted(ctx context.Context, coordinator Coordinator)
	// ApplyOutcome returns once the participants of the decided record.Intent have applied it.
	ApplyOutcome(ctx context.Context, name string, record Record) (Sums, error)
}

// HomeStep is a kind of HomeRequest. The values are part of the protocol.
type HomeStep string

// The values of HomeStep.
const (
	// Open waits for the earlier call of the name, and opens an intent. That of a Removal preempts an undecided one, and is accepted at once.
	Open HomeStep = "open"
	// Accept decides the intent, and makes State that of the dataset.
	Accept HomeStep = "accept"
	// Finish tells that the participants have applied the accepted intent. It does not wait for its commit.
	Finish HomeStep = "finish"
	// Abandon makes the home abort the intent unless it is decided, and finish it.
	Abandon HomeStep = "abandon"
	// Read waits until the shards have applied each decided intent.
	Read HomeStep = "read"
)

// HomeRequest is one step of a call at the home shard. It is safe to repeat.
type HomeRequest struct {
	Step HomeStep
	Name string
	// Intent has the coordinator and the kind in an Open, and later also the generation and the shards that have got or need a request.
	Intent Intent
	State  State `json:",omitzero"`
	// MayUseReserve lets an Open succeed on a full disk.
	MayUseReserve bool `json:",omitzero"`
}

// HomeResponse is the state of a step.
type HomeResponse struct {
	// IsDone is false if the request has to be repeated.
	IsDone bool
	// Record is the result of an Open or a Read. An Open has no Intent if there is nothing to do.
	Record Record `json:",omitzero"`
	// IsApplied tells that an earlier attempt of the call was accepted, and HasPreempted that the Open has ended another call.
	IsApplied, HasPreempted bool `json:",omitzero"`
}

// Home orders the calls of the datasets whose home is one shard, during one term of its owner. It is safe for concurrent use.
type Home struct {
	ctx     context.Context
	shard   HomeShard
	cluster Cluster

	mutex sync.Mutex
	// pending has each name that may have an intent, once Run has read the records.
	pending map[string]*pendingIntent
}

type pendingIntent struct {
	generation uint64
	// finished is closed once the intent may have ended.
	finished chan struct{}
	// isResolving is set while resolveIntent runs, and isSeen by the first sweep.
	isResolving, isSeen bool
}

// NewHome returns a Home whose background work ends with ctx, and otherwise with the shard.
func NewHome(ctx context.Context, shard HomeShard, cluster Cluster) *Home {
	return &Home{ctx: ctx, shard: shard, cluster: cluster, pending: map[string]*pendingIntent{}}
}

// RunHomeStep performs request for call. It returns soon, also if that is not done.
func (h *Home) RunHomeStep(ctx context.Context, request HomeRequest, call catalog.Call) (response HomeResponse, err error) {
	switch request.Step {
	case Accept:
		return HomeResponse{IsDone: true}, h.acceptIntent(ctx, request, call)
	case Finish:
		// The shard's Close waits for this call. After an error the sweep finishes the intent.
		go func() { _ = h.finishIntent(request.Name, request.Intent.Generation, Sums{}) }()
		return HomeResponse{IsDone: true}, nil
	case Open, Abandon, Read:
	default:
		return response, fmt.Errorf("unknown step %q of a dataset call", request.Step)
	}
	for pollEnd := time.Now().Add(pollTimeout); ; {
		var finished <-chan struct{}
		err := h.updateRecord(ctx, request.Name, func(record *Record, update *catalog.HomeUpdate, sequence uint64) error {
			if response.IsDone = h.tryStep(request, call, record, sequence, &response); record.Intent != nil {
				finished = h.trackIntent(request.Name, record.Intent.Generation)
			}
			if request.Step == Open && response.IsDone {
				update.MayUseReserve = request.MayUseReserve
				if request.Intent.Kind == Removal {
					update.CallID = call.ID
				}
			}
			response.Record = *record
			return nil
		})
		if err != nil || response.IsDone || time.Now().After(pollEnd) {
			return response, err
		}
		h.startResolving(request.Name)
		select {
		case <-finished:
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return response, ctx.Err()
		}
	}
}

// tryStep performs an Open, an Abandon or a Read on record, unless that has to wait for record.Intent.
func (h *Home) tryStep(request HomeRequest, call catalog.Call, record *Record, sequence uint64, response *HomeResponse) (isDone bool) {
	current, isRemoval := record.Intent, request.Intent.Kind == Removal
	isOwn := current != nil && current.Coordinator == request.Intent.Coordinator
	switch {
	case request.Step == Read:
		return current == nil || current.Outcome == Undecided
	case request.Step == Abandon:
		if isOwn {
			record.abort(Aborted, request.Intent.Participants)
		}
		return !isOwn
	case isOwn && (isRemoval || current.Outcome == Undecided):
		return true
	case current != nil:
		if isRemoval && current.Outcome == Undecided && !h.shard.IsCallApplied(call) {
			record.abort(Preempted, keyspace.FullRange().Set())
			response.HasPreempted = true
		}
		return false
	}
	if response.IsApplied = h.shard.IsCallApplied(call); response.IsApplied || isRemoval && !record.Exists {
		return true
	}
	record.Intent = &Intent{Coordinator: request.Intent.Coordinator, Generation: 2 * sequence, Kind: request.Intent.Kind}
	if isRemoval {
		record.Intent.Outcome, record.Intent.Participants, record.State = Accepted, record.Shards, State{}
	}
	return true
}

func (h *Home) acceptIntent(ctx context.Context, request HomeRequest, call catalog.Call) error {
	isFinished := request.Intent.Participants.IsEmpty()
	err := h.updateRecord(ctx, request.Name, func(record *Record, update *catalog.HomeUpdate, _ uint64) error {
		current := record.Intent
		isOwn := current != nil && current.Generation == request.Intent.Generation
		switch {
		case isOwn && current.Outcome == Undecided:
			current.Outcome, current.Participants, record.State, update.CallID = Accepted, request.Intent.Participants, request.State, call.ID
			if isFinished {
				record.Intent = nil
			}
			return nil
		case isOwn && current.Outcome == Accepted, !isOwn && h.shard.IsCallApplied(call):
			return nil
		case isOwn && current.Outcome == Preempted:
			return node.ErrDatasetRemoved
		}
		return ErrInterrupted
	})
	if err == nil && isFinished {
		h.untrackIntent(request.Name, request.Intent.Generation)
	}
	return err
}

func (h *Home) finishIntent(name string, generation uint64, applied Sums) error {
	err := h.updateRecord(h.ctx, name, func(record *Record, _ *catalog.HomeUpdate, _ uint64) error {
		if record.Intent != nil && record.Intent.Generation == generation {
			record.finish(applied)
		}
		return nil
	})
	if err == nil {
		h.untrackIntent(name, generation)
	}
	return err
}

// updateRecord commits what change makes of the record of name. By default that succeeds on a full disk.
func (h *Home) updateRecord(ctx context.Context, name string, change func(record *Record, update *catalog.HomeUpdate, sequence uint64) error) error {
	return h.shard.UpdateHomeRecord(ctx, name, func(value []byte, sequence uint64) (*catalog.HomeUpdate, error) {
		update := &catalog.HomeUpdate{MayUseReserve: true}
		record, err := decodeRecord(name, value)
		if err == nil {
			err = change(&record, update, sequence)
		}
		if err == nil {
			update.Value, err = record.encode()
		}
		return update, err
	})
}

// trackIntent makes the sweeps look at name, and returns pendingIntent.finished.
func (h *Home) trackIntent(name string, generation uint64) <-chan struct{} {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tracked := h.pending[name]
	if tracked != nil && tracked.generation < generation {
		close(tracked.finished)
	}
	if tracked == nil || tracked.generation < generation {
		tracked = &pendingIntent{generation: generation, finished: make(chan struct{})}
		h.pending[name] = tracked
	}
	return tracked.finished
}

// untrackIntent tells that name has no intent up to generation.
func (h *Home) untrackIntent(name string, generation uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if tracked := h.pending[name]; tracked != nil && tracked.generation <= generation {
		close(tracked.finished)
		delete(h.pending, name)
	}
}

// startResolving runs resolveIntent in the background, unless it is running. After its error the next sweep starts it again.
func (h *Home) startResolving(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	tracked := h.pending[name]
	if tracked == nil || tracked.isResolving {
		return
	}
	tracked.isResolving = true
	go func() {
		_ = h.resolveIntent(name)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		tracked.isResolving = false
	}()
}

// resolveIntent aborts or finishes the intent of name, unless its coordinator will.
func (h *Home) resolveIntent(name string) error {
	var record Record
	if err := h.updateRecord(h.ctx, name, func(current *Record, _ *catalog.HomeUpdate, sequence uint64) error {
		if record = *current; record.Intent == nil {
			h.untrackIntent(name, 2*sequence)
		}
		return nil
	}); err != nil || record.Intent == nil {
		return err
	}
	intent := *record.Intent
	switch {
	case intent.Outcome == Preempted:
		h.cluster.NotifyPreempted(h.ctx, intent.Coordinator)
	case intent.Outcome != Aborted && h.cluster.IsRunning(h.ctx, intent.Coordinator):
		return nil
	}
	if err := h.updateRecord(h.ctx, name, func(current *Record, _ *catalog.HomeUpdate, _ uint64) error {
		if current.Intent == nil || current.Intent.Generation != intent.Generation {
			return ErrInterrupted
		}
		current.abort(Aborted, keyspace.FullRange().Set())
		record = *current
		return nil
	}); err != nil {
		return err
	}
	applied, err := h.cluster.ApplyOutcome(h.ctx, name, record)
	if err != nil {
		return err
	}
	return h.finishIntent(name, intent.Generation, applied)
}

// Run ends the intents of failed calls, also those of earlier terms, until ctx ends.
func (h *Home) Run(ctx context.Context, logger *slog.Logger) {
	for nextPage := 0; ctx.Err() == nil; _ = deadline.Wait(ctx, time.Now().Add(sweepPeriod)) {
		for nextPage < catalog.HomePageCount {
			lastPage, err := h.visitRecords(ctx, nextPage, func(name string, record Record) {
				if record.Intent != nil {
					h.trackIntent(name, record.Intent.Generation)
				}
			})
			if err != nil {
				if ctx.Err() == nil {
					logger.Warn("cannot read the records of datasets", "error", err)
				}
				break
			}
			nextPage = lastPage
		}
		for _, name := range h.listOldIntents() {
			h.startResolving(name)
		}
	}
}

// listOldIntents returns the names whose intent the previous call has seen too.
func (h *Home) listOldIntents() (names []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for name, tracked := range h.pending {
		if tracked.isSeen {
			names = append(names, name)
		}
		tracked.isSeen = true
	}
	return names
}

func (h *Home) visitRecords(ctx context.Context, firstPage int, visit func(name string, record Record)) (nextPage int, err error) {
	stored, nextPage, err := h.shard.ListHomeRecords(ctx, firstPage)
	for _, next := range stored {
		record, decodeErr := decodeRecord(next.Name, next.Value)
		if err = errors.Join(err, decodeErr); decodeErr == nil {
			visit(next.Name, record)
		}
	}
	return nextPage, err
}

// Page is a part of the datasets of a home.
type Page struct {
	Datasets []node.Dataset
	// Next is catalog.HomePageCount after the last.
	Next int
}

// ListHomeDatasets returns the page at first, which is 0 or a Page.Next. That is also valid at the next owner, and at the shards of a split.
func (h *Home) ListHomeDatasets(ctx context.Context, first int) (page Page, err error) {
	page.Next, err = h.visitRecords(ctx, first, func(name string, record Record) {
		if record.Exists {
			page.Datasets = append(page.Datasets, node.Dataset{Name: name, Keys: record.Keys, Version: record.Version})
		}
	})
	return page, err
}
