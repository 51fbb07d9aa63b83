package durable

import (
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestWriteFileWithReserveIsAtomicAndRepeatableOnFullDisk(t *testing.T) {
	// fillDisk returns the directory on fs without space for a new file. It calls beforeOperation before each operation.
	fillDisk := func(fs vfs.FS, beforeOperation func()) Directory {
		return Directory{Path: "/data", FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if beforeOperation(); operation.Kind == errorfs.OpCreate {
				return syscall.ENOSPC
			}
			return nil
		}))}
	}
	readLine := func(fs vfs.FS) string {
		content, err := Directory{FS: fs, Path: "/data"}.ReadFile("file")
		require.NoError(t, err)
		line, _, _ := strings.Cut(string(content), "\n")
		return line
	}
	fs := vfs.NewCrashableMem()
	directory := Directory{FS: fs, Path: "/data"}
	require.NoError(t, directory.Create())
	require.NoError(t, directory.WriteFile("file", []byte("0\n")))
	require.ErrorIs(t, fillDisk(fs, func() {}).WriteFileWithReserve("file", []byte("1\n")), syscall.ENOSPC)
	require.NoError(t, directory.AllocateReservedFile("file", 100))

	for version := 1; version <= 3; version++ {
		var crashed []*vfs.MemFS
		full := fillDisk(fs, func() { crashed = append(crashed, fs.CrashClone(vfs.CrashCloneCfg{})) })
		require.NoError(t, full.WriteFileWithReserve("file", fmt.Appendln(nil, version)))
		require.Equal(t, fmt.Sprint(version), readLine(fs.CrashClone(vfs.CrashCloneCfg{})))
		for _, restarted := range crashed {
			require.Contains(t, []string{fmt.Sprint(version - 1), fmt.Sprint(version)}, readLine(restarted))
			for _, line := range []string{"first", "second"} {
				require.NoError(t, fillDisk(restarted, func() {}).WriteFileWithReserve("file", []byte(line+"\n")))
				require.Equal(t, line, readLine(restarted))
			}
		}
	}
}
