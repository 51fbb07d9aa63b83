package replica

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const dataDirectory = "/data"

// testLimits make snapshots and pruning frequent.
var testLimits = limits{minSnapshotBytes: 1 << 30, minSnapshotEntries: 12, applyBytes: 256, applyDelay: 60 * time.Second, chunkBytes: 4096, ledgerPartBytes: 64}

var errDisconnected = errors.New("disconnected")

// linkLockedFS keeps MemFS.Link from running during MemFS.CrashClone, which would deadlock.
type linkLockedFS struct {
	*vfs.MemFS
	mutex *sync.Mutex
}

func (fs linkLockedFS) Link(oldName, newName string) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.MemFS.Link(oldName, newName)
}

func newDisk(t *testing.T) linkLockedFS {
	fs := linkLockedFS{vfs.NewCrashableMem(), new(sync.Mutex)}
	require.NoError(t, durable.Directory{FS: fs, Path: dataDirectory}.Create())
	return fs
}

// copySynced returns what a power loss would leave.
func (fs linkLockedFS) copySynced() linkLockedFS {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return linkLockedFS{fs.CrashClone(vfs.CrashCloneCfg{}), new(sync.Mutex)}
}

func newConfig(target bucket.Bucket, fs vfs.FS) Config {
	return Config{
		Bucket: target, Directory: durable.Directory{FS: fs, Path: dataDirectory}, PeerID: "peer",
		Lease: DefaultLease, Logger: slog.New(slog.DiscardHandler), limits: testLimits,
	}
}

func openKeystore(fs vfs.FS, replicator keystore.Replicator) (*keystore.Store, error) {
	return keystore.Open(fs.PathJoin(dataDirectory, keystoreDirectory), keystore.Options{FS: fs, Replicator: replicator})
}

// term is one period of ownership.
type term struct {
	*Owner
	claimIndex uint64
	end        context.CancelFunc
}

// testProcess does what the daemon does, without an announcer.
type testProcess struct {
	*Replica
	fs             linkLockedFS
	term           atomic.Pointer[term]
	isDisconnected atomic.Bool
	cancel         context.CancelFunc
	// done is closed when the process has ended with err.
	done chan struct{}
	err  error
}

func startProcess(t *testing.T, config Config) *testProcess {
	p := &testProcess{fs: config.Directory.FS.(linkLockedFS), done: make(chan struct{})}
	stager, isStager := config.Bucket.(bucket.Stager)
	intercept := func(_ context.Context, send func() error) error {
		if p.isDisconnected.Load() {
			return errDisconnected
		}
		return send()
	}
	config.Bucket = buckettest.Link{Target: config.Bucket, Intercept: intercept}
	if openChild := config.Split.OpenChild; openChild != nil {
		config.Split.OpenChild = func(scope keyspace.Prefix) bucket.Bucket {
			return buckettest.Link{Target: openChild(scope), Intercept: intercept}
		}
	}
	if isStager {
		config.Bucket = struct {
			bucket.Bucket
			bucket.Stager
		}{config.Bucket, stager}
	}
	p.Replica = New(config)
	ctx, cancel := context.WithCancel(context.Background())
	p.cancel = cancel
	t.Cleanup(p.stop)
	go func() {
		defer close(p.done)
		for p.err == nil && ctx.Err() == nil {
			if p.err = p.runTerm(ctx); ctx.Err() != nil {
				p.err = nil
			}
		}
	}()
	return p
}

func (p *testProcess) runTerm(ctx context.Context) error {
	owner, err := p.Acquire(ctx)
	if err != nil {
		return err
	}
	ctx, end := context.WithCancel(ctx)
	defer end()
	current := &term{Owner: owner, claimIndex: owner.firstIndex, end: end}
	p.term.Store(current)
	select {
	case <-ctx.Done():
	case <-owner.Done():
	}
	p.term.Store(nil)
	return owner.Close()
}

// release ends the current term, if there is one. The process goes on following.
func (p *testProcess) release() {
	if current := p.term.Load(); current != nil {
		current.end()
	}
}

func (p *testProcess) stop() {
	p.cancel()
	<-p.done
}

// crash ends the process without a further request, and returns its disk after a power loss.
func (p *testProcess) crash() linkLockedFS {
	p.isDisconnected.Store(true)
	fs := p.fs.copySynced()
	p.cancel()
	return fs
}

func (p *testProcess) waitUntilOwner(t *testing.T) *term {
	t.Helper()
	for range 10_000 {
		if current := p.term.Load(); current != nil && current.CheckLease() == nil {
			return current
		}
		select {
		case <-p.done:
			require.FailNow(t, "process ended", "%v", p.err)
		case <-time.After(50 * time.Millisecond):
		}
	}
	require.FailNow(t, "process did not become the owner", "%+v", p.GetStatus())
	return nil
}

func (p *testProcess) requireRefusal(t *testing.T, reason string) {
	t.Helper()
	select {
	case <-p.done:
	case <-time.After(time.Hour):
	}
	require.ErrorIs(t, p.err, ErrRefused)
	require.ErrorContains(t, p.err, reason)
}

// newKey returns a sha2-256 multihash.
func newKey(number int) []byte { return fmt.Appendf([]byte{0x12, 0x20}, "%032d", number) }

func newKeys(first, count int) (keys [][]byte) {
	for number := range count {
		keys = append(keys, newKey(first+number))
	}
	return keys
}
