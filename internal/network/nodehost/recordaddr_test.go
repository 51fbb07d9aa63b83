package nodehost

import (
	"fmt"
	"strings"
	"testing"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func TestOwnAliasIsOneUnambiguousAddress(t *testing.T) {
	for hostAddrs, expected := range map[string]string{
		"/ip4/10.0.0.1/tcp/1 /ip4/11.0.0.1/udp/1/quic-v1 /ip4/11.0.0.1/tcp/1 /ip6/2a00::1/tcp/1": "[/dns4/11.0.0.1/tcp/1]",
		"/ip6/2a00::1/udp/1/quic-v1 /ip4/11.0.0.1/tcp/443/https":                                 "[/dns6/2a00::1/udp/1/quic-v1]",
		"/dns4/node.example.org/tcp/1":                                                           "[/dns/node.example.org/tcp/1]",
		"/ip4/10.0.0.1/tcp/1 /ip4/10.0.0.1/udp/1/quic-v1":                                        "[/dns4/10.0.0.1/tcp/1]",
		"/ip4/10.0.0.1/tcp/1 /ip4/127.0.0.1/tcp/1":                                               "[]",
		"": "[]",
	} {
		var addrs []multiaddr.Multiaddr
		for text := range strings.FieldsSeq(hostAddrs) {
			addrs = append(addrs, multiaddr.StringCast(text))
		}
		require.Equal(t, expected, fmt.Sprint(selectOwnAlias(addrs)))
	}
}
