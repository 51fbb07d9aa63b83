// Package bench measures announcers from outside. Each runs in its own pinned
// process, and the peers count what it delivers.
package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/sim/child"
	"github.com/keysweep/keysweep/internal/sim/node"
)

// The announcers.
const (
	// Keysweep is "keysweep serve" with default settings.
	Keysweep = "keysweep"
	// Sweeping is go-libp2p-kad-dht's SweepingProvider on a Pebble keystore.
	Sweeping = "sweeping"
	// PerKey is go-libp2p-kad-dht's Provide, which does one lookup per key.
	PerKey = "per-key"
)

const (
	workerCommand  = "bench-worker"
	loopbackAPI    = "127.0.0.1:0"
	loopbackListen = "/ip4/127.0.0.1/tcp/0"
	readyFormat    = "keysweep ready api=%s peer=%s"
	// loadBatchSize and loadCallerCount shape the requests that offer keys to an announcer.
	loadBatchSize   = 50_000
	loadCallerCount = 4
)

// workerRequest is the JSON argument of workerCommand. One field is set.
type workerRequest struct {
	Upstream *upstreamConfig
	Library  *libraryConfig
}

// ExitIfWorker does the work of a process that a benchmark started, and exits. In any other process it returns.
func ExitIfWorker() {
	if len(os.Args) != 3 || os.Args[1] != workerCommand {
		return
	}
	if err := runWorker(context.Background(), os.Args[2]); err != nil {
		log.Fatal(err)
	}
	os.Exit(0)
}

func runWorker(ctx context.Context, argument string) error {
	var request workerRequest
	if err := json.Unmarshal([]byte(argument), &request); err != nil {
		return err
	}
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		os.Exit(1) // The parent has ended.
	}()
	if request.Library != nil {
		return timeLibrary(ctx, *request.Library)
	}
	return serveUpstream(ctx, *request.Upstream)
}

// workspace is the temporary directory and the cores of one benchmark.
type workspace struct {
	directory     string
	announcerCPUs []uint64
	// silentListener never answers. It is the bootstrap peer of an offline daemon.
	silentListener net.Listener
}

func newWorkspace(cores int) (_ *workspace, err error) {
	w := &workspace{}
	if cores < 0 {
		return nil, fmt.Errorf("cores is %d, must not be negative", cores)
	}
	var otherCPUs []uint64
	if w.announcerCPUs, otherCPUs, err = child.ReserveCPUs(cores); err != nil {
		return nil, err
	}
	if err := pinSelf(otherCPUs); err != nil {
		return nil, err
	}
	if w.silentListener, err = net.Listen("tcp", loopbackAPI); err != nil {
		return nil, err
	}
	if w.directory, err = os.MkdirTemp("", "keysweep-bench-"); err != nil {
		return nil, errors.Join(err, w.silentListener.Close())
	}
	return w, nil
}

// pinSelf moves this process, which runs the peers and the callers, to cpus. It does nothing without any.
func pinSelf(cpus []uint64) error {
	if len(cpus) == 0 {
		return nil
	}
	runtime.GOMAXPROCS(len(cpus))
	list := strings.ReplaceAll(strings.Trim(fmt.Sprint(cpus), "[]"), " ", ",")
	if output, err := exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", list, strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("pin the peers to CPUs %s: %w: %s", list, err, output)
	}
	return nil
}

// Close deletes the directory.
func (w *workspace) Close() error {
	return errors.Join(w.silentListener.Close(), os.RemoveAll(w.directory))
}

func (w *workspace) getDataDir(name string) string { return filepath.Join(w.directory, name) }

func (w *workspace) startPinned(ctx context.Context, name string, arguments ...string) (*child.Process, error) {
	return child.Start(ctx, child.Options{Arguments: arguments, LogPath: w.getDataDir(name) + ".log", CPUs: w.announcerCPUs})
}

func (w *workspace) startWorker(ctx context.Context, name string, request workerRequest) (*child.Process, error) {
	argument, _ := json.Marshal(request) // The request has only strings and numbers.
	return w.startPinned(ctx, name, workerCommand, string(argument))
}

func (w *workspace) startDaemon(ctx context.Context, bootstrapAddr string) (*announcer, error) {
	return newAnnouncer(w.startPinned(ctx, Keysweep, node.ProgramCommand, "serve",
		"--data-dir="+w.getDataDir(Keysweep), "--api="+loopbackAPI, "--listen="+loopbackListen, "--bootstrap="+bootstrapAddr))
}

func (w *workspace) startOfflineDaemon(ctx context.Context) (*announcer, error) {
	port := w.silentListener.Addr().(*net.TCPAddr).Port
	return w.startDaemon(ctx, fmt.Sprintf("/ip4/127.0.0.1/tcp/%d/p2p/%s", port, peer.ID(generateKeys(1)[0])))
}

// preloadKeys saves keyCount keys in the daemon's data directory without announcing them.
func (w *workspace) preloadKeys(ctx context.Context, keyCount int, observe func([]multihash.Multihash)) error {
	daemon, err := w.startOfflineDaemon(ctx)
	if err != nil {
		return err
	}
	defer daemon.Terminate(syscall.SIGTERM)
	return daemon.provideNewKeys(ctx, keyCount, observe)
}

// announcer is a running process that serves POST /v1/provide.
type announcer struct {
	*child.Process
	id     peer.ID
	apiURL string
	client *apiclient.Client
}

// newAnnouncer takes the results of starting the process.
func newAnnouncer(process *child.Process, err error) (*announcer, error) {
	if err != nil {
		return nil, err
	}
	a := &announcer{Process: process}
	var encodedID string
	_, scanErr := fmt.Sscanf(process.ReadyLine, readyFormat, &a.apiURL, &encodedID)
	a.client, err = apiclient.New(a.apiURL, "")
	if err = errors.Join(scanErr, err, a.id.UnmarshalText([]byte(encodedID))); err != nil {
		process.Terminate(os.Kill)
		return nil, fmt.Errorf("parse %q: %w", process.ReadyLine, err)
	}
	return a, nil
}

// provideNewKeys provides keyCount random keys, and passes each batch to observe.
func (a *announcer) provideNewKeys(ctx context.Context, keyCount int, observe func([]multihash.Multihash)) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(loadCallerCount)
	for ; keyCount > 0 && groupCtx.Err() == nil; keyCount -= loadBatchSize {
		keys := generateKeys(min(keyCount, loadBatchSize))
		observe(keys)
		group.Go(func() error { return a.client.Provide(groupCtx, keys) })
	}
	return cmp.Or(group.Wait(), ctx.Err())
}

// generateKeys returns random sha2-256 multihashes.
func generateKeys(count int) []multihash.Multihash {
	const keyLength = 2 + sha256.Size
	keys, buffer := make([]multihash.Multihash, count), make([]byte, 0, count*keyLength)
	for index := range keys {
		buffer = append(buffer, multihash.SHA2_256, sha256.Size)
		for range sha256.Size / 8 {
			buffer = binary.LittleEndian.AppendUint64(buffer, rand.Uint64())
		}
		keys[index], buffer = buffer[:keyLength:keyLength], buffer[keyLength:]
	}
	return keys
}
