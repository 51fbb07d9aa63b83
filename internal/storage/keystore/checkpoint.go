package keystore

import (
	"encoding/json"
	"fmt"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
)

// checkpointReservedBytes holds a checkpoint with maxTerms terms.
const checkpointReservedBytes = 16 << 10

// checkpoint is the content of the file CHECKPOINT.
type checkpoint struct {
	// End is the commit up to which the log must be intact.
	commitlog.End
	// Keys is the key count at that commit.
	Keys int64 `json:"keys"`
	// Scope is Options.Scope.
	Scope  keyspace.Prefix `json:"scope,omitzero"`
	Damage []Damage        `json:"damage,omitempty"`
	// IsBackup is set by Backup.
	IsBackup    bool        `json:"backup,omitempty"`
	Replication Replication `json:"replication,omitzero"`
	// DamageCommit is the commit at which the last entry of Damage was found.
	DamageCommit Sequence `json:"damage_commit,omitempty"`
	// LastGeneration is the highest ID that a dataset has had.
	LastGeneration catalog.ID `json:"last_generation,omitempty"`
	// Unreadable is the sorted ranges that announcing has skipped because of a bad sector.
	Unreadable []keyspace.Range `json:"unreadable,omitempty"`
	// Format repeats the version in FORMAT from version 3 on.
	Format int `json:"format,omitempty"`
}

func (c *checkpoint) getFormat() int { return max(c.Format, plainFormatVersion) }

// checkpointFile owns the files CHECKPOINT and FORMAT. It is safe for concurrent use.
type checkpointFile struct {
	root durable.Directory
	// unreadableLock is held from a read of checkpoint.Unreadable to its update. It is taken before all others.
	unreadableLock lock
	// lock is taken after all others.
	lock     lock
	isClosed bool
	current  atomic.Pointer[checkpoint]
	// hasFormat tells that FORMAT names at least plainFormatVersion, and storedFormat is that version.
	hasFormat    atomic.Bool
	storedFormat atomic.Int64
	// needsLatestFormat tells that the log has a commit that needs formatVersion.
	needsLatestFormat atomic.Bool
}

// read loads the checkpoint of a store whose format is version. After an error it is empty.
func (f *checkpointFile) read(version int) error {
	if version == 1 {
		// One flipped bit turns a 3 in FORMAT into a 1.
		if saved, err := readCheckpoint(f.root); err != nil || saved.Format == 0 {
			return nil //nolint:nilerr // Format 1 has no checkpoint.
		}
	}
	f.hasFormat.Store(true)
	f.storedFormat.Store(int64(version))
	content, err := f.root.ReadFile(checkpointName)
	if err != nil {
		return err
	}
	payload, _, intact := base.CutRecord(content, 0)
	if !intact {
		return fmt.Errorf("%s is damaged", f.root.Join(checkpointName))
	}
	return json.Unmarshal(payload, f.current.Load())
}

// readCheckpoint returns the checkpoint of the closed store in root. After an error it is empty.
func readCheckpoint(root durable.Directory) (*checkpoint, error) {
	file := checkpointFile{root: root}
	file.current.Store(new(checkpoint))
	err := file.read(formatVersion)
	return file.current.Load(), err
}

// update durably replaces the checkpoint by a changed copy. Its first call completes a new store, or migrates one of format 1.
func (f *checkpointFile) update(change func(*checkpoint)) error {
	if !f.hasFormat.Load() {
		// No removal is possible before the migration.
		return f.updateWith(f.root.WriteFileWithReserve, change)
	}
	return f.updateWith(f.root.WriteFile, change)
}

// updateReplication is update for a change without which the node cannot start. It also works on a full disk.
func (f *checkpointFile) updateReplication(change func(Replication) Replication) error {
	return f.updateWith(f.root.WriteFileWithReserve, func(next *checkpoint) { next.Replication = change(next.Replication) })
}

// allocateReservedFile prepares updateReplication, and the migration from format 1, for a full disk.
func (f *checkpointFile) allocateReservedFile() error {
	f.lock.acquire()
	defer f.lock.release()
	if f.storedFormat.Load() < formatVersion {
		if err := f.root.AllocateReservedFile(formatFile, len(fmt.Sprintf(formatLine, formatVersion))); err != nil {
			return err
		}
	}
	return f.root.AllocateReservedFile(checkpointName, checkpointReservedBytes)
}

// fileWriter atomically and durably replaces the file name.
type fileWriter func(name string, content []byte) error

func (f *checkpointFile) updateWith(writeFile fileWriter, change func(*checkpoint)) error {
	f.lock.acquire()
	defer f.lock.release()
	if f.isClosed {
		return ErrClosed
	}
	next := *f.current.Load()
	if change(&next); f.needsLatestFormat.Load() {
		next.Format = formatVersion
	}
	version := max(int64(next.getFormat()), f.storedFormat.Load())
	if err := writeCheckpointWith(writeFile, &next, version > f.storedFormat.Load()); err != nil {
		return err
	}
	f.current.Store(&next)
	f.storedFormat.Store(version)
	f.hasFormat.Store(true)
	return nil
}

func (f *checkpointFile) close() {
	f.lock.acquire()
	defer f.lock.release()
	f.isClosed = true
}

// writeCheckpoint completes a new store, which has the latest format.
func writeCheckpoint(root durable.Directory, content *checkpoint) error {
	content.Format = formatVersion
	return writeCheckpointWith(root.WriteFile, content, true)
}

func writeCheckpointWith(writeFile fileWriter, content *checkpoint, writesFormat bool) error {
	payload, err := json.Marshal(content)
	if err == nil {
		err = writeFile(checkpointName, base.EncodeRecord(payload, 0))
	}
	if err == nil && writesFormat {
		err = writeFile(formatFile, fmt.Appendf(nil, formatLine, content.getFormat()))
	}
	if err != nil {
		return fmt.Errorf("write checkpoint: %w", err)
	}
	return nil
}

// saveLogEnd brings the checkpoint up to the last commit.
func (s *Store) saveLogEnd() error {
	s.commitLock.acquire()
	end, err := s.log.GetEnd(s.view.Load().Sequence)
	keyCount := s.summaries.keyCount.Load()
	s.commitLock.release()
	if err != nil || s.checkpoint.hasFormat.Load() && end.Commit == s.checkpoint.current.Load().Commit {
		return err
	}
	return s.checkpoint.update(func(next *checkpoint) {
		if end.Commit > next.Commit {
			next.End, next.Keys = end, keyCount
			next.LastGeneration = s.catalog.SkipIDs(next.LastGeneration)
		}
	})
}
