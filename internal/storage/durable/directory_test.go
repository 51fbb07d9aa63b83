package durable

import (
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestOverlappingWritesKeepTheirContent(t *testing.T) {
	directory := Directory{FS: vfs.Default, Path: t.TempDir()}
	source, input := io.Pipe()
	copied := make(chan error)
	go func() { copied <- directory.CopyFrom(t.Context(), "slow", source) }()
	_, err := io.WriteString(input, "first")
	require.NoError(t, err)
	require.NoError(t, directory.WriteFile("fast", []byte("second")))
	require.NoError(t, directory.WriteFile("slow", []byte("replaced")))
	require.NoError(t, input.Close())
	require.NoError(t, <-copied)

	for name, expected := range map[string]string{"slow": "first", "fast": "second"} {
		content, err := directory.ReadFile(name)
		require.NoError(t, err)
		require.Equal(t, expected, string(content))
	}
	names, err := directory.FS.List(directory.Path)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"slow", "fast"}, names)
}
