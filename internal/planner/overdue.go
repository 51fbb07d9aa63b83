package planner

import "time"

const (
	// criticalRisk is the risk at which two more joins can make keys unfindable.
	criticalRisk = maxRisk - 2
	// maxOverdueShare is the average share of overdue peers from which repair is overloaded.
	maxOverdueShare = 0.001
)

// overdueMeter averages the share of live peers that are overdue: slow, and still
// lacking keys at criticalRisk after a quarter of the grace, although those are sent first.
type overdueMeter struct {
	share     float64
	updatedAt instant
}

// measureOverdueRepairs updates the meter once in each periods.delivery.
func (p *Planner) measureOverdueRepairs() {
	m := &p.overdue
	if p.now-m.updatedAt < p.periods.delivery {
		return
	}
	m.updatedAt = p.now
	overdueCount := 0
	for _, state := range p.table.sorted {
		// Fewer keys would not help a peer that takes no records at all.
		progressing := state.stalledCount == 0 && (state.task == nil || state.task.recordCount > 0) && !p.outage.active
		if since := state.lackingSince[classRepair]; state.slow && progressing && state.risk >= criticalRisk && since != 0 && p.now-since > p.config.Grace/4 {
			overdueCount++
		}
	}
	// The bound keeps a brief mass event from raising the average for long.
	share := min(float64(overdueCount)/float64(1+len(p.table.live)), 10*maxOverdueShare)
	timeConstant := max(p.config.Interval/6, 2*time.Minute)
	m.share += (share - m.share) * float64(p.periods.delivery) / float64(timeConstant)
}
