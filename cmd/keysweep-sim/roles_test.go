package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/role"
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
	// The roles share this machine, so GOGC keeps each swarm role from claiming half of its memory.
	command.Env = append(os.Environ(), runMainVariable+"=1", "GOGC=100", "TMPDIR="+command.Dir)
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
		"suite static --set mode=virtual --set network.peers=5 --set traffic.0.keys=9":                 {0, "1 pass, 0 overload, 0 chance, 0 small, 0 defect"},
		"suite --seeds 1-2 --set network.peers=5 --set expect.min_holders.min=21":                      {exitFailed, "files: failures/seed-2-"},
		"suite --seeds 2-1":    {exitError, "must be a seed or an ascending range"},
		"generate 7":           {0, "seed: 7"},
		"run missing.yaml":     {exitError, "missing.yaml"},
		"swarm --listen :7000": {exitError, "must name the address"},
	} {
		command := newProgram(t, strings.Fields(arguments)...)
		output, _ := command.CombinedOutput()
		require.Contains(t, string(output), expected.output)
		require.Equal(t, expected.exitCode, command.ProcessState.ExitCode())
	}
}

// runWithFault runs a scenario, calls applyFault at its first line of progress, and returns the report and its text.
func runWithFault(t *testing.T, applyFault func(*os.Process), expectedExitCode int, arguments ...string) (*report.Report, string) {
	return runWithProgress(t, func(process *os.Process, lineIndex int, _ string) {
		if lineIndex == 0 {
			applyFault(process)
		}
	}, expectedExitCode, arguments...)
}

// runWithProgress is runWithFault with a call for each line of progress.
func runWithProgress(t *testing.T, handleLine func(process *os.Process, lineIndex int, line string), expectedExitCode int, arguments ...string) (*report.Report, string) {
	reportPath := filepath.Join(t.TempDir(), "report.json")
	command := newProgram(t, append(arguments, "--json", reportPath)...)
	var text strings.Builder
	command.Stdout = &text
	progress, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	lineIndex := 0
	for lines := bufio.NewScanner(progress); lines.Scan(); t.Log(lines.Text()) {
		if strings.Contains(lines.Text(), "sampled keys findable") {
			handleLine(command.Process, lineIndex, lines.Text())
			lineIndex++
		}
	}
	_ = command.Wait() // the exit code is checked below
	require.Equal(t, expectedExitCode, command.ProcessState.ExitCode(), text.String())
	result, err := report.ReadJSON(reportPath)
	require.NoError(t, err)
	return result, text.String()
}

// deployment is two swarm roles, two node roles and a load role. killNode and restartNode act on node 0.
type deployment struct {
	oracleArguments     []string
	killSwarm, killNode func()
	// restartNode waits for at most timeout until the node has made a query.
	restartNode func(timeout time.Duration)
}

var deploymentCount atomic.Int64

func startDeployment(t *testing.T) deployment {
	if runtime.GOOS != "linux" {
		t.Skip("needs several loopback addresses")
	}
	// Deployments run in parallel. With shared addresses and peer IDs, the peers of one would answer for the killed peers of another.
	index := deploymentCount.Add(1)
	formatAddress := func(host int) string { return fmt.Sprintf("127.%d.%d.%d:0", 128+index%127, os.Getpid()%256, host) }
	nodeDirectory := t.TempDir()
	firstSwarm, _ := startRole(t, "swarm", "--listen", formatAddress(2))
	secondSwarm, killSwarm := startRole(t, "swarm", "--listen", formatAddress(3))
	firstNode, killNode := startRole(t, "node", "--listen", formatAddress(4), "--data-dir", nodeDirectory)
	secondNode, _ := startRole(t, "node", "--listen", formatAddress(5), "--data-dir", t.TempDir())
	load, _ := startRole(t, "load", "--listen", formatAddress(6))
	return deployment{
		oracleArguments: []string{
			"oracle", "static", "--swarms", firstSwarm + "," + secondSwarm, "--nodes", firstNode + "," + secondNode, "--loads", load,
			"--set=compression=1200", "--set=duration=6h", "--set=network.peers=30", "--set=nodes.count=2", fmt.Sprint("--set=seed=", index),
			"--set=traffic=[{name: archive, keys: 300}, {name: uploads, keys: 300, duration: 4h, batch_sizes: [1]}]",
		},
		killSwarm: killSwarm, killNode: killNode,
		restartNode: func(timeout time.Duration) {
			startRole(t, "node", "--listen", firstNode, "--data-dir", nodeDirectory)
			require.Eventually(t, func() bool {
				measurement, err := role.NodeClient(firstNode).Measure(t.Context())
				return err == nil && measurement.Stats != nil && measurement.Stats.Totals.Queries > 0
			}, timeout, 20*time.Millisecond)
		},
	}
}

