package kubo

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/kubo/repo"
	"go.uber.org/fx"
)

// shardTimesFile has the result of digestShardTimes at the last clean stop. It does not exist while the announcer runs.
const shardTimesFile = "blocks-at-stop"

// heartbeatFile dates a crash by its modification time. A shard that changed over maxHeartbeatAge later was changed by another program.
const (
	heartbeatFile   = "running-at"
	heartbeatPeriod = time.Second
	maxHeartbeatAge = 3 * heartbeatPeriod
)

// flatfsDirectory is where Kubo's default datastore keeps the blocks, inside a repository.
const flatfsDirectory = "blocks"

// newCheckedSyncMarker is newSyncMarker, whose file it creates if another program, such as stock Kubo, has changed the blocks since the last stop.
// The blockstore's writers depend on the marker, so their stop hooks precede this one.
func newCheckedSyncMarker(lifecycle fx.Lifecycle, repository repo.Repo) *syncMarker {
	marker, path := newSyncMarker(repository), filepath.Join(repository.Path(), pluginName, shardTimesFile)
	if hasForeignChanges(repository.Path()) {
		if err := marker.createFile(); err != nil {
			logger.Warn("blocks that another program has deleted may be announced until the first sync", "error", err)
		}
	}
	lifecycle.Append(fx.StopHook(func() {
		// Without the file, as with another datastore or without a data directory, the next start only samples the keys.
		if digest, err := digestShardTimes(repository.Path()); err == nil && os.WriteFile(path, digest, 0o600) != nil {
			_ = os.Remove(path)
		}
	}))
	return marker
}

// removeShardTimes follows the start of a node that removes the keys of its deleted blocks, so that its crash costs no wait for a sync.
func removeShardTimes(marker *syncMarker) {
	_ = os.Remove(filepath.Join(filepath.Dir(marker.path), shardTimesFile)) // A file that remains costs that wait.
}

// hasForeignChanges reports whether a shard has changed since the last node stopped or crashed.
func hasForeignChanges(repoPath string) bool {
	if saved, err := os.ReadFile(filepath.Join(repoPath, pluginName, shardTimesFile)); err == nil {
		current, err := digestShardTimes(repoPath)
		return err != nil || !bytes.Equal(saved, current)
	}
	heartbeat, err := os.Stat(filepath.Join(repoPath, pluginName, heartbeatFile))
	if err != nil {
		return false
	}
	shards, _ := listShards(repoPath) // Another datastore has none.
	return slices.ContainsFunc(shards, func(shard fs.FileInfo) bool { return shard.ModTime().Sub(heartbeat.ModTime()) > maxHeartbeatAge })
}

// runHeartbeat updates the modification time of heartbeatFile until ctx ends. A failed update costs a sync at the start after a crash.
func runHeartbeat(ctx context.Context, marker *syncMarker) {
	for ctx.Err() == nil {
		// A truncation takes its time from the file system's clock, as the shards do.
		_ = os.WriteFile(filepath.Join(filepath.Dir(marker.path), heartbeatFile), nil, 0o600)
		select {
		case <-ctx.Done():
		case <-time.After(heartbeatPeriod):
		}
	}
}

// digestShardTimes hashes the modification times of the flatfs shards, one of which changes with each added or deleted block.
func digestShardTimes(repoPath string) ([]byte, error) {
	shards, err := listShards(repoPath)
	var times []byte
	for _, shard := range shards {
		times = fmt.Appendln(times, shard.Name(), shard.ModTime().UnixNano())
	}
	digest := sha256.Sum256(times)
	return digest[:], err
}

func listShards(repoPath string) (shards []fs.FileInfo, err error) {
	entries, err := os.ReadDir(filepath.Join(repoPath, flatfsDirectory))
	for _, entry := range entries {
		if err == nil && entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				shards = append(shards, info)
			}
		}
	}
	return shards, err
}
