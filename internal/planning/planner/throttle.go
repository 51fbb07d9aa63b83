package planner

import "github.com/keysweep/keysweep/internal/planning/clock"

// SetThrottled reports, between Admit and Answer, that a query of task begins or ends
// a wait for the bandwidth limit. The answer timeout starts again after that wait.
func (p *Planner) SetThrottled(task *Task, isThrottled bool) {
	if isThrottled {
		p.dispatch.throttledCount++
		p.scheduler.setTimer(task.state, clock.Never)
		return
	}
	p.dispatch.throttledCount--
	task.throttledUntil = p.env.clock.Now()
	p.env.monitor.RecordAdmission()
	p.scheduler.setTimer(task.state, p.env.clock.Now().Add(p.getAnswerTimeout(task.state)))
}
