package scheduler

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

// floorMargin is how much faster than necessary a Pace is, so that it catches up.
const floorMargin = 1.25

// Pace measures how far a backlog is behind the even rate that completes it by its
// earliest deadline. It needs no estimate of the link or of any other limit.
type Pace struct {
	grace       time.Duration
	recordCount float64
	timeLeft    time.Duration
	lag         time.Duration
}

// advance adds elapsed time, after which recordCount records must be sent within timeLeft. isRunning is false if none needs to be sent yet.
func (p *Pace) advance(elapsed time.Duration, recordCount float64, timeLeft time.Duration, isRunning bool) {
	p.recordCount, p.timeLeft = recordCount, max(timeLeft, p.grace/8)
	if p.lag = min(p.lag+elapsed, p.grace/4); !isRunning {
		p.lag = 0
	}
}

// Credit reports that recordCount records have left the backlog, for any reason.
func (p *Pace) Credit(recordCount float64) {
	p.lag = max(0, p.lag-clock.Scale(p.timeLeft, min(1, recordCount/(1+floorMargin*p.recordCount))))
}

func (p *Pace) isBehind() bool { return p.lag > p.grace/8 }
