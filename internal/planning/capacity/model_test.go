package capacity_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

const interval, grace, chunkTime = 22 * time.Hour, 2 * time.Hour, 30 * time.Second

func newModel() capacity.Model {
	return capacity.Model{Interval: interval, Grace: grace, PeerCount: 1000, HolderCount: capacity.DefaultHolderCount, RecordSize: 93, MaxSessions: 480}
}

func newLimit(net, gross float64) capacity.Measurement {
	return capacity.Measurement{LinkRate: capacity.LinkRate{Net: net, Gross: gross}, IsLimit: true}
}

func TestCapacityNamesItsResource(t *testing.T) {
	limit, _ := newModel().ComputeCapacity()
	require.EqualValues(t, capacity.Unlimited, limit)
	require.Zero(t, newModel().ComputeDrainTime(1e12, 1e9))
	for expected, change := range map[capacity.Resource]func(*capacity.Model){
		capacity.Bandwidth:   func(m *capacity.Model) { m.MaxBandwidth, m.Link = 93_000, newLimit(400, 990) },
		capacity.Throughput:  func(m *capacity.Model) { m.MaxBandwidth, m.Link = 93_000, newLimit(100, 100) },
		capacity.Connections: func(m *capacity.Model) { m.MaxBandwidth, m.MaxSessions, m.MeanRecordSeconds = 93_000, 2, 0.1 },
		capacity.PeerSpeed:   func(m *capacity.Model) { m.SteadyTurnover, m.FillCapacity = capacity.ReferenceChurn, 5000 },
	} {
		model := newModel()
		change(&model)
		limit, resource := model.ComputeCapacity()
		require.Equal(t, expected, resource)
		require.True(t, limit > 0 && limit < 10_000_000, "%s: %d", expected, limit)
	}
}

func TestMeasuredLinkCountsBelowAHigherBandwidthLimit(t *testing.T) {
	measured, declared := newModel(), newModel()
	measured.MaxBandwidth, measured.Link, declared.MaxBandwidth = 93_000, newLimit(600, 600), 600*93
	actual, _ := measured.ComputeCapacity()
	expected, _ := declared.ComputeCapacity()
	require.InEpsilon(t, expected, actual, 0.05)
}

func TestFewSlowPeersGiveNoEstimateOfTheCapacity(t *testing.T) {
	model := newModel()
	model.MeanRecordSeconds = 0.001
	for rate, expected := range map[float64]bool{1000: false, 400_000: true} {
		model.Link.Net = rate
		_, isKnown := model.EstimateCapacity()
		require.Equal(t, expected, isKnown, "rate %v", rate)
	}
}

// At the capacity the link is over half full, as P5 requires, and still carries sweep and repair.
func TestCapacityLiesBetweenHalfAndAllOfTheLink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		model := newModel()
		rate, turnover := float64(int(10)<<random.IntN(20)), 3*random.Float64()
		model.PeerCount, model.Turnover, model.SteadyTurnover, model.Link = 4<<random.IntN(14), turnover, turnover, newLimit(rate, rate)
		limit, _ := model.ComputeCapacity()
		// The records per key are from measurements: 21 without churn, and 39 to 48.5 at the reference churn.
		keyRate := float64(limit) / interval.Seconds() / rate * min(1, float64(model.PeerCount)/21)
		require.Greater(t, keyRate*(21+25*model.Turnover), 0.5, "%+v", model)
		require.LessOrEqual(t, keyRate*(21+16*model.Turnover), 0.8, "%+v", model)

		require.GreaterOrEqual(t, model.ComputeDrainTime(3600*rate, 0), time.Hour-time.Millisecond)
		require.Greater(t, model.ComputeDrainTime(1e6, limit), model.ComputeDrainTime(1e6, 0))
		require.Positive(t, model.ComputeDrainTime(1e18, 100*limit))
	}
}

func TestNeitherQueriesNorAMassDepartureLowerTheCapacityToHalfOfTheLink(t *testing.T) {
	model := newModel()
	model.Turnover, model.Link = 3, newLimit(500, 1000)
	limit, _ := model.ComputeCapacity()
	require.Greater(t, 21*float64(limit)/interval.Seconds(), 500.0)
}

func TestFillCapacityIgnoresAFewSlowPeers(t *testing.T) {
	require.Zero(t, capacity.SummarizePeerSpeeds(nil, 0, grace))
	few := capacity.SummarizePeerSpeeds(slices.Repeat([]float64{10}, 5), 210, grace)
	require.Zero(t, few.FillCapacity)
	require.True(t, few.IsSlow(10))

	// A newcomer has a tenth of the keys, and 20 minutes for them.
	all := capacity.SummarizePeerSpeeds(slices.Repeat([]float64{1}, 210), 210, grace)
	require.True(t, 6000 < all.FillCapacity && all.FillCapacity <= 12_000, all.FillCapacity)
	require.False(t, all.IsSlow(1))
}

func TestPolicyBuysExtraReplicasOnlyWhereDialsAreScarce(t *testing.T) {
	conditions := capacity.Conditions{Churn: capacity.ReferenceChurn, MeasuredChurn: capacity.ReferenceChurn, DialBudget: 1000, SessionBudget: 1000}
	ample := capacity.ChoosePolicy(conditions, capacity.Policy{})
	require.Equal(t, capacity.DefaultHolderCount, ample.HolderCount)
	require.False(t, ample.IsSessionLimited || ample.AreDialsScarce)

	conditions.DialBudget = 20
	scarce := capacity.ChoosePolicy(conditions, ample)
	require.Greater(t, scarce.HolderCount, capacity.DefaultHolderCount)
	require.True(t, scarce.IsSessionLimited && scarce.AreDialsScarce)

	conditions.MeasuredChurn = 0
	require.Equal(t, capacity.DefaultHolderCount, capacity.ChoosePolicy(conditions, scarce).HolderCount)
}

