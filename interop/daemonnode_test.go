package interop

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// daemonNode is a `keysweep serve` process.
type daemonNode struct {
	t          *testing.T
	api        string
	id         peer.ID
	listenAddr multiaddr.Multiaddr
}

// daemonStats is the part of keysweep's stats that the tests read.
type daemonStats struct {
	Protocol protocol.ID // only from the plugin
	Backlog  struct{ Peers int }
	Totals   struct {
		Records, Streams, Dials int
		BytesSent               int `json:"bytes_sent"`
		FailedVisits            int `json:"failed_visits"`
	}
}

func startDaemon(t *testing.T, bootstrapAddr string, protocolID protocol.ID, flags ...string) *daemonNode {
	args := []string{"serve", "--data-dir", t.TempDir(), "--api", "127.0.0.1:0", "--listen", loopbackAddr,
		"--bootstrap", bootstrapAddr, "--protocol", string(protocolID)}
	_, ready := startProcess(t, newCommand(t.Context(), daemonBinary, append(args, flags...)...), `keysweep ready api=(\S+) peer=(\S+) listen=(\S+)\n`)
	id, err := peer.Decode(ready[1])
	require.NoError(t, err)
	return &daemonNode{t: t, api: ready[0], id: id, listenAddr: multiaddr.StringCast(ready[2])}
}

func (n *daemonNode) provideKeys(keys ...cid.Cid) {
	var lines strings.Builder
	for _, key := range keys {
		fmt.Fprintln(&lines, key)
	}
	runCommand(n.t, newCommand(n.t.Context(), daemonBinary, "provide", "--api", n.api), lines.String())
}

func (n *daemonNode) getStats(t require.TestingT) (stats daemonStats) {
	output := runCommand(t, newCommand(n.t.Context(), daemonBinary, "stats", "--json", "--api", n.api), "")
	require.NoError(t, json.Unmarshal([]byte(output), &stats))
	return stats
}

// generateKeys returns count distinct CIDs with the hash function hashCode.
func generateKeys(t *testing.T, count int, hashCode uint64) []cid.Cid {
	keys := make([]cid.Cid, count)
	for index := range keys {
		hash, err := multihash.Sum(fmt.Append(nil, index), hashCode, -1)
		require.NoError(t, err)
		keys[index] = cid.NewCidV1(cid.Raw, hash)
	}
	return keys
}
