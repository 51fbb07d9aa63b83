package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
)

type runningPeer struct {
	peerID, listenAddr string
	log                *lockedBuffer
	// stop interrupts the peer and waits for it.
	stop func() commandResult
}

func (p runningPeer) getBootstrapAddr() string { return p.listenAddr + "/p2p/" + p.peerID }

func startPeer(t *testing.T, dataDirectory, listenAddr string, args ...string) runningPeer {
	args = append([]string{"peer", "--data-dir", dataDirectory, "--listen", listenAddr}, args...)
	ctx, interrupt := context.WithCancel(t.Context())
	output, outputWriter := io.Pipe()
	var process sync.WaitGroup
	var result commandResult
	log := &lockedBuffer{}
	process.Go(func() {
		result = runWithLog(ctx, nil, outputWriter, log, args...)
		_ = outputWriter.Close()
	})
	running := runningPeer{log: log, stop: func() commandResult { interrupt(); process.Wait(); return result }}
	t.Cleanup(func() { requireResult(t, running.stop(), 0) })
	_, err := fmt.Fscanf(output, "keysweep ready peer=%s listen=%s\n", &running.peerID, &running.listenAddr)
	require.NoError(t, err)
	return running
}

func TestPeersStoreAndRenewRecordsAcrossRestart(t *testing.T) {
	t.Setenv("KEYSWEEP_PROTOCOL", "/private/kad/1.0.0")
	firstDirectory, keyLines := t.TempDir(), apitest.FormatLines(apitest.NewKeys(20))
	first := startPeer(t, firstDirectory, loopbackMultiaddr)
	startPeer(t, t.TempDir(), "/ip4/127.0.0.1/udp/0/quic-v1", "--bootstrap", first.getBootstrapAddr())
	node := startNode(t, "--data-dir", t.TempDir(), "--api", "127.0.0.1:0", "--listen", loopbackMultiaddr,
		"--bootstrap", first.getBootstrapAddr(), "--interval", "2s")
	requireResult(t, runCommand(t, keyLines, "provide", "--api", node.api), 0)
	client, err := apiclient.New(node.api, "")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		verification, err := client.Verify(t.Context(), apitest.NewKeys(1)[0])
		require.NoError(collector, err)
		require.Equal(collector, 2, verification.Holders)
		stats, err := client.Stats(t.Context())
		require.NoError(collector, err)
		require.GreaterOrEqual(collector, stats.Totals.Renewals, uint64(2))
	}, time.Minute, 50*time.Millisecond)
	node.stop()
	first.stop()

	restarted := startPeer(t, firstDirectory, loopbackMultiaddr)
	require.Equal(t, first.peerID, restarted.peerID)
	require.Contains(t, restarted.stop().stderr, "records=20 providers=1")
}

func TestPeerNamesInvalidSetting(t *testing.T) {
	runningDirectory, nodeDirectory := t.TempDir(), t.TempDir()
	running := startPeer(t, runningDirectory, loopbackMultiaddr)
	require.NoError(t, os.Mkdir(filepath.Join(nodeDirectory, "keystore"), 0o700))
	t.Setenv("KEYSWEEP_DATA_DIR", t.TempDir())
	t.Setenv("KEYSWEEP_LISTEN", loopbackMultiaddr)
	for argument, expected := range map[string]string{
		"--data-dir=":                  "--data-dir is required",
		"--listen=":                    "--listen: a lookup peer needs",
		"--announce-addr=localhost":    "--announce-addr",
		"--bootstrap=/ip4/127.0.0.1":   "must have an address and a peer ID",
		"--protocol=kad":               `--protocol: "kad" must start with "/"`,
		"--record-ttl=0s":              "--record-ttl is 0s",
		"--max-records=0":              "--max-records is 0",
		"--max-records-per-provider=0": "--max-records-per-provider is 0",
	} {
		requireResult(t, runCommand(t, "", "peer", argument), exitUsage, expected)
	}
	requireResult(t, runCommand(t, "", "peer", "--listen", running.listenAddr), exitFailure, "--listen", "address already in use")
	requireResult(t, runCommand(t, "", "peer", "--data-dir", runningDirectory), exitFailure, "is locked")
	requireResult(t, runCommand(t, "", "peer", "--data-dir", nodeDirectory), exitFailure, "has a node's keystore")
}
