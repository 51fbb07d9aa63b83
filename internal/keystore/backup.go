package keystore

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Backup writes a store with every earlier commit to path, which must not exist.
// The store stays in use. On the same file system the tables are hard links.
func (s *Store) Backup(path string) error {
	if err := s.writeBackup(directory{s.root.fs, s.root.fs.PathJoin(path)}); err != nil {
		return fmt.Errorf("back up keystore to %s: %w", path, err)
	}
	return nil
}

// writeBackup stages hard links first, so that flushes do not wait for a copy to another disk.
func (s *Store) writeBackup(target directory) error {
	fs := target.fs
	if _, err := fs.Stat(target.path); err == nil {
		return os.ErrExist
	}
	staged := s.tables.scratch.child(rand.Text())
	partial := directory{fs, target.path + ".partial-" + rand.Text()}
	defer func() { _ = errors.Join(fs.RemoveAll(staged.path), fs.RemoveAll(partial.path)) }()
	if err := s.stageBackup(staged); err != nil {
		return err
	}
	for _, name := range []string{tableDirectory, filterDirectory, logDirectory} {
		if err := transferFiles(staged.child(name), partial.child(name), vfs.LinkOrCopy); err != nil {
			return err
		}
	}
	if err := writeFormatFile(partial); err != nil {
		return err
	}
	if err := fs.Rename(partial.path, target.path); err != nil {
		return err
	}
	return target.parent().sync()
}

// stageBackup captures the tables, the filters and the log between two flushes.
func (s *Store) stageBackup(staged directory) error {
	s.flushLock.acquire()
	defer s.flushLock.release()
	if err := s.checkpointTables(staged.join(tableDirectory)); err != nil {
		return err
	}
	if err := transferFiles(s.filters.directory, staged.child(filterDirectory), vfs.LinkOrCopy); err != nil {
		return err
	}
	return transferFiles(s.log.directory, staged.child(logDirectory), s.copySegment)
}

// copySegment copies the records that a log segment has now. Commits still overwrite the
// padding of the last one, so a link would change, and a longer copy could have a gap.
func (s *Store) copySegment(fs vfs.FS, sourcePath, targetPath string) error {
	s.commitLock.acquire()
	size := s.log.getRecordBytes(fs.PathBase(sourcePath))
	s.commitLock.release()
	return vfs.LimitedCopy(fs, sourcePath, targetPath, size)
}

// checkpointTables links the tables into path, after it has moved the state to them.
func (s *Store) checkpointTables(path string) error {
	s.state.lock.acquire()
	defer s.state.lock.release()
	if err := s.checkOpen(); err != nil {
		return err
	}
	if err := s.restartStateLog(); err != nil {
		return err
	}
	return s.tables.write(func(_ context.Context, db *pebble.DB) error { return db.Checkpoint(path) })
}

// transferFiles durably creates target with the files of source.
func transferFiles(source, target directory, transfer func(fs vfs.FS, sourcePath, targetPath string) error) error {
	names, err := source.fs.List(source.path)
	if err := errors.Join(err, target.create()); err != nil {
		return err
	}
	for _, name := range names {
		if name == temporaryFile {
			continue
		}
		if err := transfer(source.fs, source.join(name), target.join(name)); err != nil {
			return err
		}
	}
	return target.sync()
}
