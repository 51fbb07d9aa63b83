package httpaddr

import (
	"testing"

	"github.com/ipfs/boxo/bitswap/network"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func TestAliasDiffersAndResolvesToTheSameURL(t *testing.T) {
	for _, text := range []string{
		"/dns4/gateway.invalid/tcp/443/tls/http",
		"/dns/gateway.invalid/https",
		"/ip6/::1/tcp/8443/https",
		"/ip4/127.0.0.1/tcp/443/tls/https",
		"/ip4/127.0.0.1/tcp/443/tls/sni/gateway.invalid/http",
		"/ip4/127.0.0.1/tcp/443/tls/sni/gateway.invalid/https",
		"/dns4/gateway.invalid/tcp/443/tls/http/http-path/blocks",
	} {
		addr := multiaddr.StringCast(text)
		alias := GetAlias(addr)
		require.Equal(t, text, addr.String(), "GetAlias modified its argument")
		require.False(t, addr.Equal(alias), text)
		expected, err := network.ExtractHTTPAddress(addr)
		require.NoError(t, err)
		actual, err := network.ExtractHTTPAddress(alias)
		require.NoError(t, err)
		require.Equal(t, expected.URL, actual.URL)
		require.Equal(t, expected.SNI, actual.SNI)
	}
}

func TestListAliasesOmitsAnnouncedAndPlainAddresses(t *testing.T) {
	var addrs []multiaddr.Multiaddr
	for _, text := range []string{"/dns/a.invalid/https", "/dns/a.invalid/tls/http", "/ip4/127.0.0.1/tcp/80/http", "/ip4/127.0.0.1/tcp/443/tls/ws"} {
		addrs = append(addrs, multiaddr.StringCast(text))
	}
	require.Empty(t, ListAliases(addrs))
	require.Equal(t, addrs[1:2], ListAliases(addrs[:1]))
}

func TestUsableAddressIsAGatewayIfOneIsAnnounced(t *testing.T) {
	parse := func(texts ...string) (addrs []multiaddr.Multiaddr) {
		for _, text := range texts {
			addrs = append(addrs, multiaddr.StringCast(text))
		}
		return addrs
	}
	const gateway, listener = "/dns/a.invalid/tls/http", "/ip4/127.0.0.1/tcp/4301"
	require.True(t, IncludesUsable(parse(listener, gateway), parse(gateway)))
	require.True(t, IncludesUsable(parse("/dns/a.invalid/https"), parse(gateway)))
	require.True(t, IncludesUsable(parse(gateway), parse(gateway+"/p2p/QmYyQSo1c1Ym7orWxLYvCrM2EmxFTANf8wXmmE7DWjhx5N")))
	require.True(t, IncludesUsable(parse(listener), parse(listener)))
	require.False(t, IncludesUsable(parse(listener, "/dns/old.invalid/tls/http"), parse(listener, gateway)))
	require.False(t, IncludesUsable(nil, parse(listener)))
}
