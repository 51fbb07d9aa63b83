package report

import (
	"math"

	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/utilization"
)

// The results of Report.Classify.
const (
	classPass     = "pass"
	classOverload = "overload"
	classChance   = "chance"
	classSmall    = "small"
	classDefect   = "defect"
)

// Exceptions counts the violations of P2 that are no defect. None is in two counts.
type Exceptions struct {
	// Overload counts those within an interval plus a grace after the utilization exceeded utilization.Overloaded.
	Overload uint64 `json:"overload"`
	// Chance counts those that lacked one holder because of recent churn.
	Chance uint64 `json:"chance"`
	// SmallNetwork counts those that only newcomers lacked, in a network too small for the usual margin.
	SmallNetwork uint64 `json:"small_network"`
}

// Floor is the result of the floor check.
type Floor struct {
	Node history.Result `json:"node"`
	// PlainSweep is nil if none was run. The floor applies only if it has no violation.
	PlainSweep *history.Result `json:"plain_sweep"`
}

func (r *Report) countExceptions(s *scenario.Scenario, nodeIndex int) {
	overloadedAt := math.Inf(-1)
	for _, point := range r.Series {
		node := point.Nodes[nodeIndex]
		if node.Utilization.GetMax() > utilization.Overloaded {
			overloadedAt = point.Time
		}
		switch {
		case node.Suspended:
		case point.Time-overloadedAt <= (s.Interval + s.GetGrace()).Seconds():
			r.Exceptions.Overload += uint64(node.Coverage.NotFindable)
		default:
			r.Exceptions.Chance += uint64(node.Coverage.NotFindableByChance)
			r.Exceptions.SmallNetwork += uint64(node.Coverage.NotFindableInSmallNetwork)
		}
	}
}

// countExcused returns how many violations of P2 do not fail the run.
func (r *Report) countExcused(settings scenario.Oracle) uint64 {
	switch {
	case settings.AllowUnfindable:
		return r.Promises.P2.Violations
	case settings.AllowExceptions:
		return r.Exceptions.Overload + r.Exceptions.Chance + r.Exceptions.SmallNetwork
	}
	return 0
}

func (r *Report) checkFloor(nodeIndex int) (result history.Result) {
	for _, point := range r.Series {
		if node := point.Nodes[nodeIndex]; !node.FloorSuspended {
			result.Checks += uint64(node.Coverage.FloorChecks)
			result.AddViolations(uint64(node.Coverage.BelowFloor), "%d of %d keys reached too few of their closest peers in the interval plus grace before %s",
				node.Coverage.BelowFloor, node.Coverage.FloorChecks, formatTime(point.Time))
		}
	}
	return result
}

// AddPlainSweep attaches the floor check of a plain sweep. The run fails if only its nodes missed the floor.
func (r *Report) AddPlainSweep(result history.Result) {
	r.Floor.PlainSweep = &result
	if r.Floor.Node.Violations > 0 && result.Violations == 0 {
		r.addFailure("floor: %d violations, and none for a plain sweep", r.Floor.Node.Violations)
	}
}

// Classify returns "defect" for a run that failed, "overload", "chance" or "small" for one that passed by that exception, and otherwise "pass".
func (r *Report) Classify() string {
	switch {
	case !r.Passed:
		return classDefect
	case r.Exceptions.Overload > 0:
		return classOverload
	case r.Exceptions.Chance > 0:
		return classChance
	case r.Exceptions.SmallNetwork > 0:
		return classSmall
	}
	return classPass
}

func (r *Report) formatFloor() []string {
	rows := []string{namedResult{"node", r.Floor.Node}.formatRow()}
	if r.Floor.PlainSweep != nil {
		rows = append(rows, namedResult{"plain sweep", *r.Floor.PlainSweep}.formatRow())
	}
	return rows
}
