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
	// lastTurn holds the previous turn, except while the first waiter has taken it.
	lastTurn chan turn
	// getCost returns the time that unitCount units take at the current rate.
	getCost func(unitCount int) time.Duration
	// rateChanges holds one signal for the first waiter.
	rateChanges chan struct{}
	waiters     atomic.Int64
	// yield may be nil. It follows each wait for a timer, so the turns that catch up within pacerSlack do not call it.
	yield func()
}

type turn struct {
	start     time.Time
	unitCount int
}

func newPacer(getCost func(unitCount int) time.Duration, yield func()) *pacer {
	p := &pacer{lastTurn: make(chan turn, 1), getCost: getCost, rateChanges: make(chan struct{}, 1), yield: yield}
	p.lastTurn <- turn{}
	return p
}

// notifyRateChange makes the first waiter compute its turn again.
func (p *pacer) notifyRateChange() {
	select {
	case p.rateChanges <- struct{}{}:
	default:
	}
}

// waitForTurn waits for the caller's turn, and delays the following turn by the cost of unitCount.
func (p *pacer) waitForTurn(ctx context.Context, unitCount int) error {
	p.waiters.Add(1)
	defer p.waiters.Add(-1)
	var last turn
	select {
	case last = <-p.lastTurn:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { p.lastTurn <- last }()
	start, err := p.waitForEnd(ctx, last)
	if err != nil {
		return err
	}
	if earliest := time.Now().Add(-pacerSlack); start.Before(earliest) {
		start = earliest
	}
	last = turn{start, unitCount}
	return nil
}

// waitForEnd waits until last has ended at the current rate, and returns that time.
func (p *pacer) waitForEnd(ctx context.Context, last turn) (time.Time, error) {
	for {
		end := last.start.Add(p.getCost(last.unitCount))
		delay := time.Until(end)
		if delay <= 0 {
			return end, nil
		}
		select {
		case <-p.rateChanges:
		case <-ctx.Done():
			return end, ctx.Err()
		case <-time.After(delay):
			if p.yield != nil {
				p.yield()
			}
			return end, nil
		}
	}
}
