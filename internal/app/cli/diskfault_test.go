package cli

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/node"
)

func TestBatchIsSplitUntilItFitsFullDisk(t *testing.T) {
	keys := apitest.NewKeys(30_001)
	var accepted []multihash.Multihash
	require.NoError(t, splitOnFullDisk(keys, func(batch []multihash.Multihash) error {
		if len(batch) > 10_000 {
			return node.ErrDiskFull
		}
		accepted = append(accepted, batch...)
		return nil
	}))
	require.Equal(t, keys, accepted)
	require.ErrorIs(t, splitOnFullDisk(keys, func([]multihash.Multihash) error { return node.ErrDiskFull }), node.ErrDiskFull)
}

func TestRepairRefusesLockedDataDirectory(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	startNode(t).stop()
	locked, err := daemon.OpenDataDir(vfs.Default, dataDirectory, daemon.IdentityOptions{})
	require.NoError(t, err)
	defer locked.Close()
	requireResult(t, runCommand(t, "", "repair", dataDirectory), exitFailure, "another process may be using")
}
