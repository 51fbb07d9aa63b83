package apitest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

// StartAnnouncer starts a real node without peers, which stops with the test. If fs is nil, its keystore is in memory.
func StartAnnouncer(t testing.TB, fs vfs.FS) *node.Node {
	return startAnnouncerIn(t, fs, t.TempDir())
}

// StartRestoredAnnouncer starts a stale node on a backup of source, whose file system is fs.
func StartRestoredAnnouncer(t testing.TB, source *node.Node, fs vfs.FS) *node.Node {
	directory := t.TempDir()
	require.NoError(t, source.Backup(t.Context(), directory))
	return startAnnouncerIn(t, fs, directory)
}

func startAnnouncerIn(t testing.TB, fs vfs.FS, dataDirectory string) *node.Node {
	host, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	if fs == nil {
		fs = vfs.NewMem()
	}
	config := node.DefaultConfig()
	config.DataDir, config.BootstrapFunc = dataDirectory, func() []peer.AddrInfo { return nil }
	announcer, err := node.Open(config, node.Options{Host: host, FS: fs})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, announcer.Close()) })
	return announcer
}
