package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// expiringOwner loses its lease with its first commit, as an owner does that is paused just then.
type expiringOwner struct {
	isExpired    atomic.Bool
	refusalCount atomic.Int64
	store        *keystore.Store
}

func (o *expiringOwner) ReplicateCommit([]byte) error {
	o.isExpired.Store(true)
	return nil
}

func (o *expiringOwner) CheckLease() error {
	if !o.isExpired.Load() {
		return nil
	}
	o.refusalCount.Add(1)
	return keystore.ErrNotOwner
}

func (*expiringOwner) ReplicateState(map[string][]byte) (map[string][]byte, error) { return nil, nil }
func (*expiringOwner) Abort(error)                                                 {}
func (o *expiringOwner) GetStore() *keystore.Store                                 { return o.store }
func (*expiringOwner) GetLease() ownership.Lease                                   { return ownership.Lease{History: "test"} }

func openReplicatedStore(t *testing.T, replicator keystore.Replicator) *keystore.Store {
	store, err := keystore.Open(t.TempDir(), keystore.Options{Replicator: replicator})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestNodeWithoutLeaseSendsNoRecord(t *testing.T) {
	server, config := startServer(t)
	owner, keys := &expiringOwner{}, generateKeys(t, 0, 1)
	owner.store = openReplicatedStore(t, owner)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t), Lease: owner}, config)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntil(t, func() bool { return owner.refusalCount.Load() > 0 || hasRecord(server, keys[0]) })
	require.False(t, hasRecord(server, keys[0]))
	require.ErrorIs(t, announcer.Remove(t.Context(), keys...), node.ErrNotOwner)
}
