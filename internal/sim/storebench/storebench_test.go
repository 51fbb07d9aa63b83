//go:build linux

package storebench

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/bench"
	"github.com/keysweep/keysweep/internal/sim/runner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func TestMain(m *testing.M) {
	runner.ExitIfChild()
	m.Run()
}

func TestWorkloadsUseTheSameKeys(t *testing.T) {
	dataDir := t.TempDir()
	require.NoError(t, useStore(dataDir, func(store *keystore.Store) error { return putSortedKeys(t.Context(), store, 300) }))
	built, err := Build(t.Context(), dataDir, 1000, 0)
	require.NoError(t, err)
	require.EqualValues(t, 1000, built.SavedKeys)

	for index, repeatShare := range []float64{1, 0} {
		result, err := MeasurePut(t.Context(), dataDir, PutOptions{Load: Load{Keys: 50, BatchSize: 7, Callers: 2}, RepeatShare: repeatShare, IsCold: true})
		require.NoError(t, err)
		require.EqualValues(t, 1000+50*index, result.SavedKeys)
	}
	synced, err := MeasureSync(t.Context(), dataDir, 1010)
	require.NoError(t, err)
	require.Equal(t, reconcile.Result{Added: 10, Removed: 50, Unchanged: 1000}, *synced.Sync)
}

func TestDaemonDeliversNewKeysWithoutResendingTheStore(t *testing.T) {
	const peerCount, savedKeyCount = 5, 10_000
	dataDir := t.TempDir()
	_, err := Build(t.Context(), dataDir, savedKeyCount, 0)
	require.NoError(t, err)
	timelinePath := filepath.Join(t.TempDir(), "timeline.csv")
	result, err := MeasureDaemon(t.Context(), dataDir, DaemonOptions{
		Load: Load{Keys: 100, BatchSize: 10, Callers: 2, KeysPerSecond: 100}, Peers: peerCount, TimelinePath: timelinePath, SyncKeys: savedKeyCount,
	})
	require.NoError(t, err)
	content, err := os.ReadFile(timelinePath)
	require.NoError(t, err)
	require.Contains(t, string(content), "steal_s\n0,10,")
	require.Equal(t, bench.Verdict{SampledKeys: 101}, result.Verdict)
	require.Less(t, result.Records, int64(peerCount*savedKeyCount/2))
}

func TestTimelineGroupsCallsByScheduledSecond(t *testing.T) {
	samples, path := timeline{{1, 10, 5}, {2.5, 13, 5}, {3, 14, 6}}, filepath.Join(t.TempDir(), "timeline.csv")
	require.Equal(t, 0.25, samples.computeStealShare())
	require.NoError(t, samples.writeCSV(path, []time.Duration{30 * time.Millisecond, time.Millisecond, targetLatency, 2 * time.Millisecond}, 3))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, string(content), "\n0,3,1,25.0,30.0,1.50,3.00,0.00\n1,1,0,2.0,2.0,0.50,1.00,1.00\n")
}

func TestRewindMakesDaemonRenewSavedKeys(t *testing.T) {
	const peerCount, savedKeyCount = 5, 10_000
	dataDir := t.TempDir()
	_, err := Build(t.Context(), dataDir, savedKeyCount, 0)
	require.NoError(t, err)
	run, err := newDaemonRun(t.Context(), dataDir, DaemonOptions{Peers: peerCount, RewindShare: 1.0 / 128})
	require.NoError(t, err)
	defer run.Close()
	earlierCount, err := run.CountRecords(t.Context())
	require.NoError(t, err)
	_, _, err = run.startAndProvide(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		recordCount, err := run.CountRecords(t.Context())
		return err == nil && recordCount-earlierCount > peerCount*savedKeyCount/128/3
	}, time.Minute, pollPeriod)
}

func TestForeignDirectoryIsRefused(t *testing.T) {
	dataDir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dataDir, "identity"), nil, 0o600))
	_, err := MeasureSync(t.Context(), dataDir, 1)
	require.ErrorContains(t, err, "is not a benchmark's directory")
}

func TestDatasetsHoldTheKeysOfBuild(t *testing.T) {
	dataDir := t.TempDir()
	_, err := MeasureDatasets(t.Context(), dataDir, DatasetLoad{Datasets: 20, KeysPerDataset: 10, SharedKeys: 1, Removals: 5, Callers: 4})
	require.NoError(t, err)
	synced, err := MeasureSync(t.Context(), dataDir, 201)
	require.NoError(t, err)
	require.Equal(t, reconcile.Result{Added: 50, Unchanged: 151}, *synced.Sync)
}

func TestStoppedLoadReportsOnlyItsCalls(t *testing.T) {
	callCount, latencyCount := 0, 0
	load := Load{Keys: 100, BatchSize: 1, Callers: 1, isStopped: func() bool { return callCount == 3 }}
	load.observeLatencies = func(latencies []time.Duration) { latencyCount = len(latencies) }
	_, err := load.run(t.Context(), drawNewIndex, func(context.Context, [][]byte) error { callCount++; return nil })
	require.NoError(t, err)
	require.Equal(t, []int{3, 3}, []int{callCount, latencyCount})
}

func TestDiskReadsStayWithinTables(t *testing.T) {
	dataDir, options := t.TempDir(), DiskOptions{Readers: 2, ReadBytes: 2 * diskPageSize, Duration: 50 * time.Millisecond}
	_, err := MeasureDisk(t.Context(), dataDir, options)
	require.ErrorContains(t, err, "has no table")
	directory := filepath.Join(dataDir, "keystore", "tables")
	require.NoError(t, os.MkdirAll(directory, 0o700))
	for name, size := range map[string]int{"1.sst": 10, "2.sst": 5*diskPageSize + 1, "3.sst": 0, "4.sst": 3 * diskPageSize} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), make([]byte, size), 0o600))
	}
	_, err = MeasureDisk(t.Context(), dataDir, options)
	require.NoError(t, err)
}
