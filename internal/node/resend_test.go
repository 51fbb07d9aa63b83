package node_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// ledgerRefusingOwner keeps its lease, and fails each ledger checkpoint while isRefusing is set.
type ledgerRefusingOwner struct {
	expiringOwner
	isRefusing atomic.Bool
}

func (*ledgerRefusingOwner) ReplicateCommit([]byte) error { return nil }

func (o *ledgerRefusingOwner) ReplicateState(map[string][]byte) (map[string][]byte, error) {
	if o.isRefusing.Load() {
		return nil, node.ErrNotOwner
	}
	return nil, nil
}

func TestResendAllSucceedsOnlyOnceItIsStored(t *testing.T) {
	_, config := startServer(t)
	owner, keys := &ledgerRefusingOwner{}, generateKeys(t, 0, 1)
	owner.store = openReplicatedStore(t, owner)
	announcer := startAnnouncer(t, node.Options{Host: startHost(t), Lease: owner}, config)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	waitUntilFindable(t, announcer, keys[0])
	owner.isRefusing.Store(true)
	err := announcer.ResendAll(t.Context())
	owner.isRefusing.Store(false)
	require.ErrorIs(t, err, node.ErrNotOwner)
	require.NoError(t, announcer.ResendAll(t.Context()))
}

func TestLongResendKeepsItsKeysInRepair(t *testing.T) {
	t.Parallel()
	_, config := startServer(t)
	announcer, keys := startOnlineAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 400)
	require.NoError(t, announcer.Provide(t.Context(), keys...))
	for _, key := range keys {
		waitUntilFindable(t, announcer, key)
	}
	// The link now needs hours for the keys.
	limits := node.Limits{MaxConnections: config.MaxConnections, MaxDialRate: config.MaxDialRate, MaxBandwidth: 2}
	require.NoError(t, announcer.SetLimits(limits))
	sentCount := announcer.Stats().Totals.Records

	result, err := announcer.Resend(t.Context(), slices.Concat(keys, keys[:2], generateKeys(t, len(keys), 3)))
	require.NoError(t, err)
	require.Equal(t, node.ResendResult{Resent: int64(len(keys)), Absent: 5}, result)
	status, err := announcer.KeyStatus(t.Context(), keys[0])
	require.NoError(t, err)
	require.True(t, status.Findable, "the ledger, which repairs and renewals follow, must still cover the key")

	limits.MaxBandwidth = 0
	require.NoError(t, announcer.SetLimits(limits))
	waitUntil(t, func() bool { return announcer.Stats().Totals.Records >= sentCount+uint64(len(keys)) })
}
