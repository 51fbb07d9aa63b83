//go:build promisecheck

package promisecheck

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
)

var programPath string

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "promisecheck")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	programPath = filepath.Join(directory, "keysweep")
	if output, err := exec.Command("go", "build", "-o", programPath, "../../cmd/keysweep").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build keysweep: %v: %s", err, output))
	}
	m.Run()
}

// daemon is a "keysweep serve" that keeps its API address across restarts.
type daemon struct {
	t                *testing.T
	id               peer.ID
	dataDir, apiAddr string
	flags            []string
	log              *os.File
	command          *exec.Cmd
	// pid is 0 while the process is not running.
	pid atomic.Int64
}

// stats is the fields of /v1/stats that the checks read.
type stats struct {
	PeerID            peer.ID `json:"peer_id"`
	Keys              int     `json:"keys"`
	KeepingUp         bool    `json:"keeping_up"`
	EstimatedCoverage float64 `json:"estimated_coverage"`
	Stale             *struct {
		Cause string `json:"cause"`
	} `json:"stale"`
	Network struct {
		FailedPeers int `json:"failed_peers"`
	} `json:"network"`
	Totals struct {
		Dials       int `json:"dials"`
		RefusedKeys int `json:"refused_keys"`
	} `json:"totals"`
}

var daemonCount atomic.Int32

func startDaemon(t *testing.T, n *dhtNetwork, flags ...string) *daemon {
	// On an address of its own, no other socket takes the port during a restart.
	listener, err := net.Listen("tcp", fmt.Sprintf("127.2.0.%d:0", daemonCount.Add(1)))
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	d := &daemon{t: t, dataDir: filepath.Join(t.TempDir(), "data"), apiAddr: listener.Addr().String()}
	d.flags = append([]string{"--api", d.apiAddr, "--bootstrap", n.getBootstrapAddr(), "--listen", "/ip4/127.0.0.1/tcp/0"}, flags...)
	d.log, err = os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	t.Cleanup(func() {
		if d.stop(syscall.SIGKILL); t.Failed() {
			output, _ := os.ReadFile(d.log.Name()) // Only a diagnostic.
			t.Logf("the end of the daemon's log:\n%s", output[max(0, len(output)-3000):])
		}
		d.log.Close()
	})
	d.start()
	return d
}

func (d *daemon) start() {
	d.command = exec.Command(programPath, append([]string{"serve", "--data-dir", d.dataDir}, d.flags...)...)
	d.command.Env = []string{"HOME=" + d.dataDir, "AWS_ACCESS_KEY_ID=" + bucketUser, "AWS_SECRET_ACCESS_KEY=" + bucketPassword}
	d.command.Stdout, d.command.Stderr = d.log, d.log
	require.NoError(d.t, d.command.Start())
	d.pid.Store(int64(d.command.Process.Pid))
	waitUntil(d.t, time.Minute, "the API", func() bool { status, _ := d.sendRequest(http.MethodGet, "/healthz"); return status == http.StatusOK })
	if d.id == "" {
		d.id = d.getStats().PeerID
	}
	require.Equal(d.t, d.id, d.getStats().PeerID, "the identity must survive a restart")
}

func (d *daemon) stop(signal syscall.Signal) {
	if d.pid.Swap(0) == 0 {
		return
	}
	require.NoError(d.t, d.command.Process.Signal(signal))
	if err := d.command.Wait(); signal != syscall.SIGKILL {
		require.NoError(d.t, err)
	}
}

func (d *daemon) pause(duration time.Duration) {
	require.NoError(d.t, d.command.Process.Signal(syscall.SIGSTOP))
	time.Sleep(duration)
	require.NoError(d.t, d.command.Process.Signal(syscall.SIGCONT))
}

var httpClient = &http.Client{Timeout: 2 * time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}

// sendRequest returns the status and the body of the response, or 0 if there was no complete one.
func (d *daemon) sendRequest(method, path string, keys ...cid.Cid) (int, []byte) {
	var input strings.Builder
	for _, key := range keys {
		fmt.Fprintln(&input, key)
	}
	request, err := http.NewRequest(method, "http://"+d.apiAddr+path, strings.NewReader(input.String()))
	if err != nil {
		panic(err)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, nil
	}
	return response.StatusCode, body
}

func (d *daemon) requireSuccess(method, path string, keys ...cid.Cid) []byte {
	d.t.Helper()
	status, body := d.sendRequest(method, path, keys...)
	require.Equal(d.t, http.StatusOK, status, "%s %s: %s", method, path, body)
	return body
}

func (d *daemon) getStats() (result stats) {
	require.NoError(d.t, json.Unmarshal(d.requireSuccess(http.MethodGet, "/v1/stats"), &result))
	return result
}

func (d *daemon) listKeys() map[cid.Cid]bool {
	keys := map[cid.Cid]bool{}
	for line := range strings.FieldsSeq(string(d.requireSuccess(http.MethodGet, "/v1/keys"))) {
		keys[cid.MustParse(line)] = true
	}
	return keys
}

// listPeerSockets returns the inodes of the daemon's TCP sockets whose remote address is a server's. It needs Linux.
func (d *daemon) listPeerSockets() map[string]bool {
	// A process that has just ended has no descriptors.
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", d.pid.Load()))
	owned, sockets := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		target, _ := os.Readlink(path)
		owned[target] = true
	}
	table, _ := os.ReadFile("/proc/self/net/tcp")
	for line := range strings.Lines(string(table)) {
		// An address is in little-endian hexadecimal, and those of the servers start with 127.1.
		if fields := strings.Fields(line); len(fields) > 9 && strings.Contains(fields[2], "017F:") && owned["socket:["+fields[9]+"]"] {
			sockets[fields[9]] = true
		}
	}
	return sockets
}

// watchSockets returns a function that ends the watch and returns the most sockets that two consecutive scans shared.
func (d *daemon) watchSockets() func() int {
	done, result := make(chan struct{}), make(chan int, 1)
	go func() {
		for peak := 0; ; {
			select {
			case <-done:
				result <- peak
				return
			case <-d.t.Context().Done():
				return
			case <-time.After(500 * time.Millisecond):
			}
			first, count := d.listPeerSockets(), 0
			for inode := range d.listPeerSockets() {
				if first[inode] {
					count++
				}
			}
			peak = max(peak, count)
		}
	}()
	return func() int { close(done); return <-result }
}
