package keystore

import (
	"errors"
	"fmt"
	"os"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

// GetSyncedCommit returns the latest commit that is known to survive a power loss. It does not block.
func (s *Store) GetSyncedCommit() uint64 {
	if s.health.logFailed.Load() {
		// The last replayed record may be in the page cache only.
		return uint64(s.checkpoint.current.Load().Commit)
	}
	return uint64(s.view.Load().Sequence)
}

// IsBackup reports whether Backup wrote the store, and ClearBackupMark has not been called on it.
func (s *Store) IsBackup() bool { return s.checkpoint.current.Load().IsBackup }

// ClearBackupMark durably makes IsBackup false.
func (s *Store) ClearBackupMark() error {
	if !s.IsBackup() {
		return nil
	}
	return s.checkpoint.update(func(next *checkpoint) { next.IsBackup = false })
}

// IsUnmarkedBackup reports whether root holds a backup of format 1, which has no mark. It differs
// from the store that it was taken from only by the missing file LOCK, which Open and Repair create.
func IsUnmarkedBackup(root durable.Directory) bool {
	content, err := root.ReadFile(formatFile)
	if err != nil || string(content) != fmt.Sprintf(formatLine, 1) {
		return false
	}
	_, err = root.FS.Stat(root.Join("LOCK"))
	return errors.Is(err, os.ErrNotExist)
}
