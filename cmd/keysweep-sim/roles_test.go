package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/report"
)

const runMainVariable = "SIMULATOR_TEST_RUNS_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(runMainVariable) != "" {
		main()
		return
	}
	m.Run()
}

// newProgram returns keysweep-sim in a working directory outside the checkout.
func newProgram(t *testing.T, arguments ...string) *exec.Cmd {
	executable, err := os.Executable()
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), executable, arguments...)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), runMainVariable+"=1", "TMPDIR="+command.Dir)
	return command
}

// startRole returns the role's address, and a function that kills it.
func startRole(t *testing.T, arguments ...string) (address string, kill func()) {
	command := newProgram(t, arguments...)
	command.Stderr = os.Stderr
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(kill)
	line, err := bufio.NewReader(stdout).ReadString('\n')
	require.NoError(t, err)
	_, address, _ = strings.Cut(strings.TrimSpace(line), "ready at ")
	return address, kill
}

func TestExitCodes(t *testing.T) {
	for arguments, expected := range map[string]struct {
		exitCode int
		output   string
	}{
		"run static --set mode=virtual --set network.peers=5 --set traffic.0.keys=9":                   {0, "PASS: static"},
		"run static --set mode=virtual --set network.peers=5 --set traffic.0.keys=9 --set duration=1h": {exitFailed, "no key was due"},
		"run missing.yaml":     {exitError, "missing.yaml"},
		"swarm --listen :7000": {exitError, "must name the address"},
	} {
		command := newProgram(t, strings.Fields(arguments)...)
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), expected.output)
		require.Equal(t, expected.exitCode, command.ProcessState.ExitCode())
	}
}

func TestRolesAccountForExternalFaults(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	t.Parallel()
	nodeDirectory, reportPath := t.TempDir(), filepath.Join(t.TempDir(), "report.json")
	firstSwarm, _ := startRole(t, "swarm", "--listen", "127.0.0.2:0")
	secondSwarm, killSwarm := startRole(t, "swarm", "--listen", "127.0.0.3:0")
	firstNode, killNode := startRole(t, "node", "--listen", "127.0.0.4:0", "--data-dir", nodeDirectory)
	secondNode, _ := startRole(t, "node", "--listen", "127.0.0.5:0", "--data-dir", t.TempDir())
	lostNode, destroyNode := startRole(t, "node", "--listen", "127.0.0.7:0", "--data-dir", t.TempDir())
	load, _ := startRole(t, "load", "--listen", "127.0.0.6:0")
	oracle := newProgram(t, "oracle", "static", "--json", reportPath,
		"--swarms", firstSwarm+","+secondSwarm, "--nodes", firstNode+","+secondNode+","+lostNode, "--loads", load,
		"--set=compression=1200", "--set=duration=6h", "--set=network.peers=30", "--set=nodes.count=3",
		"--set=traffic=[{name: archive, keys: 300}, {name: uploads, keys: 300, duration: 4h, batch_sizes: [1]}]")
	var text strings.Builder
	oracle.Stdout = &text
	progress, err := oracle.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, oracle.Start())

	hasFaults := false
	for lines := bufio.NewScanner(progress); lines.Scan(); t.Log(lines.Text()) {
		if !hasFaults && strings.Contains(lines.Text(), "sampled keys findable") {
			hasFaults = true
			killSwarm()
			killNode()
			destroyNode()
			startRole(t, "node", "--listen", firstNode, "--data-dir", nodeDirectory)
		}
	}
	err = oracle.Wait()
	require.NoError(t, err, text.String())

	result, err := report.ReadJSON(reportPath)
	require.NoError(t, err)
	require.Equal(t, 15, result.Series[len(result.Series)-1].LivePeers)
	require.Contains(t, text.String(), "external: node down [0]")
	require.Contains(t, text.String(), "external: peer machines unreachable")
	require.NotContains(t, text.String(), "node down [1]")
	require.Equal(t, []report.UncheckedNode{{Node: 2, Reason: "its machine is lost"}}, result.UncheckedNodes)
	require.Contains(t, text.String(), "node 2: its saved keys were NOT CHECKED")
	require.Greater(t, result.Promises.P1.Checks, uint64(900), "all 600 keys of node 1, and more than the archive of node 0")
}

func TestInterruptedRunWritesItsReport(t *testing.T) {
	t.Parallel()
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := newProgram(t, "run", "static", "--json", reportPath, "--set=mode=virtual", "--set=duration=10000h", "--set=network.peers=30", "--set=traffic.0.keys=100")
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	interrupt := sync.OnceValue(func() error { return command.Process.Signal(syscall.SIGTERM) })
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if strings.Contains(lines.Text(), "sampled keys findable") {
			require.NoError(t, interrupt())
		}
	}
	require.Error(t, command.Wait())
	require.Equal(t, exitFailed, command.ProcessState.ExitCode())

	result, err := report.ReadJSON(reportPath)
	require.NoError(t, err)
	require.Contains(t, result.Failures[0], "the run was aborted")
	require.Equal(t, []report.UncheckedNode{{Node: 0, Reason: "the run was aborted"}}, result.UncheckedNodes)
}
