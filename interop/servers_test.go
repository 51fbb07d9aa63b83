package interop

import (
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pipelinedKeyCount = 100_000

func TestKuboServerStoresPipelinedRecords(t *testing.T) {
	t.Parallel()
	server := newRecordReader(t, newKuboNode(t, stockBinary).start().getAddr(), lanProtocol)
	requireDelivery(t, server, slices.Concat(generateKeys(t, pipelinedKeyCount, multihash.SHA2_256), generateOtherHashKeys(t)), nil)
}

func TestJSServerStoresPipelinedRecords(t *testing.T) {
	t.Parallel()
	requireDelivery(t, startJSServer(t), generateKeys(t, pipelinedKeyCount, multihash.SHA2_256), nil)
}

// js-libp2p resets the stream on every key that is not sha2-256.
func TestJSServerStoresRecordsBetweenRejectedKeys(t *testing.T) {
	t.Parallel()
	requireDelivery(t, startJSServer(t), generateKeys(t, pipelinedKeyCount, multihash.SHA2_256), generateOtherHashKeys(t))
}

func generateOtherHashKeys(t *testing.T) []cid.Cid {
	const blake2b256 = multihash.BLAKE2B_MIN + 31
	return slices.Concat(generateKeys(t, 3000, multihash.BLAKE3), generateKeys(t, 3000, multihash.SHA2_512), generateKeys(t, 3000, blake2b256))
}

func startJSServer(t *testing.T) *recordReader {
	_, ready := startProcess(t, newCommand(t.Context(), "node", "jsserver/server.js"), `listening on (\S+)\n`)
	return newRecordReader(t, ready[0], wanProtocol)
}

// requireDelivery provides both lists through a daemon with default settings, and reads back every accepted key.
func requireDelivery(t *testing.T, server *recordReader, acceptedKeys, rejectedKeys []cid.Cid) {
	daemon := startDaemon(t, server.serverAddr, server.protocol)
	start := time.Now()
	daemon.provideKeys(slices.Concat(rejectedKeys, acceptedKeys)...)
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		stats := daemon.getStats(c)
		require.GreaterOrEqual(c, stats.Totals.Records, len(acceptedKeys))
		require.Zero(c, stats.Backlog.Peers)
	}, bulkTimeout, time.Second)
	totals := daemon.getStats(t).Totals
	t.Logf("acknowledged after %v: %+v", time.Since(start).Round(time.Second), totals)

	for batch := range slices.Chunk(acceptedKeys, 2000) {
		// A busy js-libp2p server can drop the connection. Only that is retried, not a missing record.
		var recordCount int
		require.EventuallyWithT(t, func(c *assert.CollectT) { recordCount = server.countRecords(c, daemon.id, batch...) }, bulkTimeout, pollPeriod)
		require.Equal(t, len(batch), recordCount)
	}
	require.Less(t, totals.Streams, len(acceptedKeys)/100, "records are not pipelined")
}
