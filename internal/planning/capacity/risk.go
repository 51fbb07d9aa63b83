package capacity

import "math"

// maxScatteredLossRate is the share of lost records that a few faulty peers explain, and that the replicas absorb.
const maxScatteredLossRate = 0.05

// UnseenChurn is the expected number of changes that the node has not seen yet, summed over some holders.
type UnseenChurn struct {
	// Departures counts holders that have left, Arrivals peers that have displaced one, and Losses holders that have lost their records.
	Departures, Arrivals, Losses float64
}

// Add returns the sum of u and other.
func (u UnseenChurn) Add(other UnseenChurn) UnseenChurn {
	return UnseenChurn{u.Departures + other.Departures, u.Arrivals + other.Arrivals, u.Losses + other.Losses}
}

// EstimateFindableChance returns the chance that unseen costs a key at most marginCount of its holderCount holders.
// An arrival takes the rank that a departure has freed, so only the larger of the two counts. Each of the
// extraCount holders beyond the closest peers makes up for one departure.
func EstimateFindableChance(holderCount, marginCount, extraCount int, unseen UnseenChurn) (chance float64) {
	getChanceUpTo := func(maxCount, peerCount int, changeCount float64) (chance float64) {
		survival := math.Exp(-min(changeCount/float64(holderCount), 5))
		term := math.Pow(survival, float64(peerCount))
		for count := range maxCount + 1 {
			chance += term
			term *= float64(peerCount-count) / float64(count+1) * (1 - survival) / survival
		}
		return chance
	}
	for lostCount := range marginCount + 1 {
		lossChance := getChanceUpTo(lostCount, holderCount, unseen.Losses) - getChanceUpTo(lostCount-1, holderCount, unseen.Losses)
		chance += lossChance * getChanceUpTo(marginCount-lostCount+extraCount, holderCount-lostCount+extraCount, unseen.Departures) *
			getChanceUpTo(marginCount-lostCount, holderCount-lostCount, unseen.Arrivals)
	}
	return chance
}

// EstimateExpiredShare returns a bound of the share of keys that are lost if auditFailureRate of the audits find no record.
// An audit that fails causes a resend, after which the next ones pass, so the rate understates the loss.
func EstimateExpiredShare(auditFailureRate float64) float64 {
	const understatement = 5
	return min(1, understatement*max(0, auditFailureRate-maxScatteredLossRate))
}
