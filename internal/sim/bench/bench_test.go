package bench

import (
	"log"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/runner"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

func TestMain(m *testing.M) {
	runner.ExitIfChild()
	ExitIfWorker()
	if len(os.Args) == 3 && os.Args[1] == sinkCommand {
		log.Fatal(runSink(os.Args[2]))
	}
	m.Run()
}

func TestEveryAnnouncerIsMeasuredAndJudged(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("CPU time and RSS are read from /proc")
	}
	results, err := Compare(t.Context(), Options{
		Announcers: []string{Keysweep, Sweeping, PerKey}, Population: swarm.Population{Peers: 12},
		Keys: 50, PerKeyLimit: 5, Workers: 4, QuietPeriod: 2 * time.Second,
	})
	require.NoError(t, err)
	require.Len(t, results, 3)
	for index, keyCount := range []int{50, 50, 5} {
		result := results[index]
		require.Equal(t, Verdict{SampledKeys: keyCount}, result.Verdict, result.Announcer)
		require.GreaterOrEqual(t, result.Records, int64(12*keyCount))
		require.Positive(t, result.PeakRSSBytes)
	}
}

func TestEveryInterfaceIsTimed(t *testing.T) {
	t.Parallel()
	timings, err := TimeInterfaces(t.Context(), InterfaceOptions{SavedKeys: 100, BatchSizes: []int{10}, CallerCounts: []int{2}})
	require.NoError(t, err)
	require.Len(t, timings, 3)
	for _, timing := range timings {
		require.Equal(t, 2, timing.CallCount)
		require.Positive(t, timing.P50)
	}
}

func TestSustainedRateLeavesOutTheStartAndTheTail(t *testing.T) {
	points := []progressPoint{{}, {5 * time.Second, 100}, {6 * time.Second, 500}, {7 * time.Second, 900}, {time.Minute, 1000}}
	require.InDelta(t, 400, measureSustainedRate(points), 1e-9)
}
