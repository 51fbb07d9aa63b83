package peertable

import (
	"time"

	"github.com/keysweep/keysweep/internal/planning/clock"
)

// maxControlSilence is the time without any message up to which running transfers show that the link works. A dial takes longer to time out.
const maxControlSilence = 5 * time.Second

// seriesControls is the state of the controls of one failureSeries.
type seriesControls struct {
	// isRequired is set once a report depends on the series.
	isRequired bool
	// isDue is set if a sample has started since the last control.
	isDue bool
	// startDeadline is the time after which a control says nothing about the last failure of a sample.
	startDeadline        clock.Instant
	runningCount         int
	hasPassed, hasFailed bool
}

// requestControl handles the start of a visit to p.
func (t *Table) requestControl(p *Peer) {
	if !p.IsBeingVerified() {
		return
	}
	if !p.series.controls.isDue {
		t.verifier.uncontrolledSeries = append(t.verifier.uncontrolledSeries, p.series)
	}
	p.series.controls.isDue, p.series.controls.startDeadline = true, clock.Never
}

// TakeReferenceProbe returns a live peer that the caller must visit at once, or nil. The caller reports its answer with RecordQueryTime.
// If every live peer has a visit already, the messages of those visits are the control.
func (t *Table) TakeReferenceProbe() *Peer {
	for v := &t.verifier; len(v.uncontrolledSeries) > 0; {
		series, control := v.uncontrolledSeries[0], t.findLastAnsweredPeer()
		if control == nil && series.controls.startDeadline == clock.Never {
			break
		}
		v.uncontrolledSeries, series.controls.isDue = v.uncontrolledSeries[1:], false
		switch series.controls.runningCount++; {
		case t.clock.Now() > series.controls.startDeadline:
			t.finishControl(series, false)
		case control == nil:
			v.listeningSeries = append(v.listeningSeries, series)
		default:
			control.controlledSeries = series
			return control
		}
	}
	return nil
}

// RecordQueryTime reports that p has answered after queryTime, without the waits for the node's own limits.
func (t *Table) RecordQueryTime(p *Peer, queryTime time.Duration) {
	promptTime := max(t.GetMinAnswerTimeout(), LateFactor*t.meanLatency, 2*p.latency, 2*min(p.queryTime, maxControlSilence))
	p.queryTime = queryTime
	if series := p.controlledSeries; series != nil {
		p.controlledSeries = nil
		t.finishControl(series, queryTime <= promptTime)
	}
}

// failControl handles the end of a visit to p. If that is a control, it has had no answer.
func (t *Table) failControl(p *Peer) {
	if series := p.controlledSeries; series != nil {
		p.controlledSeries = nil
		t.recordUnstableLink()
		t.finishControl(series, false)
	}
}

// recordControlTraffic ends the controls that wait for any message.
func (t *Table) recordControlTraffic(hasReceived bool) {
	v := &t.verifier
	if hasReceived {
		v.lastReceivedAt = t.clock.Now()
	}
	if isSilent := t.clock.Since(v.lastReceivedAt) > maxControlSilence; hasReceived || isSilent {
		for _, series := range v.listeningSeries {
			t.finishControl(series, hasReceived)
		}
		v.listeningSeries = nil
	}
}

func (t *Table) finishControl(series *failureSeries, hasPassed bool) {
	controls := &series.controls
	controls.runningCount--
	controls.hasPassed, controls.hasFailed = controls.hasPassed || hasPassed, controls.hasFailed || !hasPassed
	t.concludeSeries(series)
}
