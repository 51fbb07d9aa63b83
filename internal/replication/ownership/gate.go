package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// State is what limits a node. Several can apply at once, and the node may then do only what all of them allow. The owner has none.
type State int

// The states, most restrictive first.
const (
	// StateFenced is a node that has lost the lease of its bucket. It is final.
	StateFenced State = iota
	// StateStale is a node whose disk is not the current one of its identity.
	StateStale
	// StateUnverified is a node without a bucket before the first conclusive read of its witness.
	StateUnverified
	// StateRechecking lasts for one lookup of the witness, whatever its result, after a pause of the process or the claim of a lease.
	StateRechecking
	// StateProvisional is a node with a bucket before the first conclusive read. The bucket has every call, unless it was restored or bypassed.
	StateProvisional
	// StateOverlapping is a node that has taken over a machine which may still run, and whose renewals would delete new records.
	StateOverlapping
	// StateDelayed is a node whose program has not let it announce yet.
	StateDelayed
	stateCount
)

// Action is what a node asks its Gate about.
type Action int

// The actions.
const (
	// ActionAnswer lists keys, or starts a write that a stale node needs in order to catch up.
	ActionAnswer Action = iota
	// ActionConfirm tells that a key is saved or findable, serves its block, or starts a write that saves it.
	ActionConfirm
	// ActionAcknowledge reports the success of such a write after its commit. The bucket's log has then fenced that commit.
	ActionAcknowledge
	// ActionSend opens a session, or writes to one.
	ActionSend
	actionCount
)

type verdict int

const (
	allow verdict = iota
	// wait makes Gate.Wait block, and refuse makes it fail at once. Gate.Check fails for both.
	wait
	refuse
)

// verdicts is the whole policy of the Gate.
var verdicts = [stateCount][actionCount]verdict{
	// The columns are ActionAnswer, ActionConfirm, ActionAcknowledge and ActionSend.
	StateFenced:      {refuse, refuse, allow, wait},
	StateStale:       {allow, refuse, refuse, wait},
	StateUnverified:  {allow, wait, wait, wait},
	StateRechecking:  {allow, wait, wait, wait},
	StateProvisional: {allow, allow, allow, wait},
	StateOverlapping: {allow, allow, allow, wait},
	StateDelayed:     {allow, allow, allow, wait},
}

var (
	errReadPending = newUnverifiedError(errors.New("a read is in progress"))
	errOverlapping = errors.New("the previous owner may not have stopped yet")
	errDelayed     = errors.New("the node may not announce yet")
)

func newUnverifiedError(readErr error) error {
	return fmt.Errorf(`%w, because it has not read its witness: %w; check its network and --bootstrap, or, if no other disk has run under this identity, run "keysweep resume --take-over"`, ErrUnverified, readErr)
}

// Gate answers whether a node may answer, confirm or send now. Its Guard moves it between the states. It is safe for concurrent use.
type Gate struct {
	// checkLease and mayAnnounce are Lease.Check and Config.MayAnnounce. They may be nil.
	checkLease  func() error
	mayAnnounce <-chan struct{}
	// pauseThreshold is the time between two ticks that counts as a pause of the process. 0 disables the detection.
	pauseThreshold time.Duration

	mutex sync.Mutex
	// causes has the error of each state that was entered and not left.
	causes [stateCount]error
	// resumedAt is the start of StateRechecking.
	tickedAt, resumedAt time.Time
	// changed is closed at the next update. It is nil while nothing waits.
	changed chan struct{}
}

// IsInState reports whether state applies.
func (g *Gate) IsInState(state State) bool { return g.listCauses()[state] != nil }

// GetStaleness returns nil unless StateStale applies.
func (g *Gate) GetStaleness() *Staleness {
	staleness, _ := errors.AsType[*Staleness](g.listCauses()[StateStale])
	return staleness
}

// Check returns nil if the node may take action now. Otherwise the error is the cause of the most
// restrictive state that forbids it, which wraps ErrStale, ErrUnverified or the error of Lease.Check if it reaches a call.
func (g *Gate) Check(action Action) error {
	_, cause := g.judge(action)
	return cause
}

