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

// laneResendShare is the share of the rate that resends may take through the lane, which sends by position:
// if they arrive faster than it delivers them, it never reaches the last keys.
const laneResendShare = 0.5

// ChooseResendMethod returns the cheapest method that keeps keyCount saved keys out of repair for at most half a grace.
func (a *Admission) ChooseResendMethod(keyCount int, load Load, now time.Time) ResendMethod {
	rate := load.computeSpareRate(load.KeyCount, load.SteadyTurnover)
	if load.Link.Net > 0 {
		rate = min(rate, load.Link.Net)
	}
	// A resend of keys that still wait starts their wait again. Resends therefore add up until the backlog ends, or it has had time for them.
	a.resentRecords.drain((1-maxUtilization)*rate, now)
	a.laneResentRecords.drain(laneResendShare*rate, now)
	if load.NewRecords == 0 {
		a.resentRecords.level, a.laneResentRecords.level = 0, 0
	}
	recordCount, maxRecords := load.countRecords(int64(keyCount)), rate*load.Grace.Seconds()/2
	isSmall := keyCount <= MaxSmallCallKeys
	switch {
	case !isSmall && max(a.resentRecords.level, load.NewRecords)+recordCount <= maxRecords:
		a.resentRecords.level += recordCount
		return ResendAsNew
	case isSmall || recordCount <= maxRecords && 2*keyCount <= load.FreePriorityQueueSlots:
		// Half of the room remains for marked keys. Every call counts, so that the lane can drain while the calls continue.
		hasRoom := a.laneResentRecords.level <= maxRecords
		if a.laneResentRecords.level = min(a.laneResentRecords.level+recordCount, 2*maxRecords); hasRoom {
			return ResendWithPriority
		}
	}
	return ResendByRenewal
}
