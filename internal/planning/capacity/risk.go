package capacity

import "math"

const (
	// displacementFactor allows for the holders that unseen newcomers displace. A newcomer is
	// seen sooner than a departure, because the reply of any neighbour can name it.
	displacementFactor = 1.3
	// maxScatteredLossRate is the share of lost records that a few faulty peers explain, and that the replicas absorb.
	maxScatteredLossRate = 0.05
)

// EstimateFindableChance returns the chance that at most marginCount of holderCount holders
// are gone, if unseenChurn is the share of peers that left since the holders were last visited.
func EstimateFindableChance(holderCount, marginCount int, unseenChurn float64) (chance float64) {
	survival := math.Exp(-displacementFactor * min(unseenChurn, 4))
	term := math.Pow(survival, float64(holderCount))
	for goneCount := range marginCount + 1 {
		chance += term
		term *= float64(holderCount-goneCount) / float64(goneCount+1) * (1 - survival) / survival
	}
	return chance
}

// EstimateExpiredShare returns a bound of the share of keys that are lost if auditFailureRate of the audits find no record.
// An audit that fails causes a resend, after which the next ones pass, so the rate understates the loss.
func EstimateExpiredShare(auditFailureRate float64) float64 {
	const understatement = 5
	return min(1, understatement*max(0, auditFailureRate-maxScatteredLossRate))
}
