package interop

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/config"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// recordLog is a LAN DHT server that logs the ADD_PROVIDER messages that it receives.
type recordLog struct {
	serverAddr string
	mutex      sync.Mutex
	counts     map[string]int
	addrs      []multiaddr.Multiaddr
}

func startRecordLog(t *testing.T) *recordLog {
	log := &recordLog{counts: map[string]int{}}
	server, err := dht.New(newHost(t), dht.Mode(dht.ModeServer), dht.V1ProtocolOverride(lanProtocol), dht.OnRequestHook(log.appendRequest))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, server.Close()) })
	log.serverAddr = formatAddr(server.Host())
	return log
}

func (l *recordLog) appendRequest(_ context.Context, _ network.Stream, request *pb.Message) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if request.Type == pb.Message_ADD_PROVIDER {
		l.counts[string(request.Key)]++
		l.addrs = append(l.addrs, request.ProviderPeers[0].Addresses()...)
	}
}

func (l *recordLog) countMessages(key cid.Cid) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counts[string(key.Hash())]
}

func (l *recordLog) listAddrs() []multiaddr.Multiaddr {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.addrs)
}

func (l *recordLog) waitForMessages(t *testing.T, key cid.Cid, minCount int) {
	t.Helper()
	waitUntil(t, func(c *assert.CollectT) { require.GreaterOrEqual(c, l.countMessages(key), minCount) })
}

const isIdle = `Findable: +100.00%\nBacklog: +0 records`

func TestPluginProvideCommandsResendSavedKey(t *testing.T) {
	t.Parallel()
	node, server := newKuboNode(t, pluginBinary), startRecordLog(t)
	file := node.addFile()
	node.start().connectTo(server.serverAddr)
	server.waitForMessages(t, file.leaf, 1)
	node.waitForStat(isIdle)
	rootCount := server.countMessages(file.root)
	for _, command := range [][]string{{"provide", "once"}, {"routing", "provide"}} {
		leafCount := server.countMessages(file.leaf)
		node.run(append(command, file.leaf.String())...)
		server.waitForMessages(t, file.leaf, leafCount+1)
		node.waitForStat(isIdle)
	}
	require.Equal(t, rootCount, server.countMessages(file.root))
}

func TestPluginResendsAtStartOnlyWithoutResume(t *testing.T) {
	t.Parallel()
	node, server := newKuboNode(t, pluginBinary), startRecordLog(t)
	// A new port would cost one record, of any key.
	node.run("config", "--json", "Addresses.Announce", fmt.Sprintf(`[%q]`, newHost(t).Addrs()[0]))
	node.run("bootstrap", "add", server.serverAddr)
	leaf := node.addFile().leaf
	runUntilIdle := func() (leafCount int) {
		server.waitForMessages(t, node.start().addFile().leaf, 1)
		node.waitForStat(isIdle)
		node.daemon.stop(t)
		return server.countMessages(leaf)
	}
	initialCount := runUntilIdle()
	require.Equal(t, initialCount, runUntilIdle())
	node.run("config", "--json", "Provide.DHT.ResumeEnabled", "false")
	require.Equal(t, initialCount+1, runUntilIdle())
}

// The server would also learn the addresses from identify, so this reads them from the records.
func TestPluginRecordsCarryEveryAddress(t *testing.T) {
	t.Parallel()
	node, server := newKuboNode(t, pluginBinary), startRecordLog(t)
	node.editConfig(func(c *config.Config) {
		c.Addresses.Swarm = nil
		for _, transport := range []string{"tcp/0", "tcp/0/ws", "udp/0/quic-v1", "udp/0/quic-v1/webtransport", "udp/0/webrtc-direct"} {
			c.Addresses.Swarm = append(c.Addresses.Swarm, "/ip4/127.0.0.1/"+transport, "/ip4/127.0.0.2/"+transport)
		}
	})
	leaf := node.addFile().leaf
	node.start().connectTo(server.serverAddr)
	server.waitForMessages(t, leaf, 1)
	node.waitForStat(isIdle)
	byteCount := 0
	for _, text := range strings.Fields(node.run("id", "--format=<addrs>")) {
		addr, _ := peer.SplitAddr(multiaddr.StringCast(text))
		require.True(t, multiaddr.Contains(server.listAddrs(), addr), "no record has %s", addr)
		byteCount += len(addr.Bytes())
	}
	require.Greater(t, byteCount, 256)
}
