package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/bits"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/filecache"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/fingerprint"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
	"github.com/keysweep/keysweep/internal/storage/keystore/repair"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

const (
	// formatVersion is the latest version of the files, which docs/storage.md describes.
	formatVersion = 3
	// plainFormatVersion is that of a store of an earlier release, until a table or a commit needs formatVersion.
	plainFormatVersion = 2
	formatLine         = "keysweep keystore format %d\n"

	formatFile       = "FORMAT"
	checkpointName   = "CHECKPOINT"
	stateFile        = "state.wal"
	logDirectory     = "log"
	tableDirectory   = base.TableDirectory
	filterDirectory  = "filters"
	scratchDirectory = "scratch"
)

// opener creates, checks and recovers the files of a store, before any other goroutine uses it.
type opener struct{ store *Store }

// Open locks and opens the store in path, and creates it if needed. If it refuses a store, it has changed none of its files.
func Open(path string, options Options) (*Store, error) {
	if err := validateScope(options.Scope); err != nil {
		return nil, err
	}
	s := newStore(path, options)
	if err := s.opener.openFiles(options.isRepair); err != nil {
		return nil, fmt.Errorf("open keystore %s: %w", path, explainFileLimit(err))
	}
	s.health.measureFreeSpace()
	s.workers.Go(s.committer.run)
	s.workers.Go(newMaintainer(s).run)
	for range compactorCount {
		s.workers.Go(s.compactor.run)
	}
	s.workers.Go(s.salvager.run)
	s.workers.Go(func() { s.fingerprints.Maintain(s.ctx, func(err error) { _ = s.health.countDiskError(err) }) })
	_ = s.catalog.Load() // After an error the keys can be announced, and each write tries again.
	return s, nil
}

