package planner

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// The estimate rests on at least minIntakeSamples newcomers, and on at most the latest maxIntakeSamples.
	minIntakeSamples  = 8
	maxIntakeSamples  = 128
	unlimitedKeyCount = 1e15
	// minIntakeSampleTime is in real time, and long against the scheduling delays of a busy machine.
	minIntakeSampleTime = time.Second
	// maxIntakeRatio bounds one newcomer's time, as a multiple of periods.maxIntake. A few
	// very slow peers then set no limit: they are sent the keys that depend on them first.
	maxIntakeRatio = 8
	// maxIntakeGrowth is the growth of the key count beyond which a brief transfer is no evidence of speed.
	maxIntakeGrowth = 100
)

// intakeMeter measures for how many saved keys newcomers take their assignments within periods.maxIntake on average.
// A newcomer displaces a holder at once, so keys lack a holder for as long as that takes.
type intakeMeter struct {
	samples []intakeSample
	// nextSampleAt spaces the samples, so that a mass join does not outvote the other newcomers.
	nextSampleAt instant
	// capacity is the highest key count that the samples allow, or 0 if they set no limit.
	capacity int64
	// reached is set while the saved keys are near or above capacity.
	reached bool
	// sustained is set once there have been minIntakeSamples samples, which shows that peers keep joining.
	sustained bool
}

type intakeSample struct {
	MeasuredAt instant `json:"measured_at"`
	// KeyCount is unlimitedKeyCount if the transfer was too brief to show a rate.
	KeyCount     float64 `json:"key_count"`
	ReleasedKeys int64   `json:"released_keys,omitempty"`
}

func (m *intakeMeter) add(sample intakeSample) {
	m.setSamples(append(m.samples[max(0, len(m.samples)+1-maxIntakeSamples):], sample))
}

// expire drops the samples that were measured before cutoff. While they set no limit, it also drops those of far fewer than releasedKeys.
func (m *intakeMeter) expire(cutoff instant, releasedKeys int64) {
	isExpired := func(sample intakeSample) bool {
		return sample.MeasuredAt < cutoff || m.capacity == 0 && releasedKeys > maxIntakeGrowth*sample.ReleasedKeys
	}
	if len(m.samples) > 0 && isExpired(m.samples[0]) {
		m.setSamples(slices.DeleteFunc(m.samples, isExpired))
	}
}

func (m *intakeMeter) setSamples(samples []intakeSample) {
	m.samples, m.capacity = samples, 0
	if len(samples) < minIntakeSamples {
		return
	}
	m.sustained = true
	// The limit needs more evidence to apply than to stay, because keys that noise admits cannot be refused later.
	errorCount := 3.0
	if m.reached {
		errorCount = 1
	}
	slowest := slices.MinFunc(samples, func(a, b intakeSample) int { return cmp.Compare(a.KeyCount, b.KeyCount) })
	const step = 1.01
	for keyCount := max(1, slowest.KeyCount); keyCount < unlimitedKeyCount/1000 && m.capacity == 0; keyCount *= step {
		if m.estimateRatio(step*keyCount, errorCount) > 1 {
			m.capacity = int64(keyCount)
		}
	}
}

// estimateRatio returns the mean time that the samples would need at keyCount saved
// keys, as a multiple of periods.maxIntake, less errorCount standard errors.
func (m *intakeMeter) estimateRatio(keyCount, errorCount float64) float64 {
	var mean, meanSquare float64
	sampleCount := float64(len(m.samples))
	for _, sample := range m.samples {
		ratio := min(keyCount/sample.KeyCount, maxIntakeRatio)
		mean, meanSquare = mean+ratio/sampleCount, meanSquare+ratio*ratio/sampleCount
	}
	return mean - errorCount*math.Sqrt(max(0, meanSquare-mean*mean)/sampleCount)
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
	sample := intakeSample{p.now, unlimitedKeyCount, p.backlog.released.getTotal()}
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
