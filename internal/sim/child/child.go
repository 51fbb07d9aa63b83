// Package child runs further copies of the current executable. A child prints
// one line on standard output when it is ready, and exits when its standard
// input closes, so none outlives the simulator.
package child

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

const logTailBytes = 2000

// Options describes a child process.
type Options struct {
	// Executable is another build of this program. Empty is the current executable.
	Executable string
	Arguments  []string
	// Environment is added to the parent's.
	Environment []string
	// LogPath is the file to which standard error is appended.
	LogPath string
	// CPUs pins the process, which needs Linux and taskset. Empty does not pin it.
	CPUs []uint64
}

// Process is a child process.
type Process struct {
	*os.Process
	// ReadyLine is the first line of standard output.
	ReadyLine string
	Stdin     io.Writer

	logPath string
	exited  chan struct{}
	command *exec.Cmd
	// acknowledgements is the read end of the child's acknowledgementDescriptor.
	acknowledgements *os.File
}

// Start returns once the child is ready.
func Start(ctx context.Context, options Options) (*Process, error) {
	command, err := newCommand(options)
	if err != nil {
		return nil, err
	}
	logFile, err := os.OpenFile(options.LogPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	stdin, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	acknowledgements, acknowledgementWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer acknowledgementWriter.Close()
	command.ExtraFiles = []*os.File{acknowledgementWriter}
	stdout, stdoutWriter := io.Pipe()
	defer stdout.Close()
	command.Stdout, command.Stderr = stdoutWriter, logFile
	if err := command.Start(); err != nil {
		return nil, errors.Join(err, acknowledgements.Close())
	}
	process := &Process{Process: command.Process, Stdin: stdin, logPath: options.LogPath, exited: make(chan struct{}), command: command, acknowledgements: acknowledgements}
	go func() {
		stdoutWriter.CloseWithError(command.Wait())
		_ = acknowledgements.Close()
		close(process.exited)
	}()
	defer context.AfterFunc(ctx, func() { process.Terminate(os.Kill) })()
	line, err := bufio.NewReader(stdout).ReadString('\n')
	if err != nil {
		return nil, fmt.Errorf("%s process ended before it was ready: %s", options.Arguments[0], process.DescribeExit())
	}
	process.ReadyLine = strings.TrimSpace(line)
	return process, nil
}

func newCommand(options Options) (*exec.Cmd, error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	commandLine := append([]string{cmp.Or(options.Executable, executable)}, options.Arguments...)
	if len(options.CPUs) > 0 {
		var cpus []string
		for _, cpu := range options.CPUs {
			cpus = append(cpus, strconv.FormatUint(cpu, 10))
		}
		commandLine = append([]string{"taskset", "--cpu-list", strings.Join(cpus, ",")}, commandLine...)
	}
	command := exec.Command(commandLine[0], commandLine[1:]...)
	// The scenario alone configures a node.
	for _, variable := range os.Environ() {
		if !strings.HasPrefix(variable, "KEYSWEEP_") {
			command.Env = append(command.Env, variable)
		}
	}
	command.Env = append(command.Env, options.Environment...)
	// In its own process group the child does not receive the terminal's SIGINT.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	return command, nil
}

// Done returns a channel that is closed when the process has ended.
func (p *Process) Done() <-chan struct{} { return p.exited }

// HasExited reports whether the process has ended.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Terminate sends signal and waits for the process to end. It reports whether the exit status was 0.
func (p *Process) Terminate(signal os.Signal) bool {
	_ = p.Signal(signal) // fails only if the process has ended
	<-p.exited
	return p.command.ProcessState.Success()
}

// DescribeExit waits for the process to end, and returns its exit status and the end of its log.
func (p *Process) DescribeExit() string {
	<-p.exited
	log, _ := os.ReadFile(p.logPath)
	return fmt.Sprintf("%v; %s ends with:\n%s", p.command.ProcessState, p.logPath, log[max(0, len(log)-logTailBytes):])
}

// ReserveCPUs splits the CPUs on which this process may run into the first count and the rest.
func ReserveCPUs(count int) (reserved, rest []uint64, err error) {
	if count == 0 {
		return nil, nil, nil
	}
	self, err := procfs.Self()
	if err != nil {
		return nil, nil, fmt.Errorf("nodes.cores needs Linux: %w", err)
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil, nil, err
	}
	allowed := status.CpusAllowedList
	if count > len(allowed) {
		return nil, nil, fmt.Errorf("nodes.cores needs %d cores in all, this machine has %d", count, len(allowed))
	}
	return allowed[:count], allowed[count:], nil
}