func newStore(path string, options Options) *Store {
	root := durable.Directory{FS: options.FS, Path: path}
	if root.FS == nil {
		root.FS = vfs.Default
	}
	var s *Store
	yield := func() {
		if options.Yield != nil && !s.areFlushesBehind() && !s.health.isSalvaging.Load() {
			options.Yield()
		}
	}
	files := &retainingFS{FS: &yieldingFS{root.FS, yield}}
	root.FS = files
	if options.YieldBulk == nil {
		options.YieldBulk = func() {}
	}
	if options.SetSyncing == nil {
		options.SetSyncing = func(bool) {}
	}
	s = &Store{
		root:          root,
		scope:         options.Scope,
		layout:        base.NewLayout(options.Scope),
		limits:        cmp.Or(options.limits, defaultLimits),
		logger:        cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		yield:         yield,
		memory:        options.Memory,
		workDue:       newSignal(),
		files:         files,
		yieldBulk:     options.YieldBulk,
		replicator:    options.Replicator,
		checkpoint:    checkpointFile{root: root, lock: newLock(), unreadableLock: newLock()},
		tasks:         make(chan maintenanceTask),
		tablesChanged: newSignal(),
		summaries:     &summaryTable{layout: base.NewLayout(options.Scope)},
		commitLock:    newLock(),
		flushLock:     newSharedLock(),
		committed:     newSignal(),
		flushed:       newSignal(),
	}
	s.committer = &committer{
		store: s, requests: make(chan *request), bulkRequests: make(chan *request),
		setSyncing: options.SetSyncing, pacer: newCommitPacer(options.MinCommitInterval),
	}
	s.opener, s.repairer, s.backups = &opener{s}, &repairer{s}, &backupWriter{store: s, lock: newLock()}
	s.health.store, s.state = s, stateLog{store: s, lock: newLock(), pending: map[string][]byte{}}
	s.checkpoint.current.Store(new(checkpoint))
	if s.memory == nil {
		s.memory = NewMemoryBudget(0)
		s.memory.bufferBytes, s.memory.batches.capacity = s.limits.bufferBytes, s.limits.cacheBytes
		s.memory.files = filecache.New(cmp.Or(s.limits.openFileCount, filecache.GetDefaultCapacity()))
	}
	cached := durable.Directory{FS: s.memory.files.WrapFS(root.FS), Path: root.Path}
	s.tables = tables.New(tables.Config{
		Layout: s.layout, Directory: cached.Child(tableDirectory), Scratch: root.Child(scratchDirectory), Logger: s.logger, RequireFormat: s.checkpoint.requireLatestFormat,
		Notify: func() { s.tablesChanged.notify(); s.compactor.requested.notify(); s.salvager.requested.notify() },
	})
	s.log = commitlog.New(root.Child(logDirectory), s.limits.getSegmentBytes())
	s.catalog = catalog.New(catalogCore{s}, catalog.Config{Layout: s.layout, BatchKeys: s.limits.syncBatchKeys, MaxWindowKeys: s.limits.windowKeys})
	s.reconciler = reconcile.New(reconcileCore{catalogCore{s}}, s.catalog, reconcile.Config{
		Layout: s.layout, Scratch: root.Child(scratchDirectory), SortBytes: s.limits.sortBytes, BatchKeys: s.limits.syncBatchKeys, IsReplicated: s.replicator != nil, Logger: s.logger,
	})
	s.limits.partitionBytes = cmp.Or(s.limits.partitionBytes, maxPartitionBytes)
	s.reader = &reader{store: s, cache: &pageCache{layout: s.layout, lru: &s.memory.batches}}
	s.compactor = &compactor{store: s, requested: newSignal()}
	s.salvager = &salvager{store: s, lock: newLock(), requested: newSignal()}
	s.fingerprints = fingerprint.NewSet(fingerprint.Config{
		Directory: cached.Child(filterDirectory), Layout: s.layout, Yield: yield,
		GetFilterLimit: func() int64 { return s.memory.getFilterLimit(s) },
		ScanKeys: func(index base.Partition, visit func(memtable.SortedRun) error) error {
			return s.tables.Scan(tables.Query{Range: s.layout.GetRange(index), Limit: 4 * s.limits.pageKeys}, visit)
		},
	})
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (o *opener) lockDirectory() (err error) {
	s := o.store
	if err := s.root.Create(); err != nil {
		return err
	}
	if s.lock, err = s.root.Lock(); err != nil {
		return fmt.Errorf("cannot lock the directory, which another process may be using: %w", err)
	}
	return nil
}

func (o *opener) openFiles(isRepair bool) error {
	s := o.store
	if repair.IsInterrupted(s.root, formatFile) {
		return fmt.Errorf("%w: a repair was interrupted", ErrCorrupt)
	}
	if err := o.lockDirectory(); err != nil {
		return err
	}
	if err := o.createIfAbsent(); err != nil {
		return errors.Join(err, s.lock.Close())
	}
	err := o.recoverStore()
	if err == nil {
		err = o.markDetached()
	}
	if err == nil {
		err = o.markRepair(isRepair)
	}
	if err != nil {
		s.closeFiles()
		return errors.Join(err, s.lock.Close())
	}
	// Files may change from here on. A disk that refuses writes leaves the store readable, and the maintainer reports and retries it.
	if err := errors.Join(o.startScratchRemoval(), s.tables.RemoveOrphans(), s.fingerprints.RemoveOrphans()); err != nil {
		s.logger.Warn("cannot remove the keystore's temporary files", "error", err)
	}
	s.health.logFailed.Store(s.log.Confirm() != nil)
	s.memory.addStore(s)
	s.logDamage(s.ListDamage())
	return nil
}

// startScratchRemoval removes the temporary files of earlier processes in the background. An interrupted sync
// leaves tens of gigabytes, whose removal takes seconds. New files have random names, and so are not among them.
func (o *opener) startScratchRemoval() error {
	s := o.store
	scratch := s.root.Child(scratchDirectory)
	names, err := scratch.FS.List(scratch.Path)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	s.workers.Go(func() {
		for index := 0; index < len(names) && s.checkOpen() == nil; index++ {
			if err := scratch.FS.RemoveAll(scratch.Join(names[index])); err != nil {
				s.logger.Warn("cannot remove a temporary file of the keystore", "error", err)
			}
		}
		s.health.measureFreeSpace()
	})
	return err
}

// createIfAbsent writes an empty store unless there is one. FORMAT comes last, so an interrupted creation starts again.
func (o *opener) createIfAbsent() error {
	s := o.store
	if _, err := s.root.FS.Stat(s.root.Join(formatFile)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	isUnused, err := commitlog.IsUnused(s.root.Child(logDirectory))
	if err != nil {
		return err
	}
	_ = s.checkpoint.read(formatVersion) // A new store has none.
	tableFiles, _ := s.root.FS.List(s.root.Join(tableDirectory))
	if !isUnused || s.checkpoint.current.Load().Commit > 0 || slices.ContainsFunc(tableFiles, tables.IsTable) {
		return fmt.Errorf("%w: %s is missing, but the store has commits", ErrCorrupt, formatFile)
	}
	if err := errors.Join(commitlog.Create(s.root.Child(logDirectory), 1), s.tables.Create(nil)); err != nil {
		return err
	}
	return writeCheckpoint(s.root, &checkpoint{Scope: s.scope})
}

// readFormat returns the store's format version.
func (o *opener) readFormat() (version int, err error) {
	content, err := o.store.root.ReadFile(formatFile)
	if tables.IsUnreadable(err) {
		return 0, fmt.Errorf("%w: %w", ErrCorrupt, err)
	} else if err != nil {
		return 0, err
	}
	if _, err := fmt.Sscanf(string(content), formatLine, &version); err != nil || version < 1 {
		return 0, fmt.Errorf("%w: %s holds %.40q, expected %q", ErrCorrupt, formatFile, content, fmt.Sprintf(formatLine, formatVersion))
	}
	if version > formatVersion {
		err := fmt.Errorf("%s: format version %d is newer than version %d, which this build supports", formatFile, version, formatVersion)
		if o.isFlippedVersion(version) {
			return 0, fmt.Errorf("%w: %w, but %s does not confirm it", ErrCorrupt, err, checkpointName)
		}
		return 0, fmt.Errorf("%w; upgrade keysweep", err)
	}
	return version, nil
}

// isFlippedVersion reports whether version differs in one bit from the version that the checkpoint implies. FORMAT has no checksum.
func (o *opener) isFlippedVersion(version int) bool {
	s := o.store
	impliedVersion := plainFormatVersion
	if err := s.checkpoint.read(formatVersion); errors.Is(err, os.ErrNotExist) {
		impliedVersion = 1
	} else if err != nil || s.checkpoint.current.Load().Format > formatVersion {
		return false
	}
	impliedVersion = max(impliedVersion, s.checkpoint.current.Load().Format)
	return version < 10 && bits.OnesCount(uint(version^impliedVersion)) == 1
}
