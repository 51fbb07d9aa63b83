//go:build unix

package kubo

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestStampOutlastsChmodButNotARestoreInPlace(t *testing.T) {
	path := filepath.Join(t.TempDir(), denialsFile)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	if _, isKnown := readBirthTime(path); !isKnown {
		t.Skip("the file system records no birth time")
	}
	readStamp := func() []byte {
		stamp, err := computeStamp(path)
		require.NoError(t, err)
		return stamp
	}
	var before, after unix.Stat_t
	require.NoError(t, unix.Stat(path, &before))
	expected := readStamp()

	// The change time has the resolution of the kernel's tick.
	for after = before; after.Ctim == before.Ctim; require.NoError(t, unix.Stat(path, &after)) {
		require.NoError(t, os.Chmod(path, 0o640))
	}
	require.Equal(t, expected, readStamp())

	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	require.NotEqual(t, expected, readStamp())
}
