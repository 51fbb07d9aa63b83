package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// formatVersion is the version of the files, which docs/storage.md describes.
	formatVersion = 1
	formatLine    = "keysweep keystore format %d\n"

	formatFile       = "FORMAT"
	lockFile         = "LOCK"
	stateFile        = "state.wal"
	logDirectory     = "log"
	tableDirectory   = "tables"
	filterDirectory  = "filters"
	scratchDirectory = "scratch"
)

// Open locks and opens the store in path, and creates it if needed.
func Open(path string, options Options) (*Store, error) {
	s := newStore(path, options)
	if err := s.openFiles(); err != nil {
		s.cancel()
		return nil, fmt.Errorf("open keystore %s: %w", path, err)
	}
	s.updateGauges()
	s.workers.Go(s.runCommitter)
	s.workers.Go(func() { s.filters.prefetchFilters(s.ctx) })
	s.workers.Go((&maintainer{store: s, stepped: newSignal()}).run)
	return s, nil
}

func newStore(path string, options Options) *Store {
	root := directory{options.FS, path}
	if root.fs == nil {
		root.fs = vfs.Default
	}
	var s *Store
	yield := func() {
		if options.Yield != nil && !s.areFlushesBehind() {
			options.Yield()
		}
	}
	root.fs = &yieldingFS{root.fs, yield}
	s = &Store{
		root:       root,
		limits:     cmp.Or(options.limits, defaultLimits),
		logger:     cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
		yield:      yield,
		filters:    &filterSet{directory: root.child(filterDirectory), yield: yield},
		summaries:  &summaryTable{},
		state:      stateLog{lock: newLock(), pending: map[string][]byte{}},
		commitLock: newLock(),
		flushLock:  newLock(),
		requests:   make(chan *request),
		committed:  newSignal(),
		flushed:    newSignal(),
	}
	s.tables = &tableStore{directory: root.child(tableDirectory), scratch: root.child(scratchDirectory), logger: s.logger, changed: newSignal()}
	s.log = &commitLog{directory: root.child(logDirectory), segmentBytes: int64(s.limits.bufferBytes / 16), setSyncing: options.SetSyncing}
	s.cache = &pageCache{capacity: s.limits.cacheBytes}
	s.ctx, s.cancel = context.WithCancel(context.Background())
	return s
}

func (s *Store) openFiles() (err error) {
	if err := s.root.create(); err != nil {
		return err
	}
	if s.lock, err = s.root.fs.Lock(s.root.join(lockFile)); err != nil {
		return fmt.Errorf("cannot lock the directory, which another process may be using: %w", err)
	}
	if err := s.checkFormat(); err != nil {
		return errors.Join(err, s.lock.Close())
	}
	// A disk that refuses writes leaves the tables readable, and the maintainer reports and retries it.
	_ = s.tables.reopen()
	if err := errors.Join(s.recoverState(), s.state.replay(s.root)); err != nil {
		return errors.Join(err, s.Close())
	}
	if err := errors.Join(s.root.fs.RemoveAll(s.tables.scratch.path), s.filters.directory.create(), s.filters.removeOrphans()); err != nil {
		s.logger.Warn("cannot remove the keystore's temporary files", "error", err)
	}
	return nil
}

// checkFormat verifies the format version, or creates the store if there is none.
func (s *Store) checkFormat() error {
	content, err := s.root.readFile(formatFile)
	if errors.Is(err, os.ErrNotExist) {
		return s.createFiles()
	} else if err != nil {
		return err
	}
	var version int
	if _, err := fmt.Sscanf(string(content), formatLine, &version); err != nil || version < 1 {
		return fmt.Errorf("%w: %s holds %.40q, expected %q", ErrCorrupt, formatFile, content, fmt.Sprintf(formatLine, formatVersion))
	}
	if version > formatVersion {
		return fmt.Errorf("format version %d is newer than version %d, which this build supports; upgrade keysweep", version, formatVersion)
	}
	return nil
}

// createFiles writes an empty store. The format file comes last, so an interrupted creation starts again.
func (s *Store) createFiles() error {
	logs, firstSegment := s.log.directory, segment{firstCommit: 1}.name()
	if err := logs.create(); err != nil {
		return err
	}
	existing, err := listSegments(logs)
	if err != nil {
		return err
	}
	if len(existing) > 1 || len(existing) == 1 && existing[0] != (segment{firstCommit: 1}) {
		return fmt.Errorf("%w: %s is missing, but %s holds commits", ErrCorrupt, formatFile, logs.path)
	}
	if err := errors.Join(logs.writeFile(firstSegment, nil), s.tables.create()); err != nil {
		return err
	}
	return writeFormatFile(s.root)
}

func writeFormatFile(root directory) error {
	return root.writeFile(formatFile, fmt.Appendf(nil, formatLine, formatVersion))
}

// recoverState rebuilds the view and the summaries from the shard headers and the log.
func (s *Store) recoverState() error {
	recovered := new(view)
	logStart := Sequence(1)
	err := s.tables.read(func(db *pebble.DB) error {
		for index := range shardIndex(shardCount) {
			header, err := readShardHeader(db, index)
			if err != nil {
				return err
			}
			recovered.shards[index] = &shard{flushedCommit: header.FlushedCommit}
			recovered.sequence = max(recovered.sequence, header.FlushedCommit)
			logStart = max(logStart, header.LogStart)
			if header.FlushedCommit > 0 {
				*s.summaries.getShardTotals(index) = header.Buckets
				s.filters.openFilter(index, header)
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	if err := s.replayLog(recovered, logStart); err != nil {
		return err
	}
	s.summaries.finishRecovery(recovered.sequence)
	s.subscription = s.Subscribe()
	s.view.Store(recovered)
	return nil
}

// replayLog gives each shard of recovered one run with the changes that its tables lack.
func (s *Store) replayLog(recovered *view, logStart Sequence) error {
	var runs [shardCount]run
	last, err := s.log.replay(logStart, func(commit Sequence, e entry, key []byte) {
		if index := locateShard(e.position); commit > recovered.shards[index].flushedCommit {
			replayed := &runs[index]
			replayed.changes.appendKey(e, key)
			replayed.firstCommit, replayed.lastCommit = cmp.Or(replayed.firstCommit, commit), commit
		}
	})
	if err != nil {
		return err
	}
	if last < recovered.sequence {
		return fmt.Errorf("%w: the log ends at commit %d, but the tables hold commit %d", ErrCorrupt, last, recovered.sequence)
	}
	recovered.sequence = last
	for index := range shardIndex(shardCount) {
		if replayed := runs[index]; replayed.changes.Len() > 0 {
			runs[index] = run{}
			replayed.changes.sortEntries()
			s.summaries.addChanges(replayed.changes, last)
			recovered.setShard(index, recovered.shards[index].addRun(replayed))
		}
	}
	return nil
}
