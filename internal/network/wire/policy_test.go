package wire

import (
	"context"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
	madns "github.com/multiformats/go-multiaddr-dns"
	"github.com/stretchr/testify/require"
)

// These addresses are only ever parsed. The policies in this file have no host and a mock resolver.
const (
	publicAddr   = "/ip4/1.2.3.4/tcp/1"
	privateAddr  = "/ip4/10.0.0.1/tcp/1"
	loopbackAddr = "/ip4/127.0.0.1/tcp/1"
	// mixedName and mixedRecord resolve to all three.
	mixedName   = "/dns4/mixed.invalid/tcp/1"
	mixedRecord = "/dnsaddr/mixed.invalid"
)

func newOfflinePolicy(t testing.TB, bootstrapAddrs ...string) *addrPolicy {
	policy := newAddrPolicy(nil, Config{
		DialTimeout: time.Minute,
		Bootstrap:   func() []peer.AddrInfo { return []peer.AddrInfo{{Addrs: parseAddrs(bootstrapAddrs...)}} },
	})
	resolver, err := madns.NewResolver(madns.WithDefaultResolver(&madns.MockResolver{
		IP:  map[string][]net.IPAddr{"mixed.invalid": {{IP: net.IP{1, 2, 3, 4}}, {IP: net.IP{10, 0, 0, 1}}, {IP: net.IP{127, 0, 0, 1}}}},
		TXT: map[string][]string{"_dnsaddr.mixed.invalid": {"dnsaddr=" + mixedName}},
	}))
	require.NoError(t, err)
	policy.resolver = swarm.ResolverFromMaDNS{Resolver: resolver}
	return policy
}

func TestLearnedAddressesStayWithinScope(t *testing.T) {
	all := []string{publicAddr, privateAddr, loopbackAddr}
	cases := []struct {
		bootstrap []string
		source    scope
		expected  []string
	}{
		{all, publicScope, all[:1]},
		{all, 0, all[:1]},
		{all, privateScope, all[:2]},
		{all, loopbackScope, all},
		{[]string{publicAddr}, loopbackScope, all[:1]},
		{[]string{privateAddr}, privateScope, all[:2]},
		{[]string{loopbackAddr}, loopbackScope, []string{publicAddr, loopbackAddr}},
	}
	for _, c := range cases {
		for _, learned := range [][]string{all, {mixedName}, {mixedRecord}} {
			policy := newOfflinePolicy(t, c.bootstrap...)
			target := peer.AddrInfo{Addrs: policy.filterLearnedAddrs(parseAddrs(learned...), c.source)}
			dialed, err := policy.resolveAddrs(t.Context(), target)
			require.NoError(t, err)
			require.Equal(t, parseAddrs(c.expected...), dialed, "case %v, learned %v", c, learned)
		}
	}
}

func TestPublicPeerCannotReferToDisguisedAddresses(t *testing.T) {
	policy := newOfflinePolicy(t, publicAddr, privateAddr, loopbackAddr)
	for _, addr := range []string{
		"/ip4/0.0.0.0/tcp/1", "/ip6/::/tcp/1", "/ip6/::1/tcp/1", "/ip6/::ffff:127.0.0.1/tcp/1", "/ip6/::ffff:10.0.0.1/tcp/1",
		"/ip4/169.254.0.1/tcp/1", "/ip6zone/lo/ip6/fe80::1/tcp/1", "/ip6/fd00::1/tcp/1", "/ip4/100.64.0.1/tcp/1",
		"/ip4/224.0.0.1/udp/1/quic-v1", "/unix/tmp/socket", "/tcp/1", publicAddr + "/p2p-circuit", privateAddr + publicAddr,
		"/ip4/192.0.2.1/tcp/1" + publicAddr,
	} {
		require.Empty(t, policy.filterLearnedAddrs(parseAddrs(addr), publicScope), addr)
	}
}

func TestBootstrapNameSetsTheScope(t *testing.T) {
	policy, private := newOfflinePolicy(t, mixedName), peer.AddrInfo{Addrs: parseAddrs(privateAddr)}
	_, err := policy.resolveAddrs(t.Context(), private)
	require.ErrorContains(t, err, "scope")

	addrs, err := policy.resolveAddrs(t.Context(), peer.AddrInfo{Addrs: parseAddrs(mixedName)})

	require.NoError(t, err)
	require.Len(t, addrs, 3)
	_, err = policy.resolveAddrs(t.Context(), private)
	require.NoError(t, err)
}

func TestRecordAddrsAreUsableAndFitAFrame(t *testing.T) {
	hostAddrs := parseAddrs("/ip4/0.0.0.0/tcp/1", loopbackAddr, privateAddr, publicAddr)
	require.Equal(t, parseAddrs(publicAddr), selectRecordAddrs(hostAddrs, publicScope))
	require.Equal(t, parseAddrs(publicAddr, loopbackAddr), selectRecordAddrs(hostAddrs, publicScope|loopbackScope))
	require.Empty(t, selectRecordAddrs(hostAddrs[:3], publicScope))
	for port := range 1000 {
		hostAddrs = append(hostAddrs, multiaddr.StringCast(fmt.Sprintf("/ip4/1.2.3.4/tcp/%d", port+2)))
	}
	require.Len(t, selectRecordAddrs(hostAddrs[:104], publicScope), 101)
	require.LessOrEqual(t, newRecordTemplate(peer.ID(make([]byte, maxPeerIDLength)), selectRecordAddrs(hostAddrs, publicScope)).recordSize, maxRecordSize)
}

