package ownership

import "github.com/keysweep/keysweep/internal/storage/durable"

// IsStale reports whether the stopped node in directory is marked as stale, or has published a commit after lastCommit, that of its keystore.
func IsStale(directory durable.Directory, peerID string, lastCommit uint64) (bool, error) {
	saved, err := readState(directory, peerID)
	return saved.Cause != "" || saved.Commit > lastCommit, err
}
