package planner

import (
	"math"
	"slices"
)

// The estimate rests on at least minIntakeSamples newcomers, and on at most the latest maxIntakeSamples.
const (
	minIntakeSamples = 8
	maxIntakeSamples = 64
)

// intakeMeter measures how many saved keys newcomers can take their assignments of in time.
// A newcomer displaces a holder at once, so keys lack a holder for as long as that takes.
type intakeMeter struct {
	samples []intakeSample
	// capacity is the median of the samples, or 0 if they set no limit.
	capacity int64
}

type intakeSample struct {
	measuredAt instant
	keyCount   float64
}

func (m *intakeMeter) add(sample intakeSample) {
	m.setSamples(append(m.samples[max(0, len(m.samples)+1-maxIntakeSamples):], sample))
}

// expire drops the samples that were measured before cutoff.
func (m *intakeMeter) expire(cutoff instant) {
	for len(m.samples) > 0 && m.samples[0].measuredAt < cutoff {
		m.setSamples(m.samples[1:])
	}
}

func (m *intakeMeter) setSamples(samples []intakeSample) {
	m.samples, m.capacity = samples, 0
	var limits []float64
	for _, sample := range samples {
		if !math.IsInf(sample.keyCount, 1) {
			limits = append(limits, sample.keyCount)
		}
	}
	if median := len(samples) / 2; len(samples) >= minIntakeSamples && median < len(limits) {
		slices.Sort(limits)
		m.capacity = max(1, int64(limits[median]))
	}
}

// recordIntake takes a sample if task has sent a newcomer its first records.
func (p *Planner) recordIntake(task *Task, progress Progress) {
	if task.state.lastTransfer != 0 || !task.transfer.getClasses()[classRepair] || progress.RecordCount == 0 {
		return
	}
	// After a mass join, repairs queue or start together. They share the node's throughput, and must not outvote the others.
	samples := p.intake.samples
	if p.ready[classRepair].Len() > 0 || len(samples) > 0 && task.phaseStart < samples[len(samples)-1].measuredAt+p.periods.delivery {
		return
	}
	sample := intakeSample{task.phaseStart, math.Inf(1)}
	if elapsed := p.now - task.phaseStart; elapsed >= task.transfer.ReportPeriod {
		recordCount := float64(progress.RecordCount) * float64(p.periods.maxIntake) / float64(elapsed)
		sample.keyCount = recordCount * max(1, float64(len(p.table.live))/HolderCount)
	}
	p.intake.add(sample)
}

// getIntakeCapacity returns Load.IntakeCapacity. It allows for twice the given churn, up to ReferenceChurn.
func (p *Planner) getIntakeCapacity(churn float64) int64 {
	const maxFactor = 1000
	return int64(float64(p.intake.capacity) * min(max(1, ReferenceChurn/(2*churn)), maxFactor))
}
