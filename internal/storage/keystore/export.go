package keystore

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
)

// Export is Backup to a path on the same file system, which must not exist, and which is incomplete after an
// error. It skips the check of each table for which isVerified returns true, given its path within the store.
func (s *Store) Export(ctx context.Context, path string, isVerified func(name string) bool) error {
	s.backups.lock.acquire()
	defer s.backups.lock.release()
	if err := s.checkOpen(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	err := s.backups.writeExport(ctx, path, isVerified)
	if errors.Is(err, commitlog.ErrIncomplete) {
		// The commits of the damaged segment are still in memory.
		s.logger.Error("keystore replaces its damaged log", "error", s.health.countDiskError(err))
		if err = errors.Join(s.files.RemoveAll(path), s.runInMaintainer((*maintainer).flushLog)); err == nil {
			err = s.backups.writeExport(ctx, path, isVerified)
		}
	}
	return err
}

func (b *backupWriter) writeExport(ctx context.Context, path string, isVerified func(name string) bool) error {
	s := b.store
	target := newStore(path, Options{Scope: s.scope, FS: s.files.FS, limits: s.limits})
	err := b.copyFiles(ctx, target, isVerified)
	if len(s.ListDamage()) > 0 {
		err = ErrCorrupt
	} else if err == nil {
		err = target.opener.recoverStore()
	}
	target.closeFiles()
	return err
}

// VerifyExport checks that the result of Export in path opens, and reads each of its tables for which isVerified
// returns false. It calls yield between reads, and changes no file.
func VerifyExport(ctx context.Context, fs vfs.FS, path string, isVerified func(name string) bool, yield func()) (err error) {
	scope, _ := ReadScope(fs, path) // recoverStore reports the error.
	exported := newStore(path, Options{Scope: scope, FS: fs})
	defer exported.closeFiles()
	if err := exported.opener.recoverStore(); err != nil {
		return err
	}
	for _, file := range exported.tables.ListFiles() {
		if err = cmp.Or(err, ctx.Err()); err == nil && !isVerified(tableDirectory+"/"+file.Name) {
			err = exported.tables.VerifyFile(file, yield)
		}
	}
	return err
}