func TestGaterAllowsOnlyTheScopesOfBootstrapPeers(t *testing.T) {
	const reservedAddr = "/ip4/240.0.0.1/tcp/1"
	for _, bootstrap := range []string{publicAddr, privateAddr, loopbackAddr, reservedAddr} {
		gater, err := NewScopeGater([]peer.AddrInfo{{ID: "bootstrap", Addrs: parseAddrs(bootstrap)}}, nil)
		require.NoError(t, err)
		for _, addr := range []string{publicAddr, privateAddr, loopbackAddr, reservedAddr, "/ip4/169.254.0.1/tcp/1"} {
			require.Equal(t, addr == publicAddr || addr == bootstrap, gater.InterceptAddrDial("other", multiaddr.StringCast(addr)), addr)
		}
	}
}

type remoteAddr struct {
	network.ConnMultiaddrs
	addr string
}

func (r remoteAddr) RemoteMultiaddr() multiaddr.Multiaddr { return multiaddr.StringCast(r.addr) }

func TestFirstPeerDialsPrivateAddressesOnlyWherePeersConnectedFrom(t *testing.T) {
	gater, err := NewScopeGater(nil, parseAddrs("/ip4/0.0.0.0/tcp/1"))
	require.NoError(t, err)
	require.True(t, gater.InterceptSecured(network.DirInbound, "neighbour", remoteAddr{addr: "/ip4/10.0.0.1/tcp/50000"}))

	for _, addr := range []string{publicAddr, privateAddr, loopbackAddr, "/ip4/10.0.0.2/tcp/1"} {
		require.Equal(t, addr == publicAddr, gater.InterceptAddrDial("other", multiaddr.StringCast(addr)), addr)
		require.Equal(t, addr == publicAddr || addr == privateAddr, gater.InterceptAddrDial("neighbour", multiaddr.StringCast(addr)), addr)
	}
	gater, err = NewScopeGater(nil, parseAddrs("/ip4/10.0.0.2/tcp/1"))
	require.NoError(t, err)
	require.True(t, gater.InterceptAddrDial("other", multiaddr.StringCast(privateAddr)))
	require.False(t, gater.InterceptAddrDial("other", multiaddr.StringCast(loopbackAddr)))
}

func TestOverlayNetworkIsDialledAndAnnounced(t *testing.T) {
	for _, addr := range []string{"/ip6/200::1/tcp/1", "/ip4/240.0.0.1/tcp/1"} {
		policy, expected := newOfflinePolicy(t, addr), parseAddrs(addr)
		require.Equal(t, expected, policy.filterLearnedAddrs(parseAddrs(addr), getScope(expected[0])))
		require.Equal(t, expected, selectRecordAddrs(expected, policy.getAllowedScopes()))
		require.Empty(t, policy.filterLearnedAddrs(parseAddrs(addr), publicScope))
	}
}

// faultyResolver never answers an IP lookup, and answers each TXT lookup with 40 nested records.
type faultyResolver struct{ lookupCount int }

func (*faultyResolver) LookupIPAddr(ctx context.Context, _ string) ([]net.IPAddr, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func (r *faultyResolver) LookupTXT(context.Context, string) (records []string, _ error) {
	r.lookupCount++
	for index := range 40 {
		records = append(records, fmt.Sprintf("dnsaddr=/dnsaddr/%d.invalid", index))
	}
	return records, nil
}

func TestFaultyNamesHaveBoundedCost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		policy, faulty, start := newOfflinePolicy(t, publicAddr), new(faultyResolver), time.Now()
		resolver, err := madns.NewResolver(madns.WithDefaultResolver(faulty))
		require.NoError(t, err)
		policy.resolver = swarm.ResolverFromMaDNS{Resolver: resolver}
		addrs, err := policy.resolveAddrs(t.Context(), peer.AddrInfo{Addrs: parseAddrs(mixedRecord, mixedName, publicAddr)})
		require.NoError(t, err)
		require.Equal(t, parseAddrs(publicAddr), addrs)
		require.Equal(t, maxDNSAddrLookups, faulty.lookupCount)
		require.Equal(t, policy.resolveTimeout/optionalNameDivisor, time.Since(start))
	})
}

func TestSavedScopeLastsUntilItsBootstrapNameIsRemovedOrResolves(t *testing.T) {
	first := &Network{policy: newOfflinePolicy(t, mixedName)}
	_, err := first.policy.resolveAddrs(t.Context(), peer.AddrInfo{Addrs: parseAddrs(mixedName)})
	require.NoError(t, err)
	restorePolicy := func(bootstrapAddr string) *addrPolicy {
		n := &Network{policy: newOfflinePolicy(t, bootstrapAddr)}
		n.RestoreNameScopes(first.GetNameScopes())
		return n.policy
	}
	require.Equal(t, publicScope, restorePolicy("/dns4/other.invalid/tcp/1").getAllowedScopes())

	policy := restorePolicy(mixedName)
	policy.bootstrapNames.recordResolution(parseAddrs(mixedName)[0], nil)
	require.Equal(t, publicScope|privateScope|loopbackScope, policy.getAllowedScopes())
	policy.bootstrapNames.recordResolution(parseAddrs(mixedName)[0], parseAddrs(publicAddr))
	require.Equal(t, publicScope, policy.getAllowedScopes())
}
