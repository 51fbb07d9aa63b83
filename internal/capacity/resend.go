package capacity

import "time"

// ResendMethod is how the records of saved keys are sent again.
type ResendMethod uint8

const (
	// ResendAsNew holds the keys like new ones. They are neither repaired nor renewed until their release.
	ResendAsNew ResendMethod = iota
	// ResendWithPriority also puts them into the priority lane, which repairs them meanwhile.
	ResendWithPriority
	// ResendByRenewal holds no key, and makes the records of all keys due.
	ResendByRenewal
)

// ChooseResendMethod returns the cheapest method that keeps keyCount saved keys out of repair for at most half a grace.
func (a *Admission) ChooseResendMethod(keyCount int, load Load, now time.Time) ResendMethod {
	if keyCount <= MaxSmallCallKeys {
		return ResendWithPriority
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	rate := load.computeSpareRate(load.KeyCount, load.SteadyTurnover)
	if load.SustainedRate > 0 {
		rate = min(rate, load.SustainedRate)
	}
	// A resend of keys that still wait starts their wait again. Resends therefore add up until the backlog ends, or it has had time for them.
	if a.resentRecords.drain((1-maxUtilization)*rate, now); load.NewRecords == 0 {
		a.resentRecords.level = 0
	}
	recordCount, maxRecords := load.countRecords(int64(keyCount)), rate*load.Grace.Seconds()/2
	switch {
	case max(a.resentRecords.level, load.NewRecords)+recordCount <= maxRecords:
		a.resentRecords.level += recordCount
		return ResendAsNew
	case recordCount <= maxRecords && 2*keyCount <= load.LaneRoom:
		// Half of the room remains for marked keys.
		return ResendWithPriority
	default:
		return ResendByRenewal
	}
}
