package planner_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
)

// startModelWithScarceDials starts a model with 200 keys whose planner has dialsPerPeer dials for each peer and interval.
func startModelWithScarceDials(t *testing.T, peerCount int, dialsPerPeer float64) *model {
	m := startModel(t, peerCount)
	m.isDialRateEnforced, m.limits.DialRate = true, dialsPerPeer*float64(peerCount)/m.config.Interval.Seconds()
	m.provideKeys(m.generatePositions(200))
	return m
}

// measureFindableShare returns the share of the keys that is findable.
func (m *model) measureFindableShare() float64 {
	findableCount := 0
	for index := range m.keys {
		if m.countMinHolders(m.keys[index:index+1], m.now) >= min(len(m.peers), keyspace.FindableCount) {
			findableCount++
		}
	}
	return float64(findableCount) / float64(len(m.keys))
}

func TestCoverageAllowsForTheUnseenPartOfAMassJoin(t *testing.T) {
	const peerCount = 200
	m := startModelWithScarceDials(t, peerCount, 6)
	m.runFor(16 * time.Hour)
	require.Greater(t, m.getCoverage(), 0.99)

	m.addPeers(t, peerCount/2)
	m.runFor(m.config.Grace / 4)

	require.Less(t, m.measureFindableShare(), 0.8)
	for range 12 {
		require.LessOrEqual(t, m.getCoverage(), m.measureFindableShare()+0.05)
		m.runFor(m.config.Grace / 8)
	}
	require.Greater(t, m.getCoverage(), 0.99)
}

func TestCoverageIsNotFarBelowTheFindableShareWithScarceDials(t *testing.T) {
	const peerCount = 100
	m, random := startModelWithScarceDials(t, peerCount, 4), rand.New(rand.NewPCG(1, 0))
	var violation error
	findableCount := 0
	for range 32 {
		// 2% of the peers are replaced each hour. The bootstrap peer stays.
		live := slices.DeleteFunc(slices.Clone(m.peers[1:]), func(p *modelPeer) bool { return p.behavior == departed })
		live[random.IntN(len(live))].behavior = departed
		m.addPeers(t, 1)
		m.runFor(30 * time.Minute)
		if share := m.measureFindableShare(); share >= 0.75 && !m.planner.BuildReport().IsCoverageUnknown {
			if findableCount++; m.getCoverage() < share-0.25 {
				violation = fmt.Errorf("the coverage is %.2f, and the findable share %.2f", m.getCoverage(), share)
			}
		}
	}
	require.Positive(t, findableCount)
	expectfail.Check(t, "KB12", violation)
}

func TestKeysThatAreLostBeforeTheyAreEstablishedAreLate(t *testing.T) {
	const peerCount = 300
	m := startModel(t, peerCount)
	m.provideKeys(m.generatePositions(500))
	m.runFor(20 * time.Minute)
	require.False(t, m.planner.BuildReport().IsBacklogOld)
	m.isDialRateEnforced, m.limits.DialRate = true, 0.5
	setBehavior(m.peers[peerCount*3/4:], departed)
	reportedCount := 0
	for range 8 {
		if m.runFor(time.Minute); m.measureFindableShare() < 0.95 && m.planner.BuildReport().IsBacklogOld {
			reportedCount++
		}
	}
	require.Greater(t, reportedCount, 2)
	m.runFor(time.Hour)
	require.False(t, m.planner.BuildReport().IsBacklogOld)
}

func TestCoverageFollowsTheFindableShareAfterAMassDeparture(t *testing.T) {
	const peerCount = 1200
	m := startModel(t, peerCount)
	m.provideKeys(m.generatePositions(1000))
	m.runFor(40 * time.Minute)
	m.isDialRateEnforced, m.limits.DialRate = true, 2
	setBehavior(m.peers[peerCount-peerCount/7:], departed)
	lowestCoverage, lowestShare := 1.0, m.measureFindableShare()
	for range 40 {
		m.runFor(30 * time.Second)
		lowestCoverage = min(lowestCoverage, m.getCoverage())
	}
	require.Less(t, lowestCoverage, lowestShare)
	require.Greater(t, lowestCoverage, lowestShare-0.2)
}