// Wait is Check that first waits for as long as the verdict is wait. A send waits until ctx ends. Any other
// action waits for at most callTimeout, or until the end of a first lookup that takes at most lookupTimeout.
func (g *Gate) Wait(ctx context.Context, action Action) error {
	if result, cause := g.judge(action); result != wait {
		return cause
	} else if action == ActionSend {
		return g.waitUntilDecided(ctx, action)
	}
	lookupCtx, cancelLookup := context.WithTimeout(ctx, lookupTimeout)
	defer cancelLookup()
	callCtx, cancelCall := context.WithTimeout(ctx, callTimeout)
	defer cancelCall()
	_ = g.waitWhile(lookupCtx, action, func(cause error) bool { return errors.Is(cause, errReadPending) })
	_ = g.waitUntilDecided(callCtx, action)
	result, cause := g.judge(action)
	if result == wait {
		return cmp.Or(ctx.Err(), cause)
	}
	return cause
}

// waitUntilDecided waits until action is allowed or refused, and returns only the error of ctx.
func (g *Gate) waitUntilDecided(ctx context.Context, action Action) error {
	return g.waitWhile(ctx, action, func(error) bool { return true })
}

// waitWhile waits while the verdict for action is wait and isPending holds for its cause.
func (g *Gate) waitWhile(ctx context.Context, action Action, isPending func(cause error) bool) error {
	for mayAnnounce := g.mayAnnounce; ; {
		g.mutex.Lock()
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed := g.changed
		g.mutex.Unlock()
		if result, cause := g.judge(action); result != wait || !isPending(cause) {
			return nil
		}
		select {
		case <-changed:
		case <-mayAnnounce:
			mayAnnounce = nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// judge returns the verdict and the cause of the most restrictive state that does not allow action.
func (g *Gate) judge(action Action) (verdict, error) {
	for state, cause := range g.listCauses() {
		if result := verdicts[state][action]; cause != nil && result != allow {
			return result, cause
		}
	}
	return allow, nil
}

// listCauses returns the cause of each state that applies, and nil for the others.
func (g *Gate) listCauses() [stateCount]error {
	g.mutex.Lock()
	causes := g.causes
	// After a pause, a call may run before the tick that notices it.
	if g.pauseThreshold > 0 && time.Since(g.tickedAt) > g.pauseThreshold {
		causes[StateRechecking] = errReadPending
	}
	g.mutex.Unlock()
	if g.checkLease != nil {
		causes[StateFenced] = g.checkLease()
	}
	if g.mayAnnounce != nil {
		select {
		case <-g.mayAnnounce:
		default:
			causes[StateDelayed] = errDelayed
		}
	}
	return causes
}

func (g *Gate) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if change(); g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

// enter makes state apply, or replaces its cause.
func (g *Gate) enter(state State, cause error) { g.update(func() { g.causes[state] = cause }) }

// leave ends states at once, so that no call sees only some of them end.
func (g *Gate) leave(states ...State) {
	g.update(func() {
		for _, state := range states {
			g.causes[state] = nil
		}
	})
}

// setReadError tells why StateUnverified continues, if it applies.
func (g *Gate) setReadError(readErr error) {
	g.update(func() {
		if g.causes[StateUnverified] != nil {
			g.causes[StateUnverified] = newUnverifiedError(readErr)
		}
	})
}

// startRecheck requires the mutex, or a Gate that is not in use yet.
func (g *Gate) startRecheck() { g.causes[StateRechecking], g.resumedAt = errReadPending, time.Now() }

// endRecheck leaves StateRechecking, unless it began after readStartedAt.
func (g *Gate) endRecheck(readStartedAt time.Time) {
	g.update(func() {
		if !readStartedAt.Before(g.resumedAt) {
			g.causes[StateRechecking] = nil
		}
	})
}

// recordTick enters StateRechecking if the process was paused since the previous tick, and reports whether it was.
func (g *Gate) recordTick() (wasPaused bool) {
	g.update(func() {
		if wasPaused = time.Since(g.tickedAt) > g.pauseThreshold; wasPaused {
			g.startRecheck()
		}
		g.tickedAt = time.Now()
	})
	return wasPaused
}
