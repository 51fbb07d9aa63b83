package swarm

import (
	"context"
	"slices"
	"time"
)

const (
	// churnStep is the simulated time between two updates.
	churnStep = 30 * time.Second
	// The real time between two updates is at least minChurnStep, and stepPerShard for each shard.
	minChurnStep = 10 * time.Millisecond
	stepPerShard = 2 * time.Millisecond
)

// SetChurn sets the share of peers that are permanently replaced per simulated hour, whatever their class.
func (s *Swarm) SetChurn(hourlyShare float64) {
	defer s.FreezeMembership()()
	s.churn, s.isChurnUniform = hourlyShare, true
}

// RunChurn replaces peers, and takes those with an Uptime offline and back, until
// ctx ends; it then returns nil. A late step is never skipped. All overdue steps
// share one update, so that a slow shard delays churn without lowering its rate.
func (s *Swarm) RunChurn(ctx context.Context) error {
	step := max(s.config.Compress(churnStep), minChurnStep, time.Duration(len(s.shards))*stepPerShard)
	for dueAt := time.Now().Add(step); SleepFor(ctx, time.Until(dueAt)) == nil; dueAt = dueAt.Add(step) {
		firstDueAt, overdue := dueAt, time.Since(dueAt).Truncate(step)
		dueAt = dueAt.Add(overdue)
		// A cancelled update would leave the shards with different memberships.
		if err := s.applyChurn(context.WithoutCancel(ctx), dueAt, overdue+step); err != nil {
			return err
		}
		s.churnLag.Store(max(s.churnLag.Load(), int64(time.Since(firstDueAt))))
	}
	return nil
}

func (s *Swarm) applyChurn(ctx context.Context, now time.Time, step time.Duration) error {
	defer s.FreezeMembership()()
	expectedCount := s.churn * float64(len(s.removable)+len(s.bootstrap)) * step.Hours() * s.config.Compression
	maxWeight := 1.0
	for _, class := range s.config.Population.Classes {
		if !s.isChurnUniform {
			maxWeight = max(maxWeight, class.ChurnWeight)
		}
	}
	changed := s.markDepartures(s.drawPoisson(expectedCount), maxWeight)
	replacements := make([]PeerSpec, len(changed))
	for index, m := range changed {
		replacements[index] = m.spec
		replacements[index].RTT = s.drawRTT(m.spec.Class)
	}
	changed = append(changed, s.markLostMembers()...)
	s.intermittent = slices.DeleteFunc(s.intermittent, (*member).isExempt)
	for _, m := range s.intermittent {
		// A restart without downtime ends in its step.
		for m.toggleAt.Before(now) || m.offline && m.spec.Class.Downtime == 0 {
			s.toggleOffline(m)
			changed = append(changed, m)
		}
	}
	if len(changed) == 0 {
		return nil
	}
	return s.commitChanges(ctx, replacements, changed)
}

func (s *Swarm) toggleOffline(m *member) {
	mean := m.spec.Class.Uptime
	if m.offline = !m.offline; m.offline {
		mean, m.lostRecords, m.lostAddrs = m.spec.Class.Downtime, m.spec.Class.LosesRecords, m.spec.Class.LosesAddrs
	}
	m.toggleAt = m.toggleAt.Add(max(s.drawPeriod(mean), time.Microsecond))
}

func (s *Swarm) drawPoisson(mean float64) (count int) {
	for elapsed := s.random.ExpFloat64(); elapsed < mean; elapsed += s.random.ExpFloat64() {
		count++
	}
	return count
}

// SleepFor returns after delay, or with the cause once ctx ends.
func SleepFor(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(delay):
		}
	}
	return context.Cause(ctx)
}
