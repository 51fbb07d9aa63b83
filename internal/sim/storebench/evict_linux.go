package storebench

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

const evictionPeriod = 250 * time.Millisecond

// evictTables drops the tables of dataDir from the page cache, and goes on doing so until ctx ends.
func evictTables(ctx context.Context, dataDir string) {
	for {
		paths, _ := filepath.Glob(filepath.Join(dataDir, "keystore", "tables", "*.sst")) // fails only for an invalid pattern
		for _, path := range paths {
			// A compaction may have deleted the file.
			if file, err := os.Open(path); err == nil {
				_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
				_ = file.Close()
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(evictionPeriod):
		}
	}
}
