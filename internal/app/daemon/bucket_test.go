package daemon

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

// replicatedDaemon is a daemon without peers, whose link to the bucket can be cut.
type replicatedDaemon struct {
	*apiclient.Client
	address, directory, readyLine string
	isDisconnected                atomic.Bool
}

// startReplicatedDaemon returns once the daemon has printed its ready line.
func startReplicatedDaemon(t *testing.T, objects *buckettest.Memory, identityFile string) *replicatedDaemon {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	d := &replicatedDaemon{address: listener.Addr().String()}
	d.Client, err = apiclient.New(d.address, "")
	require.NoError(t, err)
	link := buckettest.Link{Target: objects, Intercept: func(_ context.Context, send func() error) error {
		if d.isDisconnected.Load() {
			return errors.New("link is down")
		}
		return send()
	}}
	config := Config{Announcer: node.DefaultConfig(), FS: vfs.Default, IdentityFile: identityFile, Replication: BucketConfig{link, 2 * time.Second}}
	config.Announcer.DataDir, config.Announcer.Logger = t.TempDir(), slog.New(slog.DiscardHandler)
	config.Announcer.BootstrapFunc = func() []peer.AddrInfo { return nil }
	config.ListenAddrs = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/0"), multiaddr.StringCast("/ip4/127.0.0.1/udp/0/quic-v1")}
	output, outputWriter := io.Pipe()
	result := make(chan error, 1)
	go func() {
		defer outputWriter.Close()
		result <- Run(t.Context(), config, listener, outputWriter)
	}()
	t.Cleanup(func() { require.NoError(t, <-result) })
	d.directory = config.Announcer.DataDir
	d.readyLine, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	return d
}

func (d *replicatedDaemon) fetchText(t *testing.T, path string) string {
	response, err := http.Get("http://" + d.address + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestClientRetriesThroughFailover(t *testing.T) {
	objects, identityFile, keys := &buckettest.Memory{}, filepath.Join(t.TempDir(), "identity"), apitest.NewKeys(30)
	first, second := startReplicatedDaemon(t, objects, identityFile), startReplicatedDaemon(t, objects, identityFile)
	client, err := apiclient.NewFailover([]string{second.address, first.address}, "")
	require.NoError(t, err)
	require.NoError(t, client.Provide(t.Context(), keys[:10]))

	first.isDisconnected.Store(true)
	require.NoError(t, client.Provide(t.Context(), keys[10:20]))
	require.ErrorIs(t, first.Provide(t.Context(), keys[20:]), node.ErrNotOwner)
	_, err = first.KeyStatus(t.Context(), keys[0])
	require.ErrorIs(t, err, node.ErrNotOwner)
	require.Eventually(t, func() bool {
		stats, err := first.Stats(t.Context())
		return err == nil && stats.Replication.Error != ""
	}, time.Minute, 10*time.Millisecond)
	require.Contains(t, first.fetchText(t, "/readyz"), "does not hold the bucket's lease")
	require.Contains(t, first.fetchText(t, "/metrics"), "keysweep_replication_waiting 1")
	require.NotContains(t, first.fetchText(t, "/metrics"), "keysweep_keeping_up")

	first.isDisconnected.Store(false)
	second.isDisconnected.Store(true)
	_, err = client.RemoveKeys(t.Context(), keys[:5])
	require.NoError(t, err)
	saved, err := keyinput.CollectKeys(client.Keys(t.Context()))
	require.NoError(t, err)
	require.ElementsMatch(t, keys[5:20], saved)

	foreign := startReplicatedDaemon(t, &buckettest.Memory{}, "")
	client, err = apiclient.NewFailover([]string{first.address, foreign.address}, "")
	require.NoError(t, err)
	require.ErrorIs(t, client.Provide(t.Context(), keys), apiclient.ErrNotReplicas)
}

func TestBackupOfFormatOneDoesNotReseed(t *testing.T) {
	config := Config{Announcer: node.DefaultConfig(), FS: vfs.Default, Replication: BucketConfig{&buckettest.Memory{}, time.Second}}
	config.Announcer.DataDir, config.Announcer.Logger = t.TempDir(), slog.New(slog.DiscardHandler)
	require.NoError(t, os.CopyFS(config.Announcer.DataDir, os.DirFS("testdata/node-191be65")))
	require.NoError(t, os.Remove(filepath.Join(config.Announcer.DataDir, "keystore/LOCK")))
	for range 2 {
		_, err := Reseed(t.Context(), config)
		require.ErrorContains(t, err, "a stale or damaged disk cannot seed it")
	}
}