func TestNoiseDoesNotToggleExtraReplicas(t *testing.T) {
	for budget := 10.0; budget < 200; budget++ {
		var policy capacity.Policy
		var counts []int
		for step := range 10 {
			churn := capacity.ReferenceChurn * (1 + 0.1*float64(step%2))
			policy = capacity.ChoosePolicy(capacity.Conditions{Churn: churn, MeasuredChurn: churn, DialBudget: budget, SessionBudget: 1000}, policy)
			counts = append(counts, policy.HolderCount)
		}
		require.Len(t, slices.Compact(counts[2:]), 1, "DialBudget %v", budget)
	}
}

func TestFindableChanceMatchesRandomChurn(t *testing.T) {
	require.Equal(t, 1.0, capacity.EstimateFindableChance(20, 5, 0, capacity.UnseenChurn{}))
	require.InDelta(t, 0, capacity.EstimateFindableChance(20, 5, 1, capacity.UnseenChurn{Departures: 1e9}), 1e-6)
	random := rand.New(rand.NewPCG(1, 2))
	for _, rates := range [][3]float64{{0.13, 0, 0}, {0.2, 0.2, 0}, {0, 0.2, 0}, {0.1, 0.1, 0.1}, {0.4, 0.05, 0.02}} {
		const trialCount = 20_000
		findableCount := 0
		for range trialCount {
			// The first 21 peers by distance are holders. Newcomers lie between them, as a share of the live peers.
			closestCount, holderCount := 0, 0
			for rank := 0; closestCount < 20; {
				if odds := math.Expm1(rates[1]) * math.Exp(-rates[0]); random.Float64() < odds/(1+odds) {
					closestCount++
					continue
				}
				if rank++; random.Float64() < math.Exp(-rates[0]) {
					if closestCount++; rank <= 21 && random.Float64() < math.Exp(-rates[2]) {
						holderCount++
					}
				}
			}
			if holderCount >= 15 {
				findableCount++
			}
		}
		unseen := capacity.UnseenChurn{Departures: 20 * rates[0], Arrivals: 20 * rates[1], Losses: 20 * rates[2]}
		require.InDelta(t, float64(findableCount)/trialCount, capacity.EstimateFindableChance(20, 5, 1, unseen), 0.06, "%v", rates)
	}
}

func TestFindableChanceFallsWithChurnAndRisesWithMargin(t *testing.T) {
	for churn := 0.01; churn < 2; churn *= 2 {
		unseen := capacity.UnseenChurn{Departures: churn, Arrivals: churn}
		chance := capacity.EstimateFindableChance(20, 5, 1, unseen)
		require.Less(t, capacity.EstimateFindableChance(20, 5, 1, capacity.UnseenChurn{Departures: 2 * churn, Arrivals: 2 * churn}), chance, "churn %v", churn)
		require.Less(t, capacity.EstimateFindableChance(19, 4, 1, unseen), chance, "churn %v", churn)
	}
}

func TestSlowestPeersAddToTheMeasuredTimeOfARecord(t *testing.T) {
	// Of 1,000 peers, 10 take 0.1 s a record and one has stalled. The link has measured 2 ms without them.
	recordSeconds := append(slices.Repeat([]float64{0.1}, 10), 30, 0.004)
	model := newModel()
	model.Link = newLimit(240_000, 240_000)
	model.Link.RecordSeconds = 0.002
	model.SetOutliers(recordSeconds, 1000, nil, 1000, 0.002)
	require.Zero(t, model.OutlierRecordSeconds)
	model.SetOutliers(recordSeconds, 1000, recordSeconds[:2], 1000, 0.002)
	rate, resource := model.GetRecordRate()
	require.InEpsilon(t, 480/0.0031, rate, 0.001)
	require.Equal(t, capacity.Connections, resource)

	// A link that few connections fill leaves the others to those peers.
	model.Link.LinkRate = capacity.LinkRate{Net: 20_000, Gross: 20_000}
	rate, _ = model.GetRecordRate()
	require.Equal(t, 20_000.0, rate)
}

func TestRateAllowsOnlyForTheRecordsThatKeysNeedFromSlowPeers(t *testing.T) {
	const peerCount, typicalSeconds = 1000, 0.002
	for name, test := range map[string]struct {
		slowCount                    int
		slowSeconds, expectedSeconds float64
	}{
		"one peer": {1, 1000, 2 * typicalSeconds},
		"1%":       {10, 2, 2 * typicalSeconds},
		// A quarter of their 50 ms counts.
		"2.5%": {25, 2, typicalSeconds + 0.0125},
		"10%":  {100, 2, typicalSeconds + 0.2},
	} {
		recordSeconds := slices.Repeat([]float64{test.slowSeconds}, test.slowCount)
		model := newModel()
		model.Link, model.PeerSpeeds = newLimit(240_000, 240_000), capacity.SummarizePeerSpeeds(recordSeconds, peerCount, grace)
		model.Link.RecordSeconds = typicalSeconds
		model.SetOutliers(recordSeconds, peerCount, recordSeconds, peerCount, typicalSeconds)
		rate, _ := model.GetRecordRate()
		require.InEpsilon(t, 480/test.expectedSeconds, rate, 0.01, name)

		// The time of the other peers also counts before the link has a measured limit.
		model.Link.IsLimit = false
		rate, _ = model.GetRecordRate()
		require.InEpsilon(t, 480/test.expectedSeconds, rate, 0.02, name)
	}
}