// The run lasts 18 s of real time, so the test does not share the machine with the other deployments.
func TestRolesAccountForExternalFaults(t *testing.T) {
	roles := startDeployment(t)
	result, text := runWithFault(t, func(*os.Process) {
		roles.killNode()
		roles.restartNode(time.Minute)
		// A node that starts after most of its witness's holders have left waits for longer than this run.
		roles.killSwarm()
	}, 0, roles.oracleArguments...)
	requireExternalFaults(t, result, text)
	require.Empty(t, result.UncheckedNodes)
}

// The node may wait a whole grace for its witness's departed holders, so the run ends at its recovery and not at a deadline.
// The scenario virtual/restart-at-mass-departure checks the deadlines.
func TestNodeRecoversFromRestartAfterMassDeparture(t *testing.T) {
	t.Parallel()
	roles := startDeployment(t)
	var hasRecovered bool
	result, text := runWithProgress(t, func(oracle *os.Process, lineIndex int, line string) {
		if lineIndex == 0 {
			roles.killSwarm()
			roles.killNode()
			roles.restartNode(3 * time.Minute)
		} else if !hasRecovered && strings.Contains(line, " 15 peers  600 of 600 sampled") {
			hasRecovered = true
			require.NoError(t, oracle.Signal(syscall.SIGTERM))
		}
	}, exitFailed, append(roles.oracleArguments, "--set=duration=100h", "--set=traffic=[{name: archive, keys: 300}]")...)
	require.True(t, hasRecovered, "the keys of both nodes were never all findable")
	require.Contains(t, result.Failures[0], "the run was aborted")
	requireExternalFaults(t, result, text)
}

func requireExternalFaults(t *testing.T, result *report.Report, text string) {
	require.Equal(t, 15, result.Series[len(result.Series)-1].LivePeers)
	require.Contains(t, text, "external: node down [0]")
	require.Contains(t, text, "external: peer machines unreachable")
	require.NotContains(t, text, "node down [1]")
}

func TestLostNodeLeavesOthersJudged(t *testing.T) {
	t.Parallel()
	roles := startDeployment(t)
	result, text := runWithFault(t, func(*os.Process) { roles.killNode() }, exitFailed, roles.oracleArguments...)
	require.Equal(t, []report.UncheckedNode{{Node: 0, Reason: "its machine is lost"}}, result.UncheckedNodes)
	require.Contains(t, text, "node 0: its saved keys were not checked")
	require.EqualValues(t, 600, result.Promises.P1.Checks)
	require.Zero(t, result.Promises.P5.Violations, "calls to a lost node may fail")
}

func TestInterruptedRunWritesItsReport(t *testing.T) {
	t.Parallel()
	interrupt := func(oracle *os.Process) { require.NoError(t, oracle.Signal(syscall.SIGTERM)) }
	result, _ := runWithFault(t, interrupt, exitFailed, startDeployment(t).oracleArguments...)
	require.Contains(t, result.Failures[0], "the run was aborted")
	require.Len(t, result.UncheckedNodes, 2)
}
