package localcluster_test

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/retrieval/fetch"
	"github.com/keysweep/keysweep/internal/retrieval/gateway/gatewaytest"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

func TestEveryMemberServesTheBlocksOfAllShardsButNoDeniedOne(t *testing.T) {
	t.Parallel()
	source := gatewaytest.Start(t)
	c := startCluster(t, startBucket(t), 2, startLookupPeer(t), "--providers="+localcluster.FormatProviders(t.TempDir(), 2, []string{source.Addr.String()}, "main"))
	var keys []cid.Cid
	var lines string
	for number := range 12 {
		keys = append(keys, source.AddBlock(fmt.Append(nil, "block ", number)))
		lines += keys[number].String() + "\n"
	}
	c.runCommand(0, lines, "provide", "--wait", "1m")
	c.runCommand(0, "", "deny", keys[0].String())
	for _, shard := range c.waitUntilSettled().Shards {
		require.Positive(t, shard.Keys)
	}
	for _, member := range c.Members {
		var api, id, addr string
		_, err := fmt.Sscanf(member.ReadyLine, "keysweep ready api=%s peer=%s listen=%s", &api, &id, &addr)
		require.NoError(t, err)
		info, err := peer.AddrInfoFromString(addr + "/p2p/" + id)
		require.NoError(t, err)
		client, err := fetch.NewClient(*info, waitTimeout, nil)
		require.NoError(t, err)
		defer client.Close()
		for index, key := range keys {
			_, err := client.FetchBlock(t.Context(), key)
			require.Equal(t, index > 0, err == nil, "key %d at %s: %v", index, member.Address, err)
		}
	}
	c.runCommand(0, "", "verify", "--fetch", keys[1].String())
}
