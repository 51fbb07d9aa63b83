package catalog

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrDatasetRemoved is returned by a PutDataset that a later RemoveDataset has cancelled.
var ErrDatasetRemoved = errors.New("a later call has removed the dataset")

// nameLocks is a first-in, first-out lock for each name. It is safe for concurrent use.
type nameLocks struct {
	mutex sync.Mutex
	// queues holds the tickets of each name in the order of their arrival. The first one has the lock,
	// and if that is shared, so have the shared ones that directly follow it.
	queues map[string][]*nameTicket
}

// nameTicket is the entry of one call in the queue of a name.
type nameTicket struct {
	locks *nameLocks
	name  string
	// isShared lets the ticket have the lock together with other shared ones.
	isShared bool
	// granted is closed, and isGranted set, once the ticket has the lock. nameLocks.mutex guards isGranted.
	granted   chan struct{}
	isGranted bool
	// isOvertaken is set once a later ticket has committed, which only a shared one can.
	isOvertaken atomic.Bool
	// cancel is nil for a removal, and for a write that one has cancelled. nameLocks.mutex guards it.
	cancel context.CancelCauseFunc
	// generation is that of a Stage or a Decide, or localGeneration.
	generation uint64
}

// enqueueWrite returns the ticket of a write. A later removal or abort calls cancel, unless that is nil.
func (l *nameLocks) enqueueWrite(name string, generation uint64, isShared bool, cancel context.CancelCauseFunc) *nameTicket {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.appendTicket(name, generation, isShared, cancel)
}

// enqueueRemoval cancels with cause the earlier writes of name up to generation, and returns the ticket of a removal or an abort.
func (l *nameLocks) enqueueRemoval(name string, generation uint64, cause error) (ticket *nameTicket, hasCancelledWrite bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, earlier := range l.queues[name] {
		if earlier.cancel != nil && earlier.generation <= generation {
			earlier.cancel(cause)
			earlier.cancel, hasCancelledWrite = nil, true
		}
	}
	return l.appendTicket(name, generation, false, nil), hasCancelledWrite
}

// appendTicket adds a ticket to the queue of name. The caller holds the mutex.
func (l *nameLocks) appendTicket(name string, generation uint64, isShared bool, cancel context.CancelCauseFunc) *nameTicket {
	if l.queues == nil {
		l.queues = map[string][]*nameTicket{}
	}
	ticket := &nameTicket{locks: l, name: name, generation: generation, isShared: isShared, granted: make(chan struct{}), cancel: cancel}
	l.queues[name] = append(l.queues[name], ticket)
	grantTickets(l.queues[name])
	return ticket
}

// grantTickets gives the lock to the tickets at the start of queue. The caller holds nameLocks.mutex.
func grantTickets(queue []*nameTicket) {
	for index, ticket := range queue {
		if index > 0 && (!ticket.isShared || !queue[0].isShared) {
			return
		} else if !ticket.isGranted {
			ticket.isGranted = true
			close(ticket.granted)
		}
	}
}

// releaseTicket removes ticket from its queue, and passes the lock on if ticket had it. It is called once for each ticket.
func (l *nameLocks) releaseTicket(ticket *nameTicket) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(l.queues[ticket.name], ticket)
	queue := slices.Delete(l.queues[ticket.name], index, index+1)
	if l.queues[ticket.name] = queue; len(queue) == 0 {
		delete(l.queues, ticket.name)
	}
	grantTickets(queue)
}

// overtakeEarlierTickets sets isOvertaken on the tickets before t, which is in its queue.
func (t *nameTicket) overtakeEarlierTickets() {
	t.locks.mutex.Lock()
	defer t.locks.mutex.Unlock()
	queue := t.locks.queues[t.name]
	for _, earlier := range queue[:slices.Index(queue, t)] {
		earlier.isOvertaken.Store(true)
	}
}

func (t *nameTicket) waitForTurn(ctx context.Context) error {
	select {
	case <-t.granted:
	case <-ctx.Done():
	}
	return ctx.Err()
}

// revocableAccess is a call's hold on a resource, which ends with the call's context even while
// the call is blocked in its caller's code. The call uses the resource only within runStep.
type revocableAccess struct {
	ctx context.Context
	// stepLock keeps the hold from ending during a step. Unlike a mutex, it lets virtual time advance during a wait.
	stepLock chan struct{}
	// release ends the hold, if the end of ctx has not.
	release func()
}

// newRevocableAccess returns a hold whose end calls unlock once.
func newRevocableAccess(ctx context.Context, unlock func()) *revocableAccess {
	access := &revocableAccess{ctx: ctx, stepLock: make(chan struct{}, 1)}
	unlock = sync.OnceFunc(unlock)
	unlockBetweenSteps := func() {
		access.stepLock <- struct{}{}
		defer func() { <-access.stepLock }()
		unlock()
	}
	stop := context.AfterFunc(ctx, unlockBetweenSteps)
	access.release = func() { stop(); unlockBetweenSteps() }
	return access
}

// runStep calls step, unless the context has ended.
func (a *revocableAccess) runStep(step func() error) error {
	a.stepLock <- struct{}{}
	defer func() { <-a.stepLock }()
	if err := a.ctx.Err(); err != nil {
		return err
	}
	return step()
}
