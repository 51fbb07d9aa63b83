package keystore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"os"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// backupWriter copies an open store.
type backupWriter struct {
	store *Store
	// lock is held during a backup, so that Close waits for its end.
	lock lock
}

// Backup writes a verified store with every earlier commit to path, which must not exist. The
// store stays in use, and its own disk may be full. On the same file system the tables are hard links.
func (s *Store) Backup(ctx context.Context, path string) error {
	s.backups.lock.acquire()
	defer s.backups.lock.release()
	if err := s.checkOpen(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	path = s.root.FS.PathJoin(path)
	err := s.backups.writeBackup(ctx, path)
	if errors.Is(err, commitlog.ErrIncomplete) {
		// The commits of the damaged segment are still in memory.
		s.logger.Error("keystore replaces its damaged log", "error", s.health.countDiskError(err))
		if err = s.runInMaintainer((*maintainer).flushLog); err == nil {
			err = s.backups.writeBackup(ctx, path)
		}
	}
	if err != nil {
		return fmt.Errorf("back up keystore to %s: %w", path, cmp.Or(s.checkOpen(), err))
	}
	return nil
}

func (b *backupWriter) writeBackup(ctx context.Context, path string) error {
	s := b.store
	fs := s.files.FS
	if _, err := fs.Stat(path); err == nil {
		return os.ErrExist
	}
	target := newStore(path+".partial-"+rand.Text(), Options{Scope: s.scope, FS: fs, limits: s.limits})
	defer func() { _ = fs.RemoveAll(target.root.Path) }()
	err := b.copyFiles(ctx, target, func(string) bool { return false })
	if err == nil {
		err = target.opener.recoverStore()
	}
	if target.closeFiles(); err != nil {
		return err
	}
	return durable.Rename(fs, target.root.Path, path)
}

// backupSource is the store between two flushes, without the content of its immutable files.
type backupSource struct {
	checkpoint  checkpoint
	state       []byte
	tables      []tables.File
	filterNames []string
	// segmentSizes is the bytes that hold records. Commits still overwrite the padding that follows them.
	segmentSizes map[string]int64
}

func (b *backupWriter) captureSource() (_ *backupSource, err error) {
	s := b.store
	s.flushLock.acquire()
	defer s.flushLock.release()
	s.state.lock.acquire()
	defer s.state.lock.release()
	source := &backupSource{state: base.EncodeRecord(encodeEntries(s.state.pending), 1), tables: s.tables.ListFiles()}
	source.filterNames = s.fingerprints.ListNames()
	s.commitLock.acquire()
	defer s.commitLock.release()
	source.checkpoint, source.segmentSizes = *s.checkpoint.current.Load(), s.log.ListFiles()
	source.checkpoint.Keys, source.checkpoint.IsBackup = s.summaries.keyCount.Load(), true
	source.checkpoint.End, err = s.log.GetEnd(s.view.Load().Sequence)
	return source, err
}

// copyFiles writes all files of target, which is not open.
func (b *backupWriter) copyFiles(ctx context.Context, target *Store, isVerified func(name string) bool) error {
	defer b.store.files.retainFiles()()
	source, err := b.captureSource()
	if err != nil {
		return err
	}
	root := target.root
	err = errors.Join(root.Child(tableDirectory).Create(), root.Child(filterDirectory).Create(), root.Child(logDirectory).Create())
	for name, size := range source.segmentSizes {
		// A missing segment matters only if the verification misses its commits.
		if copyErr := b.copyFile(ctx, root, logDirectory, name, size); !errors.Is(copyErr, os.ErrNotExist) {
			err = cmp.Or(err, copyErr)
		}
	}
	// This empty segment voids the record of a failed commit.
	err = cmp.Or(err, commitlog.Create(root.Child(logDirectory), source.checkpoint.Commit+1), root.WriteFile(stateFile, source.state))
	for _, name := range source.filterNames {
		if err != nil {
			return err
		} else if err = b.linkOrCopyFile(ctx, root, filterDirectory, name); errors.Is(err, os.ErrNotExist) {
			err = nil // The copy rebuilds missing fingerprints.
		}
	}
	if err == nil {
		err = b.copyTables(ctx, target, source.tables, isVerified)
	}
	if err := cmp.Or(err, root.Child(filterDirectory).Sync()); err != nil {
		return err
	}
	return writeCheckpoint(root, &source.checkpoint)
}

// copyTables verifies and transfers files, and makes them the tables of target.
func (b *backupWriter) copyTables(ctx context.Context, target *Store, files []tables.File, isVerified func(name string) bool) error {
	s := b.store
	for _, file := range files {
		if !isVerified(tableDirectory + "/" + file.Name) {
			if err := s.tables.VerifyFile(file, s.yieldBulk); err != nil {
				return s.health.countDiskError(err)
			}
		}
		if err := b.linkOrCopyFile(ctx, target.root, tableDirectory, file.Name); err != nil {
			return err
		}
	}
	return target.tables.Create(files)
}

func (b *backupWriter) linkOrCopyFile(ctx context.Context, targetRoot durable.Directory, subdirectory, name string) error {
	if b.store.root.FS.Link(b.store.root.Child(subdirectory).Join(name), targetRoot.Child(subdirectory).Join(name)) == nil {
		return ctx.Err()
	}
	return b.copyFile(ctx, targetRoot, subdirectory, name, math.MaxInt64)
}

// copyFile copies and syncs up to size bytes of a file of the store.
func (b *backupWriter) copyFile(ctx context.Context, targetRoot durable.Directory, subdirectory, name string, size int64) error {
	source, err := b.store.root.FS.Open(b.store.root.Child(subdirectory).Join(name))
	if err != nil {
		return err
	}
	defer source.Close()
	return targetRoot.Child(subdirectory).CopyFrom(ctx, name, io.LimitReader(source, size))
}
