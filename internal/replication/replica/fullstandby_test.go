package replica

import (
	"context"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// lineCounter counts the lines of a log.
type lineCounter struct{ atomic.Int64 }

func (c *lineCounter) Write(line []byte) (int, error) {
	c.Add(1)
	return len(line), nil
}

func TestFullStandbyWithoutReservedFilesWaitsQuietlyForSpace(t *testing.T) {
	const waitDuration = 5 * time.Minute
	needsSpace := func(operation errorfs.Op) bool {
		return operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, "/log/")
	}
	for name, test := range map[string]struct {
		keyCount          int
		needsSnapshot     bool
		maxOpenCount      int64
		maxLinesPerMinute int64
	}{
		"commits fit its memory":    {keyCount: 1, maxOpenCount: 4, maxLinesPerMinute: 1},
		"commits exceed its memory": {keyCount: 100, maxOpenCount: 4, maxLinesPerMinute: 1},
		"it needs a snapshot":       {keyCount: 1, needsSnapshot: true, maxOpenCount: 20, maxLinesPerMinute: 12},
	} {
		runWithOwner(t, name, func(t *testing.T, objects *buckettest.Memory, seeder *testProcess) {
			time.Sleep(time.Minute)
			seeder.stop()
			config := newConfig(objects, newDisk(t))
			if !test.needsSnapshot {
				config.limits = defaultLimits
			}
			other := startProcess(t, config)
			require.NoError(t, other.waitUntilOwner(t).store.Put(t.Context(), newKeys(10, test.keyCount)))
			if test.needsSnapshot {
				time.Sleep(5 * time.Minute)
			}
			other.stop()
			require.NoError(t, seeder.fs.RemoveAll("/data/keystore/spare"))

			var hasSpace atomic.Bool
			var openCount atomic.Int64
			var logLines lineCounter
			config = newConfig(objects, errorfs.Wrap(seeder.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, "/keystore/FORMAT") {
					openCount.Add(1)
				} else if needsSpace(operation) && !hasSpace.Load() {
					return syscall.ENOSPC
				}
				return nil
			})))
			config.Logger = slog.New(slog.NewTextHandler(&logLines, nil))
			var fullOpenCount, fullLineCount atomic.Int64
			time.AfterFunc(waitDuration, func() {
				fullOpenCount.Store(openCount.Load())
				fullLineCount.Store(logLines.Load())
				hasSpace.Store(true)
			})
			ctx, cancel := context.WithTimeout(t.Context(), waitDuration+4*DefaultLease)
			defer cancel()
			owner, err := New(config).Acquire(ctx)
			require.NoError(t, err)
			defer owner.Close()
			require.True(t, hasSpace.Load())
			store := owner.GetStore()
			defer store.Close()
			require.EqualValues(t, 10+test.keyCount, store.Usage().Keys)
			require.LessOrEqual(t, fullOpenCount.Load(), test.maxOpenCount)
			require.LessOrEqual(t, fullLineCount.Load(), test.maxLinesPerMinute*int64(waitDuration/time.Minute))
		})
	}
}

func TestSeederCanWriteItsOwnershipStateOnFullDisk(t *testing.T) {
	runWithOwner(t, "that has never been a standby", func(t *testing.T, _ *buckettest.Memory, seeder *testProcess) {
		seeder.stop()
		directory := durable.Directory{FS: fillDisk(seeder.fs), Path: dataDirectory}
		require.NoError(t, ownership.MarkBehind(directory, "peer"))
		_, cause, err := ownership.ReadVersion(directory, "peer")
		require.NoError(t, err)
		require.Equal(t, ownership.CauseBehind, cause)
	})
}
