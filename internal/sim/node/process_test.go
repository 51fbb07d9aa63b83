package node

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/test"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// startScript starts a Process whose daemon is a shell that runs script after its ready line.
func startScript(t *testing.T, script string, nodes scenario.Nodes) *Process {
	directory, id := t.TempDir(), test.RandPeerIDFatal(t)
	// The first argument is ProgramCommand, which the shell takes as the name of a script.
	script = fmt.Sprintf("echo \"$@\" >&2\necho keysweep ready api=none peer=%s\n%s\n", id, script)
	require.NoError(t, os.WriteFile(filepath.Join(directory, ProgramCommand), []byte(script), 0o600))
	t.Chdir(directory)
	process := &Process{Directory: directory, Host: "127.0.0.1", Executable: "/bin/sh"}
	t.Cleanup(process.Close)

	endpoint, err := process.Start(t.Context(), Config{Scenario: &scenario.Scenario{Compression: 1, Nodes: nodes}})
	require.NoError(t, err)
	require.Equal(t, id, endpoint.PeerID)
	return process
}

func readLog(t *testing.T, process *Process) string {
	log, err := os.ReadFile(filepath.Join(process.Directory, "log"))
	require.NoError(t, err)
	return string(log)
}

func TestProcessRunsExecutableWithAnnounceAddrs(t *testing.T) {
	process := startScript(t, "read line", scenario.Nodes{AnnounceAddrs: []string{"/ip4/127.0.0.1/tcp/9", "/ip6/::1/tcp/9"}})
	require.Contains(t, readLog(t, process), "--announce-addr=/ip4/127.0.0.1/tcp/9 --announce-addr=/ip6/::1/tcp/9")
}

func applyAction(t *testing.T, process *Process, action scenario.Action, isActive bool) error {
	return process.Apply(t.Context(), Fault{Event: scenario.Event{Action: action}, Active: isActive})
}

func TestDiskFaultWaitsForItsAcknowledgement(t *testing.T) {
	process := startScript(t, "while read line; do sleep 0.1; echo applied >&2; printf x >&3; done", scenario.Nodes{})
	require.NoError(t, applyAction(t, process, scenario.ActionDiskErrors, true))
	require.Equal(t, 1, strings.Count(readLog(t, process), "applied"))

	// A paused daemon cannot acknowledge a fault, and its late acknowledgement is not that of the next one.
	require.NoError(t, applyAction(t, process, scenario.ActionPause, true))
	require.NoError(t, applyAction(t, process, scenario.ActionDiskErrors, false))
	require.NoError(t, applyAction(t, process, scenario.ActionPause, false))
	require.NoError(t, applyAction(t, process, scenario.ActionDiskErrors, true))
	require.Equal(t, 3, strings.Count(readLog(t, process), "applied"))
}

func TestDiskFaultFailsIfTheDaemonExitsWithoutApplyingIt(t *testing.T) {
	require.Error(t, applyAction(t, startScript(t, "read line", scenario.Nodes{}), scenario.ActionDiskErrors, true))
}
