package interop

import (
	"testing"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// From its second dial on, the daemon starts the Noise handshake before the server has accepted it, and sends no identify request.
func TestServersAcceptRedials(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *recordReader{
		"Kubo": func(t *testing.T) *recordReader {
			return newRecordReader(t, newKuboNode(t, stockBinary).start().getAddr(), lanProtocol)
		},
		"js-libp2p": startJSServer,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server, keys := start(t), generateKeys(t, 100, multihash.SHA2_256)
			// With one connection the daemon keeps none open between two probes.
			daemon := startDaemon(t, server.serverAddr, server.protocol, "--max-connections=1", "--interval=1m")
			daemon.provideKeys(keys[0])
			require.EventuallyWithT(t, func(c *assert.CollectT) {
				require.GreaterOrEqual(c, daemon.getStats(c).Totals.Dials, 4)
			}, bulkTimeout, time.Second)

			daemon.provideKeys(keys[1:]...)

			waitUntil(t, func(c *assert.CollectT) { require.Len(c, server.listRecordAddrs(c, daemon.id, keys...), len(keys)) })
			require.Zero(t, daemon.getStats(t).Totals.FailedVisits)
		})
	}
}
