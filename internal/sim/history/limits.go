package history

import (
	"math"
	"sort"
)

// CheckLimits checks P4's connection cap, and the dial rate.
func (h *History) CheckLimits() (result Result) {
	for _, sample := range h.Samples {
		result.Checks++
		if sample.PeakConnections > h.MaxConnections {
			result.AddViolations(1, "%d connections were open before %s, above the cap of %d", sample.PeakConnections, h.FormatTime(sample.Time), h.MaxConnections)
		}
		if sample.PeakMemberSockets > h.MaxMemberConnections {
			result.AddViolations(1, "a member had %d connections before %s, above its cap of %d", sample.PeakMemberSockets, h.FormatTime(sample.Time), h.MaxMemberConnections)
		}
		if sample.PeakDialRate > math.Ceil(h.MaxDialRate) {
			result.AddViolations(1, "%.0f dials a second before %s, above the limit of %g", sample.PeakDialRate, h.FormatTime(sample.Time), h.MaxDialRate)
		}
	}
	return result
}

// CheckOverload checks P5: a healthy node answers a call only with an
// acknowledgement or a refusal, never refuses a remove, and shows in its stats
// that it is refusing keys.
func (h *History) CheckOverload() (result Result) {
	// Period i ends at sample i.
	refusedInPeriod, acceptedInPeriod := make([]bool, len(h.Samples)+1), make([]bool, len(h.Samples)+1)
	for _, call := range h.Calls {
		result.Checks++
		period := sort.Search(len(h.Samples), func(index int) bool { return !h.Samples[index].Time.Before(call.ReturnedAt) })
		switch {
		case call.Outcome == Failed:
			if !h.OverlapsFault(&call) {
				result.AddViolations(1, "a call failed at %s without a fault: %s", h.FormatTime(call.ReturnedAt), call.Error)
			}
		case call.Outcome == Refused && call.Operation == Remove:
			if !h.Failovers.Overlaps(call.InvokedAt, call.ReturnedAt) {
				result.AddViolations(1, "a remove was refused at %s", h.FormatTime(call.ReturnedAt))
			}
		case call.Outcome == Refused:
			refusedInPeriod[period] = true
		case call.Outcome == Acknowledged && call.Operation == Provide:
			acceptedInPeriod[period] = true
		}
	}
	for index, sample := range h.Samples {
		refusing := refusedInPeriod[index] && refusedInPeriod[index+1] && !acceptedInPeriod[index] && !acceptedInPeriod[index+1]
		if refusing && sample.ClaimsIdle {
			result.AddViolations(1, "stats showed no backlog and no binding limit at %s, while every provide was refused", h.FormatTime(sample.Time))
		}
	}
	return result
}
