package priority

import (
	"runtime"
	"time"
)

const (
	// minTurnsPerPoll is per processor. With fewer turns, processors go idle between polls.
	minTurnsPerPoll = 2
	// maxPollDelay is the wait for a poll above which the run queues count as congested.
	maxPollDelay = 2 * time.Millisecond
	// pauseStep is a sleep, during which a processor steals goroutines from the others and helps the garbage collector.
	pauseStep = time.Millisecond
	// maxCredit bounds one pause.
	maxCredit = 250 * time.Millisecond
)

// dispatcher gives turns to one class.
type dispatcher struct {
	turns          chan<- struct{}
	closed         <-chan struct{}
	waitForPoll    func() error
	needsPause     func(isPollSlow bool) bool
	maxTurnSpacing time.Duration
}

// run sends a few turns after each poll. While the processors are congested it pauses, for
// as long as the class is ahead of maxTurnSpacing. It closes d.turns when d.closed is closed or a poll fails.
func (d dispatcher) run() {
	defer close(d.turns)
	processorCount := runtime.GOMAXPROCS(0)
	turnCredit := d.maxTurnSpacing / time.Duration(processorCount)
	// credit is how long the class can still wait without falling behind maxTurnSpacing.
	var credit time.Duration
	for {
		select {
		case d.turns <- struct{}{}:
		case <-d.closed:
			return
		}
		deadline := time.Now().Add(min(max(credit+turnCredit, 0), maxCredit))
		if d.waitForCapacity(deadline) != nil {
			return
		}
		credit = time.Until(deadline)
		// The next iteration sends the last turn.
		for count := 1; (count < processorCount*minTurnsPerPoll || credit < -turnCredit) && d.trySendTurn(); count++ {
			credit += turnCredit
		}
	}
}

// waitForCapacity returns after a poll at which the calls need no pause, or else after the first poll past deadline.
func (d dispatcher) waitForCapacity(deadline time.Time) error {
	for {
		start := time.Now()
		err := d.waitForPoll()
		isCongested := d.needsPause(time.Since(start) > maxPollDelay)
		if err != nil || !isCongested || time.Until(deadline) < pauseStep {
			return err
		}
		time.Sleep(pauseStep)
	}
}

// trySendTurn reports whether a goroutine was waiting for a turn.
func (d dispatcher) trySendTurn() bool {
	select {
	case d.turns <- struct{}{}:
		return true
	default:
		return false
	}
}
