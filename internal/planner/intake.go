package planner

import (
	"math"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

const (
	// The estimate rests on at least minIntakeSamples newcomers, and on at most the latest maxIntakeSamples.
	minIntakeSamples  = 8
	maxIntakeSamples  = 64
	unlimitedKeyCount = 1e15
	// minIntakeSampleTime is in real time, and long against the scheduling delays of a busy machine.
	minIntakeSampleTime = time.Second
	// toleratedSlowShare is the share of a key's closest peers that may lack it.
	toleratedSlowShare = 1 - float64(keyspace.FindableCount)/keyspace.ReplicaCount
)

// intakeMeter measures for how many saved keys newcomers take their assignments within periods.maxIntake.
// A newcomer displaces a holder at once, so keys lack a holder for as long as that takes.
type intakeMeter struct {
	samples []intakeSample
	// nextSampleAt spaces the samples, so that a mass join does not outvote the other newcomers.
	nextSampleAt instant
	// capacity is the key count that is too high for significantly more than toleratedSlowShare of the samples, or 0.
	capacity int64
	// reached is set while the saved keys are near or above capacity.
	reached bool
	// sustained is set once there have been minIntakeSamples samples, which shows that peers keep joining.
	sustained bool
}

type intakeSample struct {
	MeasuredAt instant `json:"measured_at"`
	// KeyCount is unlimitedKeyCount if the transfer was too brief to show a rate.
	KeyCount float64 `json:"key_count"`
}

func (m *intakeMeter) add(sample intakeSample) {
	m.setSamples(append(m.samples[max(0, len(m.samples)+1-maxIntakeSamples):], sample))
}

// expire drops the samples that were measured before cutoff.
func (m *intakeMeter) expire(cutoff instant) {
	for len(m.samples) > 0 && m.samples[0].MeasuredAt < cutoff {
		m.setSamples(m.samples[1:])
	}
}

func (m *intakeMeter) setSamples(samples []intakeSample) {
	m.samples, m.capacity = samples, 0
	if len(samples) < minIntakeSamples {
		return
	}
	m.sustained = true
	limits := make([]float64, len(samples))
	for index, sample := range samples {
		limits[index] = sample.KeyCount
	}
	slices.Sort(limits)
	toleratedCount := toleratedSlowShare * float64(len(samples))
	margin := math.Sqrt(toleratedCount * (1 - toleratedSlowShare))
	if !m.reached {
		// The limit needs more evidence to apply than to stay, because keys that noise admits cannot be refused later.
		margin *= 3
	}
	if limit := limits[int(toleratedCount+margin)]; limit < unlimitedKeyCount {
		m.capacity = max(1, int64(limit))
	}
}

// startIntakeSample selects task for a sample if it is about to send a newcomer its first records.
func (p *Planner) startIntakeSample(task *Task) {
	// Repairs that queue share the node's throughput, and say nothing about one newcomer.
	if len(task.state.ledger) == 0 && task.class == classRepair && p.ready[classRepair].Len() == 0 && p.now >= p.intake.nextSampleAt {
		task.sampled, p.intake.nextSampleAt = true, p.now+p.periods.delivery
	}
}

// finishIntakeSample takes the sample of task, if it has one, from its first progress.
func (p *Planner) finishIntakeSample(task *Task, progress Progress) {
	if !task.sampled || progress.RecordCount == 0 {
		return
	}
	task.sampled = false
	sample := intakeSample{p.now, unlimitedKeyCount}
	if elapsed := p.now - task.phaseStart; elapsed > max(minIntakeSampleTime, 2*lateFactor*max(task.queryTime, p.averages.latency)) {
		recordCount := float64(progress.RecordCount) * float64(p.periods.maxIntake) / float64(elapsed)
		sample.KeyCount = recordCount * max(1, float64(len(p.table.live))/HolderCount)
	}
	p.intake.reached = p.intake.capacity > 0 && 10*p.keys.getTotal() >= 9*p.intake.capacity
	p.intake.add(sample)
}

// getIntakeCapacity returns Load.IntakeCapacity. It allows for twice the given churn, up to ReferenceChurn.
func (p *Planner) getIntakeCapacity(churn float64) int64 {
	const maxFactor = 1000
	return int64(float64(p.intake.capacity) * min(max(1, ReferenceChurn/(2*churn)), maxFactor))
}
