package node_test

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"testing"

	"github.com/libp2p/go-libp2p"
	dht "github.com/libp2p/go-libp2p-kad-dht"
	kbucket "github.com/libp2p/go-libp2p-kbucket"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"github.com/libp2p/go-libp2p/p2p/transport/tcp"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// These are formats of addresses that are reserved for documentation. Each server has its own, because libp2p limits the connections per address.
const (
	mappedIPv4 = "/ip4/192.0.2.%d"
	mappedIPv6 = "/ip6/2001:db8:%d::1"
	wrongIPv4  = "/ip4/198.51.100.%d"
)

var mappedPrefixes = map[string]netip.Prefix{mappedIPv4: netip.MustParsePrefix("192.0.2.0/24"), mappedIPv6: netip.MustParsePrefix("2001:db8::/32")}

// mappedDialer connects to the same port of 127.0.0.1 for an address of the format reachableIP. Other addresses fail with err.
type mappedDialer struct {
	reachableIP string
	err         error
}

func (d mappedDialer) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	target := netip.MustParseAddrPort(address)
	if !mappedPrefixes[d.reachableIP].Contains(target.Addr()) {
		return nil, &net.OpError{Op: "dial", Err: d.err}
	}
	return new(net.Dialer).DialContext(ctx, "tcp4", fmt.Sprint("127.0.0.1:", target.Port()))
}

func startMappedHost(t *testing.T, dialer mappedDialer, options ...libp2p.Option) host.Host {
	h, err := libp2p.New(append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableRelay(), libp2p.DisableMetrics(),
		libp2p.Transport(tcp.NewTCPTransport, tcp.WithDialerForAddr(func(multiaddr.Multiaddr) (tcp.ContextDialer, error) { return dialer, nil })))...)
	require.NoError(t, err)
	t.Cleanup(func() { h.Close() })
	return h
}

// startMappedServers starts unmodified servers that cannot dial. Server i advertises the IP addresses listIPs(i).
func startMappedServers(t *testing.T, count int, listIPs func(index int) []string) (servers []*dht.IpfsDHT) {
	for index := range count {
		h := startMappedHost(t, mappedDialer{err: syscall.ECONNREFUSED}, libp2p.AddrsFactory(func(listenAddrs []multiaddr.Multiaddr) (addrs []multiaddr.Multiaddr) {
			for _, listenAddr := range listenAddrs {
				for _, ip := range listIPs(index) {
					addrs = append(addrs, slices.Concat(multiaddr.StringCast(fmt.Sprintf(ip, index+1)), listenAddr[1:]))
				}
			}
			return addrs
		}))
		server, err := dht.New(h, dht.Mode(dht.ModeServer), dht.DisableAutoRefresh())
		require.NoError(t, err)
		t.Cleanup(func() { server.Close() })
		servers = append(servers, server)
	}
	for _, other := range servers {
		info := host.InfoFromHost(other.Host())
		for _, server := range servers {
			if server != other {
				server.Host().Peerstore().AddAddrs(info.ID, info.Addrs, peerstore.PermanentAddrTTL)
				_, _ = server.RoutingTable().TryAddPeer(info.ID, true, false) // A full bucket refuses it.
			}
		}
	}
	return servers
}

func startMappedAnnouncer(t *testing.T, dialer mappedDialer, bootstrap ...*dht.IpfsDHT) *node.Node {
	config := node.DefaultConfig()
	config.DataDir, config.AnnounceAddrs = t.TempDir(), []multiaddr.Multiaddr{multiaddr.StringCast(fmt.Sprintf(dialer.reachableIP+"/tcp/1", 250))}
	for _, server := range bootstrap {
		config.Bootstrap = append(config.Bootstrap, *host.InfoFromHost(server.Host()))
	}
	return startAnnouncer(t, node.Options{Host: startMappedHost(t, dialer)}, config)
}

// requireFindable waits until each key is on 15 of its 20 closest servers, and then verifies some keys.
func requireFindable(t *testing.T, announcer *node.Node, servers []*dht.IpfsDHT, keys []multihash.Multihash) {
	var ids []peer.ID
	for _, server := range servers {
		ids = append(ids, server.PeerID())
	}
	for _, key := range keys {
		closest := kbucket.SortClosestPeers(ids, kbucket.ConvertKey(string(key)))[:20]
		waitUntil(t, func() bool {
			return len(slices.DeleteFunc(slices.Clone(closest), func(id peer.ID) bool { return !hasRecord(servers[slices.Index(ids, id)], key) })) >= 15
		})
	}
	for _, key := range keys[:3] {
		waitUntil(t, func() bool {
			verification, err := announcer.Verify(t.Context(), key)
			require.NoError(t, err)
			return verification.Findable
		})
	}
}

func TestHostWithOneIPFamilyAnnouncesToTheServersThatItReaches(t *testing.T) {
	// Each case gives the IP addresses of five servers, of which the node reaches the first two or four.
	for reachableIP, serverIPs := range map[string][][]string{
		mappedIPv6: {{mappedIPv4, mappedIPv6}, {mappedIPv6}, {mappedIPv4}, {mappedIPv4}, {mappedIPv4}},
		mappedIPv4: {{mappedIPv4, mappedIPv6}, {mappedIPv4}, {mappedIPv4}, {mappedIPv4}, {mappedIPv6}},
	} {
		t.Run(reachableIP[1:4], func(t *testing.T) {
			t.Parallel()
			servers := startMappedServers(t, mappedServerCount, func(index int) []string { return serverIPs[index%5] })
			announcer, keys := startMappedAnnouncer(t, mappedDialer{reachableIP, syscall.ENETUNREACH}, servers[0]), generateKeys(t, 0, 100)

			require.NoError(t, announcer.Provide(t.Context(), keys...))

			var reachable []*dht.IpfsDHT
			for index, server := range servers {
				if slices.Contains(serverIPs[index%5], reachableIP) {
					reachable = append(reachable, server)
				}
			}
			requireFindable(t, announcer, reachable, keys)
			stats := announcer.Stats()
			require.True(t, stats.Network.Online)
			require.Greater(t, stats.Network.UnroutablePeers, (len(servers)-len(reachable))/2)
			require.Zero(t, stats.Totals.RefusedDials)
		})
	}
}

const mappedServerCount = 120

// A peer's first backoff is over a minute, so this passes only if other addresses end it.
func TestWrongAddressesFromOneBootstrapPeerDelayNoKey(t *testing.T) {
	t.Parallel()
	servers := startMappedServers(t, mappedServerCount/2, func(int) []string { return []string{mappedIPv4} })
	for index, other := range servers[1:] {
		servers[0].Host().Peerstore().ClearAddrs(other.PeerID())
		servers[0].Host().Peerstore().AddAddr(other.PeerID(), multiaddr.StringCast(fmt.Sprintf(wrongIPv4+"/tcp/1", index+1)), peerstore.PermanentAddrTTL)
	}
	announcer, keys := startMappedAnnouncer(t, mappedDialer{mappedIPv4, syscall.ECONNREFUSED}, servers[:4]...), generateKeys(t, 0, 100)

	require.NoError(t, announcer.Provide(t.Context(), keys...))

	requireFindable(t, announcer, servers, keys)
}
