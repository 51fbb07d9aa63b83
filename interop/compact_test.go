package interop

import (
	"testing"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	certificateHash = "/certhash/uEiAkH5a4DPGKUuOBjYw0CgwjvcJCJMD2K_1aluKR_tpevQ"
	webSocketSuffix = "/tls/sni/192-0-2-1.k51qzi5uqu5dhb3p1l2ctbblbl2x8xkqfwsy0bmh4cdx3sy1xkz1z9oq7q7q7q.libp2p.invalid/ws"
)

// listKuboAddrs returns ten addresses with the forms and sizes of a public Kubo's. They are on
// loopback, because Kubo's LAN DHT drops others, and nothing dials them.
func listKuboAddrs() (addrs []multiaddr.Multiaddr) {
	for _, ip := range []string{"/ip4/127.0.0.1", "/ip6/::1"} {
		for _, suffix := range []string{
			"/tcp/1", "/tcp/1" + webSocketSuffix, "/udp/1/quic-v1", "/udp/1/webrtc-direct" + certificateHash,
			"/udp/1/quic-v1/webtransport" + certificateHash + certificateHash,
		} {
			addrs = append(addrs, multiaddr.StringCast(ip+suffix))
		}
	}
	return addrs
}

func TestServersReturnEveryAddressForCompactRecords(t *testing.T) {
	t.Parallel()
	// Neither identify nor a compact record carries the second gateway address, so it shows what the server kept of the full records.
	requireAddrsOfCompactRecords(t, append(listKuboAddrs(), multiaddr.StringCast("/ip4/127.0.0.1/tcp/2/http"), multiaddr.StringCast("/ip6/::1/tcp/2/http")))
}

func TestServersReturnTLSGatewayForRecordsWithOwnAddress(t *testing.T) {
	t.Parallel()
	// The long path makes a full record exceed the bound. Kubo's LAN DHT would drop a name.
	requireAddrsOfCompactRecords(t, []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/2/tls/http/http-path/gateway-of-the-archive")})
}

func requireAddrsOfCompactRecords(t *testing.T, addrs []multiaddr.Multiaddr) {
	for name, start := range map[string]func(*testing.T) *recordReader{
		"kad-dht": func(t *testing.T) *recordReader { return startServer(t, wanProtocol) },
		"Kubo": func(t *testing.T) *recordReader {
			return newRecordReader(t, newKuboNode(t, stockBinary).start().getAddr(), lanProtocol)
		},
		"js-libp2p": startJSServer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, keys := start(t), generateKeys(t, 20_000, multihash.SHA2_256)
			flags := []string{"--bitswap=false"}
			for _, addr := range addrs {
				flags = append(flags, "--announce-addr", addr.String())
			}
			daemon := startDaemon(t, server.serverAddr, server.protocol, flags...)

			daemon.provideKeys(keys...)

			require.EventuallyWithT(t, func(c *assert.CollectT) {
				require.GreaterOrEqual(c, daemon.getStats(c).Totals.Records, len(keys))
			}, bulkTimeout, time.Second)
			totals := daemon.getStats(t).Totals
			t.Logf("%.1f bytes per record", float64(totals.BytesSent)/float64(totals.Records))
			require.Less(t, totals.BytesSent, 100*totals.Records)
			records := server.listRecordAddrs(t, daemon.id, keys[:200]...)
			require.Len(t, records, 200)
			for _, returned := range records {
				require.Subset(t, returned, addrs)
			}
		})
	}
}
