package kubo

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/fx/fxtest"
)

func TestStartNoticesABlockThatAnotherProgramHasDeleted(t *testing.T) {
	repository := &mockRepo{path: t.TempDir()}
	shardPath := filepath.Join(repository.path, flatfsDirectory, "AB")
	require.NoError(t, os.MkdirAll(shardPath, 0o700))
	require.NoError(t, os.Mkdir(filepath.Join(repository.path, pluginName), 0o700))
	startNode := func(expectsMarker bool) *fxtest.Lifecycle {
		t.Helper()
		lifecycle := fxtest.NewLifecycle(t)
		marker := newCheckedSyncMarker(lifecycle, repository)
		require.Equal(t, expectsMarker, mayExist(marker.path))
		removeShardTimes(marker)
		return lifecycle.RequireStart()
	}
	// An earlier time differs from that of the next change, whatever the clock's resolution.
	addBlock := func(name string, age time.Duration) {
		require.NoError(t, os.WriteFile(filepath.Join(shardPath, name), nil, 0o600))
		require.NoError(t, os.Chtimes(shardPath, time.Time{}, time.Now().Add(-age)))
	}
	node := startNode(false)
	addBlock("before a stop", 2*time.Hour)
	node.RequireStop()
	startNode(false)
	addBlock("before a crash", time.Hour)
	startNode(false).RequireStop()
	newCheckedSyncMarker(fxtest.NewLifecycle(t), repository) // This start fails, so no stop hook runs.

	require.NoError(t, os.Remove(filepath.Join(shardPath, "before a stop")))

	startNode(true)
}

func TestStartNoticesABlockThatAnotherProgramHasDeletedAfterACrash(t *testing.T) {
	repository := &mockRepo{path: t.TempDir()}
	shardPath, heartbeatPath := filepath.Join(repository.path, flatfsDirectory, "AB"), filepath.Join(repository.path, pluginName, heartbeatFile)
	require.NoError(t, os.MkdirAll(shardPath, 0o700))
	require.NoError(t, os.Mkdir(filepath.Dir(heartbeatPath), 0o700))
	require.NoError(t, os.WriteFile(heartbeatPath, nil, 0o600))
	require.NoError(t, os.Chtimes(heartbeatPath, time.Time{}, time.Now().Add(-time.Hour)))
	// The node crashes after one heartbeat.
	synctest.Test(t, func(t *testing.T) {
		go runHeartbeat(t.Context(), newSyncMarker(repository))
		synctest.Wait()
	})
	heartbeat, err := os.Stat(heartbeatPath)
	require.NoError(t, err)
	require.WithinDuration(t, time.Now(), heartbeat.ModTime(), 30*time.Minute)
	hasMarkerAfterChange := func(delay time.Duration) bool {
		require.NoError(t, os.Chtimes(shardPath, time.Time{}, heartbeat.ModTime().Add(delay)))
		return mayExist(newCheckedSyncMarker(fxtest.NewLifecycle(t), repository).path)
	}

	require.False(t, hasMarkerAfterChange(heartbeatPeriod), "the node itself has changed the shard")
	require.True(t, hasMarkerAfterChange(5*time.Second))
}
