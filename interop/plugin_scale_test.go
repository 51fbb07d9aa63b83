package interop

import (
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

const (
	largeNetworkSize = 1200
	firstImportSize  = 1000
	// firstAnnouncementTarget is the time from the start of an import until all of its blocks are findable.
	firstAnnouncementTarget = 15 * time.Second
	defaultDialRate         = 400
	minFindableHolders      = 15
)

// startLargeNetwork fills the servers' routing tables directly, because their lookups would take minutes.
func startLargeNetwork(t testing.TB) *serverNetwork {
	n := &serverNetwork{servers: map[peer.ID]*dht.IpfsDHT{}}
	for range largeNetworkSize {
		serverHost := newHost(t, libp2p.Transport(tcp.NewTCPTransport), libp2p.ResourceManager(&network.NullResourceManager{}), libp2p.DisableMetrics())
		server, err := dht.New(serverHost, dht.Mode(dht.ModeServer), dht.V1ProtocolOverride(lanProtocol), dht.DisableAutoRefresh())
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, server.Close()) })
		n.servers[server.PeerID()], n.ids = server, append(n.ids, server.PeerID())
	}
	for _, server := range n.servers {
		for _, index := range rand.Perm(len(n.ids)) {
			if other := n.servers[n.ids[index]]; other != server {
				if isAdded, _ := server.RoutingTable().TryAddPeer(other.PeerID(), true, false); isAdded {
					server.Host().Peerstore().AddAddrs(other.PeerID(), other.Host().Network().ListenAddresses(), peerstore.PermanentAddrTTL)
				}
			}
		}
	}
	return n
}

// measureFirstAnnouncement returns how long a new node of binary takes to import firstImportSize blocks and make them findable.
func (n *serverNetwork) measureFirstAnnouncement(t testing.TB, binary string) (*kuboNode, time.Duration) {
	node := newKuboNode(t, binary)
	node.run("bootstrap", "add", formatAddr(n.getBootstrapHost()))
	node.start("--routing=dhtclient")
	start := time.Now()
	_, root := node.addBlocks(firstImportSize)
	closest := map[string][]peer.ID{}
	for _, block := range append(strings.Fields(node.run("refs", "--recursive", root)), root) {
		key := string(cid.MustParse(block).Hash())
		closest[key] = slices.Clone(kbucket.SortClosestPeers(n.ids, kbucket.ConvertKey(key))[:bucketSize])
	}
	for key, servers := range closest {
		for n.countHolders(t, servers, multihash.Multihash(key)) < minFindableHolders {
			require.Less(t, time.Since(start), 3*stepTimeout, "time until every block is findable")
			time.Sleep(pollPeriod)
		}
	}
	return node, time.Since(start)
}

func (n *serverNetwork) countHolders(t testing.TB, servers []peer.ID, key multihash.Multihash) (count int) {
	for _, id := range servers {
		providers, err := n.servers[id].ProviderStore().GetProviders(t.Context(), key)
		require.NoError(t, err)
		count += min(len(providers), 1)
	}
	return count
}

// The target applies to the time that the default dial rate imposes. The elapsed time also depends on the machine's load.
func TestPluginDefaultsAllowPromptFirstAnnouncement(t *testing.T) {
	node, elapsed := startLargeNetwork(t).measureFirstAnnouncement(t, pluginBinary)
	dialCount := node.getProviderStats(t).Keysweep.Totals.Dials
	t.Logf("%d blocks were findable after %v and %d dials", firstImportSize, elapsed, dialCount)
	require.Less(t, time.Duration(dialCount)*time.Second/defaultDialRate, firstAnnouncementTarget)
	require.Less(t, elapsed, 5*firstAnnouncementTarget/2)
}

// BenchmarkFirstAnnouncement runs the plugin with its default limits. Run it with -benchtime=1x.
func BenchmarkFirstAnnouncement(b *testing.B) {
	servers := startLargeNetwork(b)
	for range 3 {
		b.Run(filepath.Base(pluginBinary), func(b *testing.B) {
			node, elapsed := servers.measureFirstAnnouncement(b, pluginBinary)
			totals := node.getProviderStats(b).Keysweep.Totals
			b.ReportMetric(elapsed.Seconds(), "s-to-findable")
			b.ReportMetric(float64(totals.Dials), "dials")
			b.ReportMetric(float64(totals.Records), "records")
			node.daemon.stop(b)
			usage := node.daemon.command.ProcessState
			b.ReportMetric((usage.UserTime() + usage.SystemTime()).Seconds(), "daemon-cpu-s")
		})
	}
}
