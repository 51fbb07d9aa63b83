package peertable

import (
	"math"
	"math/bits"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// surveyStepPeers is the most peers that one step of a survey reviews.
const surveyStepPeers = 2048

// survey is a pass over all peers, in steps that each take little time.
type survey struct {
	// next is where the next step starts, if isRunning is set.
	next                    keyspace.Position
	isRunning               bool
	youngCount, matureCount int
}

// StartSurvey starts a review of the suspects, the uptimes and the referrals of failed peers, unless one is running.
func (t *Table) StartSurvey() {
	if !t.survey.isRunning {
		t.survey = survey{isRunning: true}
		t.reviewClusters()
		t.reviewMaxRank()
	}
}

// reviewMaxRank allows a quarter more peers than it takes, on average, to find the reliable holders of a key. It moves in steps, because each costs records.
func (t *Table) reviewMaxRank() {
	const step = 8
	neededRank := 1.25 * capacity.DefaultHolderCount * float64(len(t.live)) / float64(max(1, len(t.reliable)))
	if rank := min(max(step*int(math.Ceil(neededRank/step)), initialMaxRank), maxSuspectRank); rank > t.maxRank || rank < t.maxRank-step {
		t.maxRank = rank
		t.invalidateAssignments(t.sorted)
	}
}

// ContinueSurvey takes the next step of the survey, if one is running. Each event calls it, and a large table has many.
func (t *Table) ContinueSurvey() {
	s := &t.survey
	if !s.isRunning {
		return
	}
	prefix := keyspace.NewPrefix(s.next, uint8(keyspace.PositionBits-bits.TrailingZeros32(uint32(s.next))))
	for len(t.ListPeers(prefix)) > surveyStepPeers && prefix.Length < keyspace.PositionBits {
		prefix = prefix.Split()[0]
	}
	for _, p := range t.ListPeers(prefix) {
		switch {
		case p.status != Live:
			t.expireReferral(p)
		case t.Forecast.GetMaturityTime(p) > t.clock.Wall():
			s.youngCount++
		default:
			s.matureCount++
		}
	}
	t.reviewSuspects(prefix)
	if s.next = prefix.Range().Last + 1; s.next == 0 {
		s.isRunning, t.config.Probes.uptimes.youngCount, t.config.Probes.uptimes.matureCount = false, s.youngCount, s.matureCount
	}
}
