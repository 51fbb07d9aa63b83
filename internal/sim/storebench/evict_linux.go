package storebench

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const evictionPeriod = 250 * time.Millisecond

// evictTables drops the tables of dataDir from the page cache, and goes on doing so until ctx ends.
func evictTables(ctx context.Context, dataDir string) {
	for {
		for _, path := range listTables(dataDir) {
			// A compaction may have deleted the file.
			if file, err := os.Open(path); err == nil {
				evictFile(file)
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

// evictFile drops file from the page cache, and turns off readahead for its descriptor.
func evictFile(file *os.File) {
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM)
}
