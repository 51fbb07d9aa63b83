package connpool

import (
	"context"
	"sync/atomic"
	"time"
)

// pacerSlack is how much unused time a pacer carries over, so that late timers do not lower its rate.
const pacerSlack = 20 * time.Millisecond

// pacer spaces events in time. Only the first waiter has a timer, and the next
// turn is computed when it fires. Unlike the reservations of rate.Limiter, the
// waiters are therefore not all released together after the process was paused.
type pacer struct {
	// nextTurn holds the time of the next turn, except while the first waiter has taken it.
	nextTurn chan time.Time
	waiters  atomic.Int64
	// yield may be nil. It follows each wait for a timer, so the turns that catch up within pacerSlack do not call it.
	yield func()
}

func newPacer(yield func()) *pacer {
	p := &pacer{nextTurn: make(chan time.Time, 1), yield: yield}
	p.nextTurn <- time.Time{}
	return p
}

// waitForTurn waits for the caller's turn, and delays the following turn by cost.
func (p *pacer) waitForTurn(ctx context.Context, cost time.Duration) error {
	p.waiters.Add(1)
	defer p.waiters.Add(-1)
	var turn time.Time
	select {
	case turn = <-p.nextTurn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { p.nextTurn <- turn }()
	if delay := time.Until(turn); delay > 0 {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
		if p.yield != nil {
			p.yield()
		}
	}
	if earliest := time.Now().Add(-pacerSlack); turn.Before(earliest) {
		turn = earliest
	}
	turn = turn.Add(cost)
	return nil
}
