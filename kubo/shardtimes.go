package kubo

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/ipfs/kubo/repo"
	"go.uber.org/fx"
)

// shardTimesFile has the result of digestShardTimes at the last clean stop. It does not exist while the announcer runs.
const shardTimesFile = "blocks-at-stop"

// flatfsDirectory is where Kubo's default datastore keeps the blocks, inside a repository.
const flatfsDirectory = "blocks"

// newCheckedSyncMarker is newSyncMarker, whose file it creates if another program, such as stock Kubo, has changed the blocks since the last stop.
// The blockstore's writers depend on the marker, so their stop hooks precede this one.
func newCheckedSyncMarker(lifecycle fx.Lifecycle, repository repo.Repo) *syncMarker {
	marker, path := newSyncMarker(repository), filepath.Join(repository.Path(), pluginName, shardTimesFile)
	if saved, err := os.ReadFile(path); err == nil {
		if current, digestErr := digestShardTimes(repository.Path()); digestErr != nil || !bytes.Equal(saved, current) {
			err = marker.createFile()
		}
		if err != nil {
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

// digestShardTimes hashes the modification times of the flatfs shards, one of which changes with each added or deleted block.
func digestShardTimes(repoPath string) ([]byte, error) {
	entries, err := os.ReadDir(filepath.Join(repoPath, flatfsDirectory))
	var times []byte
	for _, entry := range entries {
		if err == nil && entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			var info fs.FileInfo
			if info, err = entry.Info(); err == nil {
				times = fmt.Appendln(times, entry.Name(), info.ModTime().UnixNano())
			}
		}
	}
	digest := sha256.Sum256(times)
	return digest[:], err
}
