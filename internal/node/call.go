package node

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"sync"

	"github.com/keysweep/keysweep/internal/replication/ownership"
)

// callRunner ties the calls of a node to its gate and to Close.
type callRunner struct {
	gate *ownership.Gate
	// lifetime ends when Close is called.
	lifetime    context.Context
	endLifetime context.CancelFunc
	// running counts the calls for which Close waits. startMutex orders each start against the end of lifetime.
	running    sync.WaitGroup
	startMutex sync.RWMutex
}

// startCall adds a call to running, unless lifetime has ended.
func (r *callRunner) startCall() (isStarted bool) {
	r.startMutex.RLock()
	defer r.startMutex.RUnlock()
	if isStarted = r.lifetime.Err() == nil; isStarted {
		r.running.Add(1)
	}
	return isStarted
}

// endCalls ends lifetime, and waits for the calls. It holds no mutex meanwhile, because a virtual clock stops while a goroutine waits for one.
func (r *callRunner) endCalls() {
	r.startMutex.Lock()
	r.endLifetime()
	r.startMutex.Unlock()
	r.running.Wait()
}

// runCall runs call with a context that Close cancels, and makes Close wait for it.
func (r *callRunner) runCall(ctx context.Context, call func(context.Context) error) error {
	if !r.startCall() {
		return ErrClosed
	}
	defer r.running.Done()
	err := r.runCancellably(ctx, call)
	if errors.Is(err, context.Canceled) && r.lifetime.Err() != nil {
		return ErrClosed
	}
	return err
}

// runStreamingCall is runCall for a call that may block in the caller's code, for which Close does not wait.
func (r *callRunner) runStreamingCall(ctx context.Context, call func(context.Context) error) error {
	err := r.runCancellably(ctx, call)
	if err != nil && r.lifetime.Err() != nil {
		return ErrClosed
	}
	return err
}

func (r *callRunner) runCancellably(ctx context.Context, call func(context.Context) error) error {
	if r.lifetime.Err() != nil {
		return ErrClosed
	} else if err := cmp.Or(ctx.Err(), r.gate.Check(ownership.ActionAnswer)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	return call(ctx)
}

// runRead is runCall for a read, which waits until the gate allows action.
func (r *callRunner) runRead(ctx context.Context, action ownership.Action, read func(context.Context) error) error {
	return r.runCall(ctx, func(ctx context.Context) error {
		if err := r.gate.Wait(ctx, action); err != nil {
			return err
		}
		return r.finishRead(read(ctx))
	})
}

// finishRead returns the error of a read. It fails one that ends after the lease, because a store that has lost keys may have answered it.
func (r *callRunner) finishRead(err error) error {
	return cmp.Or(r.gate.Check(ownership.ActionAnswer), err)
}

// writeKind is how the ownership gate treats a write.
type writeKind int

const (
	// writeUnconfirmed promises no announcement, as a removal or a denial, so a stale node takes it.
	writeUnconfirmed writeKind = iota
	// writeConfirmed promises that keys are announced. The node may have become stale since its start, so the gate is asked again after its commit.
	writeConfirmed
	// writeCatchUp is writeConfirmed, unless the node cannot confirm at its start. Its caller then expects a stale node.
	writeCatchUp
)

// write is one call that changes the keystore.
type write struct {
	node *Node
	kind writeKind
	// isStreaming tells that the write reads the caller's iterator, through gateInput.
	isStreaming bool
	// reserved is the admission of its new keys.
	reserved *reservation
	// refusedKeyCount is what Stats counts if the write fails with ErrOverloaded. Without any, only a streaming write counts as refused.
	refusedKeyCount int
}

// runWrite is the path of every write. It asks the gate before and after apply, ends the write's admission, and counts a refusal.
func (n *Node) runWrite(ctx context.Context, w write, apply func(context.Context, *write) error) error {
	w.node, w.reserved = n, &reservation{announcer: n}
	run := n.runCall
	if w.isStreaming {
		run = n.runStreamingCall
	}
	err := run(ctx, func(ctx context.Context) (err error) {
		if !w.isStreaming {
			err = w.start(ctx)
		}
		if err == nil {
			err = apply(ctx, &w)
			w.reserved.release()
		}
		if err == nil {
			err = w.checkOwnership(ctx)
		}
		return err
	})
	if errors.Is(err, ErrOverloaded) && (w.isStreaming || w.refusedKeyCount > 0) {
		n.totals.refusedKeys.Add(uint64(w.refusedKeyCount))
		n.totals.refusedCalls.Add(1)
	}
	return err
}

// start waits until the gate admits the write.
func (w *write) start(ctx context.Context) error {
	if w.kind == writeUnconfirmed {
		return nil
	}
	err := w.node.guard.Wait(ctx, ownership.ActionConfirm)
	if err != nil && w.kind == writeCatchUp {
		w.kind = writeUnconfirmed
		return nil
	}
	return err
}

// gateInput returns keys, whose reading starts the write. A wait before the keystore has ordered the call would let later calls overtake it.
func (w *write) gateInput(ctx context.Context, keys iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	return prependCheck(keys, func() error { return w.start(ctx) })
}

// checkOwnership returns an error if the write may no longer be acknowledged.
func (w *write) checkOwnership(ctx context.Context) error {
	if w.kind == writeUnconfirmed {
		return nil
	}
	return w.node.guard.Wait(ctx, ownership.ActionAcknowledge)
}
