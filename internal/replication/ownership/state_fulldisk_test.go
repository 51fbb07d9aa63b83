package ownership

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
)

func TestMarkOfStandbyCanBeClearedOnFullDisk(t *testing.T) {
	directory := durable.Directory{FS: vfs.NewMem(), Path: "/data"}
	require.NoError(t, directory.Create())
	require.NoError(t, MarkBehind(directory, "peer"))
	directory.FS = errorfs.Wrap(directory.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	requireCause := func(expected Cause) {
		_, cause, err := ReadVersion(directory, "peer")
		require.NoError(t, err)
		require.Equal(t, expected, cause)
	}
	require.NoError(t, state{PeerID: "peer"}.write(directory))
	requireCause("")
	require.NoError(t, MarkBehind(directory, "peer"))
	requireCause(CauseBehind)
}
