package connpool_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/connpool"
)

func TestPoolsOfAGroupShareOneCap(t *testing.T) {
	t.Parallel()
	group, err := connpool.NewGroup(connpool.Limits{MaxConnections: 4, MaxDialRate: 1000})
	require.NoError(t, err)
	firstHost, secondHost := newDedicatedHost(t, 4), newDedicatedHost(t, 4)
	first, second := newPoolInGroup(t, firstHost, group), newPoolInGroup(t, secondHost, group)
	require.Equal(t, 2, group.Usage().MaxSessions, "each host reserves one inbound connection")

	oldest, newer := newPlainHost(t), newPlainHost(t)
	requireVisit(t, first, oldest, true)
	requireVisit(t, first, newer, true)
	requireVisit(t, second, newer, true)

	require.False(t, isConnected(firstHost, oldest))
	require.True(t, isConnected(firstHost, newer))
	usage := group.Usage()
	require.Equal(t, 2, usage.Connections)
	require.EqualValues(t, 3, usage.Dials)
}
