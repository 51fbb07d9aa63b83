package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

func (d *replicatedDaemon) waitForState(t *testing.T, role string, keyCount int64) {
	t.Helper()
	require.Eventually(t, func() bool {
		stats, err := d.Stats(t.Context())
		return err == nil && stats.Replication.Role == role && stats.Keys == keyCount
	}, time.Minute, 10*time.Millisecond)
}

// countDialableAddrs returns the number of the daemon's listen addresses that complete a handshake.
func (d *replicatedDaemon) countDialableAddrs(t *testing.T) (count int) {
	_, fields, _ := strings.Cut(strings.TrimSpace(d.readyLine), " peer=")
	id, addrs, _ := strings.Cut(fields, " listen=")
	for addr := range strings.SplitSeq(addrs, ",") {
		info, err := peer.AddrInfoFromString(addr + "/p2p/" + id)
		require.NoError(t, err)
		client, err := libp2p.New(libp2p.NoListenAddrs)
		require.NoError(t, err)
		if client.Connect(t.Context(), *info) == nil {
			count++
		}
		require.NoError(t, client.Close())
	}
	return count
}

func TestStandbyRefusesPeersAndRestoresItsDamagedDisk(t *testing.T) {
	objects, identityFile := &buckettest.Memory{}, filepath.Join(t.TempDir(), "identity")
	first, second := startReplicatedDaemon(t, objects, identityFile), startReplicatedDaemon(t, objects, identityFile)
	require.Zero(t, second.countDialableAddrs(t))

	require.NoError(t, os.WriteFile(filepath.Join(second.directory, "keystore", "FORMAT"), []byte("damaged"), 0o600))
	first.isDisconnected.Store(true)
	second.waitForState(t, node.RoleOwner, 0)
	require.Eventually(t, func() bool { return second.Provide(t.Context(), apitest.NewKeys(1)) == nil }, time.Minute, 10*time.Millisecond)
	require.Eventually(t, func() bool { return second.countDialableAddrs(t) == 2 && first.countDialableAddrs(t) == 0 }, time.Minute, 10*time.Millisecond)
}

func TestDiskErrorCountOutlivesOwnership(t *testing.T) {
	d := startReplicatedDaemon(t, &buckettest.Memory{}, "")
	// A directory at the name of the first log segment fails the first commit.
	segment := filepath.Join(d.directory, "keystore", "log", "0000000000000001.wal")
	require.NoError(t, os.Remove(segment))
	require.NoError(t, os.MkdirAll(filepath.Join(segment, "child"), 0o700))
	require.Eventually(t, func() bool {
		_ = d.Provide(t.Context(), apitest.NewKeys(1))
		stats, err := d.Stats(t.Context())
		return err == nil && stats.Totals.DiskErrors > 0
	}, time.Minute, 10*time.Millisecond)
	d.isDisconnected.Store(true)
	d.waitForState(t, "waiting", 0)
	require.Regexp(t, "keysweep_disk_errors_total [1-9]", d.fetchText(t, "/metrics"))
}
