package replica

import (
	"fmt"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// The directories of a Replica inside the data directory.
const (
	keystoreDirectory = "keystore"
	// transferDirectory holds a snapshot during its upload or download.
	transferDirectory = "snapshot.tmp"
)

// replicatedStore is an open keystore, and its keystore.Replicator. It takes no call until it has an owner, and has at most one.
type replicatedStore struct {
	*keystore.Store
	owner atomic.Pointer[Owner]
}

func (r *Replica) openStore() (*replicatedStore, error) {
	s, directory, options := &replicatedStore{}, r.config.Directory, r.config.Store
	options.FS, options.Logger, options.Replicator = directory.FS, r.config.Logger, s
	var err error
	if s.Store, err = keystore.Open(directory.Join(keystoreDirectory), options); err != nil {
		return nil, err
	}
	return s, nil
}

// ReplicateCommit implements keystore.Replicator.
func (s *replicatedStore) ReplicateCommit(record []byte) error {
	switch owner := s.owner.Load(); {
	case owner == nil:
		return fmt.Errorf("%w: it is a standby", keystore.ErrNotOwner)
	case record == nil:
		return owner.appendEntry(kindHeartbeat, nil)
	default:
		return owner.appendEntry(kindCommit, record)
	}
}

// ReplicateState implements keystore.Replicator.
func (s *replicatedStore) ReplicateState(entries map[string][]byte) (map[string][]byte, error) {
	if owner := s.owner.Load(); owner != nil {
		return owner.appendState(entries)
	}
	return nil, nil
}

// Abort implements keystore.Replicator.
func (s *replicatedStore) Abort(cause error) {
	if owner := s.owner.Load(); owner != nil {
		owner.abort(cause)
	}
}

// countDiskKeys sets Status.Keys, unless the keystore is absent or does not open. openDisk handles those cases.
func (r *Replica) countDiskKeys() {
	if _, err := r.config.Directory.FS.Stat(r.config.Directory.Join(keystoreDirectory)); err != nil {
		return
	}
	if store, err := r.openStore(); err == nil {
		r.updateStatus(func(status *Status) { status.Keys = store.Usage().Keys })
		_ = store.Close()
	}
}
