package interop

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// The programs that ./run builds.
const (
	daemonBinary = "../bin/interop/keysweep"
	pluginBinary = "../bin/interop/ipfs-keysweep"
	stockBinary  = "../bin/interop/ipfs-stock"
)

const (
	loopbackAddr = "/ip4/127.0.0.1/tcp/0"
	stepTimeout  = time.Minute
	bulkTimeout  = 8 * time.Minute
	pollPeriod   = 200 * time.Millisecond
)

// newCommand returns a command that does not inherit the user's Kubo or keysweep variables.
// A daemon fetches no sampled blocks, because some tests announce a gateway that they do not run.
func newCommand(ctx context.Context, binary string, args ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, binary, args...)
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + os.Getenv("HOME"), "KEYSWEEP_GATEWAY_CHECK_PERIOD=0"}
	return command
}

// runCommand requires that command succeeds on input, and returns its trimmed standard output.
func runCommand(t require.TestingT, command *exec.Cmd, input string) string {
	var stderr bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &stderr
	output, err := command.Output()
	require.NoError(t, err, "%v: %s", command.Args, &stderr)
	return strings.TrimSpace(string(output))
}

// process is a server process that is killed at the end of its test.
type process struct {
	command *exec.Cmd
	logPath string
	exited  chan struct{}
}

// startProcess waits until the output of command matches readyPattern, and returns the pattern's groups.
func startProcess(t testing.TB, command *exec.Cmd, readyPattern string) (*process, []string) {
	p := &process{command: command, logPath: filepath.Join(t.TempDir(), "log"), exited: make(chan struct{})}
	logFile, err := os.Create(p.logPath)
	require.NoError(t, err)
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	require.NoError(t, command.Start())
	go func() {
		_ = command.Wait() // stop reads the exit code.
		close(p.exited)
	}()
	// A test binary that times out runs no cleanup.
	if test, ok := t.(*testing.T); ok {
		if deadline, ok := test.Deadline(); ok {
			time.AfterFunc(time.Until(deadline)-5*time.Second, p.kill)
		}
	}
	t.Cleanup(func() {
		p.kill()
		if t.Failed() {
			t.Logf("output of %v:\n%s", command.Args, p.readLog(t))
		}
	})
	for ready, deadline := regexp.MustCompile(readyPattern), time.After(stepTimeout); ; {
		if match := ready.FindStringSubmatch(p.readLog(t)); match != nil {
			return p, match[1:]
		}
		select {
		case <-time.After(pollPeriod):
		case <-p.exited:
			t.Fatalf("%v exited before it printed %q", command.Args, readyPattern)
		case <-deadline:
			t.Fatalf("%v did not print %q within %v", command.Args, readyPattern, stepTimeout)
		}
	}
}

func (p *process) readLog(t testing.TB) string {
	content, err := os.ReadFile(p.logPath)
	require.NoError(t, err)
	return string(content)
}

// stop requires a clean shutdown on SIGTERM.
func (p *process) stop(t testing.TB) {
	require.NoError(t, p.command.Process.Signal(syscall.SIGTERM))
	defer time.AfterFunc(stepTimeout, p.kill).Stop()
	<-p.exited
	require.Zero(t, p.command.ProcessState.ExitCode())
}

func (p *process) kill() {
	_ = p.command.Process.Kill() // The process may have exited.
	<-p.exited
}

// waitUntil repeats check until its assertions pass.
func waitUntil(t testing.TB, check func(c *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, stepTimeout, pollPeriod)
}
