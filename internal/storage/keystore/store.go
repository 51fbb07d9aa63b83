package keystore

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/fingerprint"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

var (
	// ErrClosed is returned after Close.
	ErrClosed = tables.ErrClosed
	// ErrOverloaded is wrapped by every refusal that a later call may not meet.
	ErrOverloaded = base.ErrOverloaded
	// ErrDiskFull is returned when the disk cannot take the call now. The call changed nothing.
	ErrDiskFull = base.ErrDiskFull
	// ErrCorrupt is returned by Open when saved data is missing or damaged. Repair makes the store open again.
	ErrCorrupt = base.ErrCorrupt
)

// Sequence numbers a commit. It starts at 1, and a value that a caller has seen is never reused.
type Sequence = base.Sequence

// Options configures Open.
type Options struct {
	// Scope is the positions of the keys that the store accepts. It is fixed when the store is created. The zero value is the whole keyspace.
	Scope keyspace.Prefix
	// Memory may be shared with other stores. nil gives the store a default budget of its own.
	Memory *MemoryBudget
	// FS is the file system. nil is the disk.
	FS vfs.FS
	// Logger receives structured logs. nil discards them.
	Logger *slog.Logger
	// Yield is called, concurrently, between short steps of flushes and compactions. It may block briefly, and may be nil.
	// It is not called while flushes are behind.
	Yield func()
	// YieldBulk is Yield for syncs and backups.
	YieldBulk func()
	// SetSyncing is called with true before a commit is written to the disk, and with false afterwards. It may be nil.
	SetSyncing func(isSyncing bool)
	// Replicator may be nil.
	Replicator Replicator
	// MinCommitInterval is the least time between the starts of two commits. Calls that wait for it share the next one.
	// It doubles at most while the commits of many small calls are slow.
	MinCommitInterval time.Duration

	// isRepair tells that Repair makes all commits.
	isRepair bool
	// limits replaces defaultLimits in tests.
	limits limits
}

// limits bounds the store's memory.
type limits struct {
	// bufferBytes is the size of the runs at which flushes start, unless Options.Memory is short. Put waits at 1.5 times as much.
	bufferBytes int
	// partitionBytes is the size of one partition's runs from which it is flushed. Larger runs take too long to merge within a commit.
	partitionBytes int
	// cacheBytes is the capacity of the batch cache without Options.Memory.
	cacheBytes int
	// pageKeys is how many keys a page takes from the tables and from each run.
	pageKeys int
	// syncBatchKeys is how many keys a sync commits at once.
	syncBatchKeys int
	// windowKeys is catalog.Config.MaxWindowKeys.
	windowKeys int
	// openFileCount replaces the capacity of the file cache without Options.Memory, unless it is 0.
	openFileCount int
	// sortBytes is the memory in which a sync sorts its input.
	sortBytes int
}

const maxPartitionBytes = 4 << 20

var defaultLimits = limits{
	bufferBytes:    defaultBufferBytes,
	partitionBytes: maxPartitionBytes,
	cacheBytes:     defaultBatchCacheBytes,
	pageKeys:       1024,
	syncBatchKeys:  4096,
	windowKeys:     1 << 24,
	sortBytes:      32 << 20,
}

func (l limits) getSegmentBytes() int64 { return int64(l.bufferBytes / 16) }

// Store is a durable set of multihashes. It is safe for concurrent use.
type Store struct {
	root             durable.Directory
	scope            keyspace.Prefix
	layout           base.Layout
	limits           limits
	logger           *slog.Logger
	lock             io.Closer
	files            *retainingFS
	yield, yieldBulk func()
	replicator       Replicator

	tables       *tables.Store
	fingerprints *fingerprint.Set
	memory       *MemoryBudget
	committer    *committer
	reader       *reader
	opener       *opener
	backups      *backupWriter
	repairer     *repairer
	compactor    *compactor
	salvager     *salvager
	summaries    *summaryTable
	catalog      *catalog.Catalog
	reconciler   *reconcile.Reconciler
	state        stateLog
	health       health
	subscription *Subscription

	view atomic.Pointer[memtable.View]
	// commitLock guards log and the replacement of view.
	commitLock lock
	log        *commitlog.Log
	checkpoint checkpointFile
	// flushLock is shared by the flushes. It is taken before commitLock and state.lock.
	flushLock sharedLock
	// snapshotMutex keeps a flush from dropping runs between the two steps of Snapshot.
	snapshotMutex sync.Mutex

	tasks chan maintenanceTask
	// committed, tablesChanged and workDue wake the maintainer, and flushed wakes the committer.
	committed, tablesChanged, workDue, flushed signal

	ctx       context.Context
	cancel    context.CancelFunc
	workers   sync.WaitGroup
	closeOnce sync.Once
}

// Close stops the store and releases its directory. Calls in progress finish or
// return ErrClosed. Further calls of Close do nothing.
func (s *Store) Close() (err error) {
	s.closeOnce.Do(func() {
		s.cancel()
		s.workers.Wait()
		s.backups.lock.acquire()
		defer s.backups.lock.release()
		s.salvager.lock.acquire()
		defer s.salvager.lock.release()
		s.state.lock.acquire()
		defer s.state.lock.release()
		if err := s.saveLogEnd(); err != nil {
			// The previous checkpoint stays valid.
			s.logger.Warn("cannot record the end of the keystore's log", "error", err)
		}
		s.closeFiles()
		err = s.lock.Close()
	})
	return err
}

func (s *Store) closeFiles() {
	s.cancel()
	s.checkpoint.close()
	s.state.closeFile()
	s.log.CloseSegment()
	s.fingerprints.Close()
	s.reader.cache.clear()
	s.tables.Close()
	s.memory.removeStore(s)
}

// checkOpen returns ErrClosed once Close has started.
func (s *Store) checkOpen() error {
	if s.ctx.Err() != nil {
		return ErrClosed
	}
	return nil
}
