package node_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestCountFindableCountsEveryRepeatOfAKey(t *testing.T) {
	_, config := startServer(t)
	announcer, keys := startAnnouncer(t, node.Options{Host: startHost(t)}, config), generateKeys(t, 0, 5)
	require.NoError(t, announcer.Provide(t.Context(), keys[:3]...))
	waitUntil(t, func() bool {
		counts, err := announcer.CountFindable(t.Context(), slices.Concat(keys, keys[2:4]))
		return err == nil && counts == node.FindableCounts{Findable: 4, Absent: 3}
	})
}
