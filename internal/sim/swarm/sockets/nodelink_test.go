package sockets

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
)

func TestShardsShareTheLinkOfEachNode(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		for _, node := range []peer.ID{"a", "a", "a"} {
			links := &nodeLinks{directory: directory, bandwidth: 1000, busyUntil: map[peer.ID]*atomic.Int64{}}
			require.NoError(t, links.waitForBytes(t.Context(), node, 2000))
			require.NoError(t, links.waitForBytes(t.Context(), "b", 1), "another node has its own link")
		}
		require.Equal(t, 6*time.Second-linkBurst, time.Since(start))
	})
}
