package keystore

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// recoverStore checks the files and rebuilds the in-memory state. It changes no file.
func (o *opener) recoverStore() error {
	s := o.store
	version, err := o.readFormat()
	if err != nil {
		return err
	}
	if o.hasEmptiedCheckpoint() {
		s.logger.Warn("CHECKPOINT is empty and is rebuilt from the log; if stats listed damage before the last stop, sync the complete list of keys", "directory", s.root.Path)
	} else {
		err = s.checkpoint.read(version)
	}
	if saved := s.checkpoint.current.Load().Scope; err == nil && saved != s.scope {
		return fmt.Errorf("%w: its keys have the prefix %q, but %q was requested", ErrScopeMismatch, saved, s.scope)
	} else if err == nil {
		err = o.recoverKeys()
	}
	if err == nil {
		return s.state.replay(s.root)
	} else if !durable.IsDataLoss(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, errors.Join(s.tables.CheckPebbleManifests(), err))
}

// hasEmptiedCheckpoint reports whether a build without the file COMMIT has left an empty CHECKPOINT beside intact files,
// which such a build can do without any fault. A replicated store needs the history in it, and is restored from its bucket.
func (o *opener) hasEmptiedCheckpoint() bool {
	s := o.store
	info, err := s.root.FS.Stat(s.root.Join(checkpointName))
	return err == nil && info.Size() == 0 && !s.log.HasMarker() && s.replicator == nil
}

// readLogEnd returns the last commit that is known to be synced.
func (o *opener) readLogEnd() commitlog.End {
	end := o.store.checkpoint.current.Load().End
	if marked := o.store.log.ReadMarker(); marked > end.Commit {
		return commitlog.End{Commit: marked}
	}
	return end
}

// recoverKeys rebuilds the view and the summaries from the partition headers and the log.
func (o *opener) recoverKeys() error {
	s := o.store
	if err := s.tables.Open(); err != nil {
		return fmt.Errorf("open %s: %w", s.root.Join(tableDirectory), err)
	}
	recovered := &memtable.View{Layout: s.layout}
	logStart := Sequence(1)
	for index := range base.Partition(base.PartitionCount) {
		header, err := s.tables.ReadHeader(index)
		if err != nil {
			return err
		}
		recovered.Partitions[index] = &memtable.Partition{FlushedCommit: header.FlushedCommit}
		recovered.Sequence = max(recovered.Sequence, header.FlushedCommit)
		logStart = max(logStart, header.LogStart)
		if header.FlushedCommit > 0 {
			copy(s.summaries.getPartitionTotals(index), header.Prefixes[:])
			s.fingerprints.Reset(index, header.FlushedCommit, header.CountKeys())
		}
	}
	if err := s.fingerprints.OpenFiles(); err != nil {
		return err
	}
	runs, last, err := o.replayLog(logStart, func(index base.Partition) Sequence { return recovered.Partitions[index].FlushedCommit })
	if err != nil {
		return err
	}
	if last < recovered.Sequence {
		return fmt.Errorf("%s ends at commit %d, but the tables hold commit %d", s.root.Join(logDirectory), last, recovered.Sequence)
	}
	recovered.Sequence = last
	for index := range base.Partition(base.PartitionCount) {
		if replayed := runs[index]; replayed.Changes.Len() > 0 {
			runs[index] = memtable.CommitRun{}
			s.summaries.addChanges(replayed.Changes, last)
			recovered.SetPartition(index, recovered.Partitions[index].AddRun(replayed))
		}
	}
	s.summaries.finishRecovery(last)
	s.subscription = s.Subscribe()
	s.view.Store(recovered)
	return nil
}

// replayLog returns for each partition one run with its changes after getFlushedCommit, and
// the last commit. With an error about the commits from logStart on, it returns the others.
func (o *opener) replayLog(logStart Sequence, getFlushedCommit func(base.Partition) Sequence) (*[base.PartitionCount]memtable.CommitRun, Sequence, error) {
	s := o.store
	runs := new([base.PartitionCount]memtable.CommitRun)
	var lastID catalog.ID
	last, err := s.log.Replay(logStart, o.readLogEnd(), func(commit Sequence, kind commitlog.Kind, row base.Row) {
		if kind == commitlog.RequireFormat3 {
			s.checkpoint.needsLatestFormat.Store(true)
			return
		}
		lastID = max(lastID, catalog.DecodeID(row))
		if index := s.layout.LocatePartition(row.Position); commit > getFlushedCommit(index) {
			replayed := &runs[index]
			replayed.Changes.AppendKey(memtable.NewEntry(row.Position, row.Sequence, kind == commitlog.Delete), row.Key)
			replayed.FirstCommit, replayed.LastCommit = cmp.Or(replayed.FirstCommit, commit), commit
		}
	})
	s.catalog.SkipIDs(lastID)
	for _, replayed := range runs {
		replayed.Changes.SortEntries()
	}
	return runs, last, err
}
