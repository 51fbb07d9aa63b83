package node

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/libp2p/go-libp2p/core/test"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func TestProcessRunsExecutableWithAnnounceAddrs(t *testing.T) {
	directory, id := t.TempDir(), test.RandPeerIDFatal(t)
	// The first argument is ProgramCommand, which the shell takes as the name of a script.
	script := fmt.Sprintf("echo \"$@\" >&2\necho keysweep ready api=none peer=%s\nread line\n", id)
	require.NoError(t, os.WriteFile(filepath.Join(directory, ProgramCommand), []byte(script), 0o600))
	t.Chdir(directory)
	process := &Process{Directory: directory, Host: "127.0.0.1", Executable: "/bin/sh"}
	defer process.Close()

	nodes := scenario.Nodes{AnnounceAddrs: []string{"/ip4/127.0.0.1/tcp/9", "/ip6/::1/tcp/9"}}
	endpoint, err := process.Start(t.Context(), Config{Scenario: &scenario.Scenario{Compression: 1, Nodes: nodes}})
	require.NoError(t, err)
	require.Equal(t, id, endpoint.PeerID)
	log, err := os.ReadFile(filepath.Join(directory, "log"))
	require.NoError(t, err)
	require.Contains(t, string(log), "--announce-addr=/ip4/127.0.0.1/tcp/9 --announce-addr=/ip6/::1/tcp/9")
}
