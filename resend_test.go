package keysweep_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/engine"
)

// ledgerRefusingOwner keeps its lease, and fails each ledger checkpoint while isRefusing is set.
type ledgerRefusingOwner struct {
	expiringOwner
	isRefusing atomic.Bool
}

func (*ledgerRefusingOwner) ReplicateCommit([]byte) error { return nil }

func (o *ledgerRefusingOwner) ReplicateState(map[string][]byte) (map[string][]byte, error) {
	if o.isRefusing.Load() {
		return nil, keysweep.ErrNotOwner
	}
	return nil, nil
}

func TestResendAllSucceedsOnlyOnceItIsStored(t *testing.T) {
	_, config := startServer(t)
	owner, keys := &ledgerRefusingOwner{}, generateKeys(t, 0, 1)
	announcer := startAnnouncer(t, engine.Parts{Host: startHost(t), Owner: owner}, config)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntilFindable(t, announcer, keys[0])
	owner.isRefusing.Store(true)
	err := announcer.ResendAll(t.Context())
	owner.isRefusing.Store(false)
	require.ErrorIs(t, err, keysweep.ErrNotOwner)
	require.NoError(t, announcer.ResendAll(t.Context()))
}
