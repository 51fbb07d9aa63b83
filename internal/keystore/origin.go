package keystore

// GetSyncedCommit returns the latest commit that is known to survive a power loss. It does not block.
func (s *Store) GetSyncedCommit() uint64 {
	if s.health.logFailed.Load() {
		// The last replayed record may be in the page cache only.
		return uint64(s.checkpoint.current.Load().Commit)
	}
	return uint64(s.view.Load().sequence)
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
