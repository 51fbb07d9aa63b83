package apitest

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// StartAnnouncer starts a real node without peers, which stops with the test. If fs is nil, its keystore is in memory.
func StartAnnouncer(t testing.TB, fs vfs.FS) *keysweep.Announcer {
	return startAnnouncerIn(t, fs, t.TempDir())
}

// StartRestoredAnnouncer starts a stale node on a backup of source, whose file system is fs.
func StartRestoredAnnouncer(t testing.TB, source *keysweep.Announcer, fs vfs.FS) *keysweep.Announcer {
	directory := t.TempDir()
	require.NoError(t, source.Backup(t.Context(), directory))
	return startAnnouncerIn(t, fs, directory)
}

func startAnnouncerIn(t testing.TB, fs vfs.FS, dataDirectory string) *keysweep.Announcer {
	host, err := libp2p.New(libp2p.NoListenAddrs)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, host.Close()) })
	if fs == nil {
		fs = vfs.NewMem()
	}
	config := keysweep.DefaultConfig()
	config.DataDir, config.BootstrapFunc = dataDirectory, func() []peer.AddrInfo { return nil }
	announcer, err := keysweep.New(engine.Parts{Host: host, FS: fs}, config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, announcer.Close()) })
	return announcer
}
