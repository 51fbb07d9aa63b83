package replica

import (
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// Offline holds the keystore of a Replica that does not use its bucket. It refuses every commit, and writes state entries only to the disk.
type Offline struct {
	store *keystore.Store
	check func() error
}

// OpenOffline opens the keystore, which must end at commit. It must not overlap Acquire or an open Owner.
// check fails unless no process can confirm a call of the shard. It must not block.
func (r *Replica) OpenOffline(commit keystore.Sequence, check func() error) (*Offline, error) {
	opened, err := r.openStore()
	if err != nil {
		return nil, err
	} else if last := opened.GetLastCommit(); last < commit {
		return nil, errors.Join(fmt.Errorf("the keystore ends at commit %d, expected %d", last, commit), opened.Close())
	}
	return &Offline{opened.Store, check}, nil
}

// GetStore returns the keystore. Close closes it.
func (o *Offline) GetStore() *keystore.Store { return o.store }

// CheckLease returns an error that wraps keystore.ErrNotOwner if the check of OpenOffline fails, or the store has lost data.
func (o *Offline) CheckLease() error {
	err := o.check()
	if len(o.store.ListDamage()) > 0 {
		err = errStoreDamaged
	}
	if err != nil {
		return fmt.Errorf("%w: %s", keystore.ErrNotOwner, err.Error())
	}
	return nil
}

// GetLease is that of an Owner without a claim.
func (o *Offline) GetLease() ownership.Lease {
	return ownership.Lease{History: o.store.GetReplication().History, FindTerm: o.store.FindTerm}
}

// Close closes the keystore.
func (o *Offline) Close() error { return o.store.Close() }
