package commandbench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

// unreachablePeerID is the ID of the bootstrap peer, which never answers.
const unreachablePeerID = "12D3KooWDpJ7As7BWAwRMfu1VU2WCqNjvq387JEYKDBj4kx6nXTN"

// daemon is a "keysweep serve" process without peers.
type daemon struct {
	options    Options
	dataDir    string
	apiAddress string
	// bootstrap holds the port of the bootstrap peer, and fails each dial at once.
	bootstrap *httptest.Server
	process   *exec.Cmd
}

func newDaemon(dataDir string, options Options) (*daemon, error) {
	api, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer api.Close()
	bootstrap := httptest.NewServer(http.NotFoundHandler())
	return &daemon{options: options, dataDir: dataDir, apiAddress: api.Addr().String(), bootstrap: bootstrap}, nil
}

// newCommand returns a client command of the measured executable.
func (d *daemon) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return d.newPinnedCommand(ctx, cmp.Or(d.options.CommandCores, d.options.Cores), arguments...)
}

func (d *daemon) newPinnedCommand(ctx context.Context, cores string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, d.options.Executable}, arguments...)...)
	command.Env = append(os.Environ(), "KEYSWEEP_API="+d.apiAddress)
	return command
}

// start returns once the daemon accepts requests. It has a new identity, because it would otherwise wait for peers that hold its witness.
func (d *daemon) start(ctx context.Context) error {
	if err := os.RemoveAll(filepath.Join(d.dataDir, "identity")); err != nil {
		return err
	}
	bootstrap := fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/p2p/%s", d.bootstrap.Listener.Addr().(*net.TCPAddr).Port, unreachablePeerID)
	process := d.newPinnedCommand(ctx, d.options.Cores, append([]string{"serve", "--data-dir", d.dataDir, "--allow-new-identity", "--bootstrap", bootstrap, "--listen", "/ip4/127.0.0.1/tcp/0"}, d.options.DaemonFlags...)...)
	var log bytes.Buffer
	process.Stderr = &log
	output, err := process.StdoutPipe()
	if err != nil {
		return err
	} else if err := process.Start(); err != nil {
		return err
	}
	d.process = process
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "keysweep ready") {
			return nil
		}
	}
	d.kill()
	return fmt.Errorf("the daemon exited at its start: %s", &log)
}

func (d *daemon) kill() {
	if d.process != nil {
		_ = d.process.Process.Kill()
		_ = d.process.Wait()
		d.process = nil
	}
}

// usage is what the daemon has consumed since its start.
type usage struct {
	cpuTime                    time.Duration
	writtenBytes, peakRSSBytes uint64
}

func (d *daemon) readUsage() (usage, error) {
	process, err := procfs.NewProc(d.process.Process.Pid)
	if err != nil {
		return usage{}, err
	}
	stat, statErr := process.Stat()
	io, ioErr := process.IO()
	status, statusErr := process.NewStatus()
	return usage{time.Duration(stat.CPUTime() * float64(time.Second)), io.WriteBytes, status.VmHWM}, errors.Join(statErr, ioErr, statusErr)
}

// visitFiles calls visit for each file of the keystore. The daemon may delete files meanwhile.
func (d *daemon) visitFiles(visit func(path string, size int64)) {
	_ = filepath.Walk(filepath.Join(d.dataDir, "keystore"), func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			visit(path, info.Size())
		}
		return nil
	})
}
