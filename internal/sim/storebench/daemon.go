package storebench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/sim/bench"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	sampleSize      = 20_000
	pollPeriod      = 200 * time.Millisecond
	deliveryTimeout = 5 * time.Minute
	// statsLag exceeds the age of the backlog that stats report.
	statsLag = 1500 * time.Millisecond
)

// DaemonOptions configures MeasureDaemon.
type DaemonOptions struct {
	Load
	Peers int
	// Cores is how many cores the daemon is pinned to. 0 pins nothing.
	Cores int
	// RewindShare is the fraction of the keyspace, 0 to 1, behind the sweep cursor that is due when the load starts.
	RewindShare float64
	// SyncKeys makes a sync of so many keys of Build run beside the load, unless it is 0.
	SyncKeys int64
	// EndsWithSync stops the load when that sync ends.
	EndsWithSync bool
	// TimelinePath names a CSV file for the latency and the CPU times of each second. It may be empty, and needs KeysPerSecond.
	TimelinePath string
	// DaemonFlags is added to the daemon's command line.
	DaemonFlags []string
}

// DaemonResult describes a daemon from its start until the end of the load.
type DaemonResult struct {
	// StartSeconds and RestartSeconds run from the start of the process to its first accepted
	// provide: before the load, and after a SIGKILL at its end.
	StartSeconds   float64 `json:"start_seconds"`
	RestartSeconds float64 `json:"restart_seconds"`
	Cost
	LoadResult
	// SyncSeconds is the duration of the sync, or 0 if it did not end before the load.
	SyncSeconds float64             `json:"sync_seconds,omitempty"`
	Sync        keysweep.SyncResult `json:"sync,omitzero"`
	// StealShare is the machine's steal time during the load, divided by the CPU time that the machine used.
	StealShare float64 `json:"steal_share"`
	// Records is what the peers had received at the end of the load: 21 for each delivered new key, and the sweep.
	Records        int64  `json:"records"`
	Dials          uint64 `json:"dials"`
	OverdueRegions int    `json:"overdue_regions"`
	Progress
	// Verdict judges the keys of the load, once the restarted daemon has no backlog.
	Verdict bench.Verdict `json:"verdict"`
}

// daemonRun is one call of MeasureDaemon.
type daemonRun struct {
	*bench.Testbed
	dataDir string
	options DaemonOptions
	sample  *providedSample
	// savedSequence is the last commit before the run, and sweepStart the cursor's position, as a fraction of a lap, in the prepared ledger.
	savedSequence keystore.Sequence
	sweepStart    float64
	hasSyncEnded  atomic.Bool
}

// newDaemonRun starts the peers and prepares the ledger of dataDir. The caller closes the result.
func newDaemonRun(ctx context.Context, dataDir string, options DaemonOptions) (*daemonRun, error) {
	if !(options.RewindShare >= 0 && options.RewindShare <= 1) {
		return nil, fmt.Errorf("rewind share is %v, must be 0 to 1", options.RewindShare)
	}
	if options.TimelinePath != "" && options.KeysPerSecond <= 0 {
		return nil, fmt.Errorf("rate is %v, must be positive for a timeline", options.KeysPerSecond)
	}
	testbed, err := bench.NewTestbed(ctx, swarm.Config{
		Population: swarm.Population{Peers: options.Peers, Kind: swarm.KindLightweight}, Seed: rand.Uint64(), Compression: 1,
		RecordTTL: keysweep.DefaultConfig().RecordTTL, SampleRate: min(sampleSize/float64(max(1, options.Keys)), 1), ExpectedKeys: options.Keys,
		// The peers lack the saved keys. If some passed an audit, the daemon would replace those that fail.
		HidesRecords: true,
	}, options.Cores)
	if err != nil {
		return nil, err
	}
	run := &daemonRun{Testbed: testbed, dataDir: dataDir, options: options, sample: new(providedSample)}
	if err := run.installLedger(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("prepare ledger: %w", err), run.Close())
	}
	return run, nil
}

// MeasureDaemon runs a load over HTTP on a daemon with default settings that
// sweeps the keys of dataDir to lightweight peers. With an error it returns the figures so far.
func MeasureDaemon(ctx context.Context, dataDir string, options DaemonOptions) (result DaemonResult, err error) {
	run, err := newDaemonRun(ctx, dataDir, options)
	if err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, run.Close()) }()
	sweepEnd, err := run.measureLoad(ctx, &result)
	if err != nil {
		return result, err
	}
	run.StopDaemon(syscall.SIGKILL)
	if _, result.RestartSeconds, err = run.startAndProvide(ctx); err != nil {
		return result, err
	}
	// The daemon must not catch up before its progress is judged.
	run.StopDaemon(syscall.SIGKILL)
	if result.Progress, err = run.measureProgress(ctx, sweepEnd); err != nil {
		return result, err
	}
	if _, err := run.StartDaemon(ctx, dataDir, options.DaemonFlags...); err != nil {
		return result, err
	}
	deliveryErr := run.waitForDelivery(ctx)
	result.Verdict, err = run.JudgeKeys(ctx, run.sample.keys)
	return result, errors.Join(deliveryErr, err)
}

// measureLoad starts the daemon, runs the load and returns the sweep cursor's position at its end.
func (r *daemonRun) measureLoad(ctx context.Context, result *DaemonResult) (sweepEnd float64, err error) {
	earlierRecords, err := r.CountRecords(ctx)
	if err != nil {
		return 0, err
	}
	var pid int
	if pid, result.StartSeconds, err = r.startAndProvide(ctx); err != nil {
		return 0, err
	}
	stopSync, err := r.startSync(ctx, result)
	if err != nil {
		return 0, err
	}
	if err := errors.Join(r.runLoad(ctx, pid, result), stopSync()); err != nil {
		return 0, err
	}
	stats, statsErr := r.GetStats(ctx)
	records, recordsErr := r.CountRecords(ctx)
	result.Records, result.Dials, result.OverdueRegions = records-earlierRecords, stats.Totals.Dials, stats.Sweep.OverdueRegions
	result.Cost, err = measureCost(pid, stats.Keys, stats.DiskBytes)
	return stats.Sweep.Position, errors.Join(statsErr, recordsErr, err)
}

// startSync starts the sync of r.options, and returns once the daemon runs it. stop cancels it and returns its error.
func (r *daemonRun) startSync(ctx context.Context, result *DaemonResult) (stop func() error, err error) {
	if r.options.SyncKeys == 0 {
		return func() error { return nil }, nil
	}
	// The sync removes the keys that were provided before it.
	r.sample = new(providedSample)
	syncing, cancel := context.WithCancel(ctx)
	done, isRunning := make(chan error, 1), make(chan struct{})
	go func() {
		start := time.Now()
		counts, err := r.Sync(syncing, func(yield func(multihash.Multihash, error) bool) {
			listBuiltKeys[multihash.Multihash](r.options.SyncKeys)(yield)
			<-isRunning
		})
		if err == nil {
			result.SyncSeconds, result.Sync = time.Since(start).Seconds(), counts
		} else if syncing.Err() != nil {
			err = nil
		}
		r.hasSyncEnded.Store(true)
		done <- err
	}()
	defer close(isRunning)
	stop = func() error { cancel(); return <-done }
	for stats := (keysweep.Stats{}); stats.Sync.Phase == "" && len(done) == 0; {
		if stats, err = r.GetStats(ctx); err != nil {
			return nil, errors.Join(err, stop())
		}
	}
	return stop, nil
}

// runLoad runs the load on the daemon pid, and records its latencies and the steal time.
func (r *daemonRun) runLoad(ctx context.Context, pid int, result *DaemonResult) error {
	var latencies []time.Duration
	var loadErr error
	load, done := r.options.Load, make(chan struct{})
	load.observeLatencies = func(observed []time.Duration) { latencies = slices.Clone(observed) }
	if r.options.EndsWithSync {
		load.isStopped = r.hasSyncEnded.Load
	}
	go func() {
		defer close(done)
		result.LoadResult, loadErr = load.run(ctx, drawNewIndex, r.provideKeys)
	}()
	samples, err := recordTimeline(pid, done)
	<-done
	if err := cmp.Or(loadErr, err); err != nil {
		return err
	}
	if result.StealShare = samples.computeStealShare(); r.options.TimelinePath == "" {
		return nil
	}
	return samples.writeCSV(r.options.TimelinePath, latencies, load.KeysPerSecond/float64(load.BatchSize))
}

func (r *daemonRun) provideKeys(ctx context.Context, keys [][]byte) error {
	hashes := make([]multihash.Multihash, len(keys))
	for index, key := range keys {
		if hashes[index] = key; r.IsSampled(key) {
			r.sample.addKey(key)
		}
	}
	return r.Provide(ctx, hashes)
}

func (r *daemonRun) startAndProvide(ctx context.Context) (pid int, seconds float64, err error) {
	start := time.Now()
	if pid, err = r.StartDaemon(ctx, r.dataDir, r.options.DaemonFlags...); err != nil {
		return 0, 0, err
	}
	// A daemon with a bucket waits for the lease of its killed predecessor. The keys that it refuses must not enter the sample.
	for key := appendKey(nil, rand.Uint64()); ; {
		if err = r.Provide(ctx, []multihash.Multihash{key}); !errors.Is(err, keysweep.ErrNotOwner) {
			if r.IsSampled(key) {
				r.sample.addKey(key)
			}
			return pid, time.Since(start).Seconds(), err
		}
		time.Sleep(pollPeriod)
	}
}

// waitForDelivery returns once the daemon knows every peer and has no backlog.
func (r *daemonRun) waitForDelivery(ctx context.Context) error {
	deadline := time.Now().Add(deliveryTimeout)
	for lastBacklog := time.Now(); time.Since(lastBacklog) < statsLag; time.Sleep(pollPeriod) {
		stats, err := r.GetStats(ctx)
		if err != nil {
			return fmt.Errorf("wait for an empty backlog: %w", err)
		}
		if stats.Network.LivePeers < r.options.Peers || stats.Backlog.Peers > 0 {
			lastBacklog = time.Now()
		}
		if lastBacklog.After(deadline) {
			return fmt.Errorf("after %v the daemon has %d of %d peers live and the backlog %+v", deliveryTimeout, stats.Network.LivePeers, r.options.Peers, stats.Backlog)
		}
	}
	return nil
}

// installLedger makes the daemon sweep at its steady pace instead of
// announcing every key at once. It lets a small store be announced,
// and gives that store's identity and ledger to r.dataDir.
func (r *daemonRun) installLedger(ctx context.Context) error {
	entries := map[string][]byte{}
	var keyCount int64
	err := useStore(r.dataDir, func(store *keystore.Store) error {
		keyCount = store.Usage().Keys
		r.savedSequence = store.TakeChanges().Sequence
		return store.ReadState(func(name string, _ []byte) error { entries[name] = nil; return nil })
	})
	if err != nil || r.savedSequence == 0 {
		return err
	}
	donor, err := os.MkdirTemp(r.dataDir, "ledger-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(donor)
	stats, err := r.announceToAllPeers(ctx, donor)
	if err != nil {
		return err
	}
	r.sweepStart, r.sample = stats.Sweep.Position-r.options.RewindShare, new(providedSample)
	err = useStore(donor, func(store *keystore.Store) error {
		return store.ReadState(func(name string, value []byte) (err error) {
			entries[name], err = adoptEntry(value, ledger.Sequence(r.savedSequence), keyCount)
			return err
		})
	})
	if err := errors.Join(err, os.Rename(filepath.Join(donor, "identity"), filepath.Join(r.dataDir, "identity"))); err != nil {
		return err
	}
	// Otherwise the donor's witness would make the daemon stale.
	if err := ownership.CopyState(durable.Directory{FS: vfs.Default, Path: donor}, durable.Directory{FS: vfs.Default, Path: r.dataDir}, stats.PeerID); err != nil {
		return err
	}
	return useStore(r.dataDir, func(store *keystore.Store) error {
		return errors.Join(store.WriteState(entries), rewindSweep(store, stats.Sweep.Position, r.options.RewindShare))
	})
}

// adoptEntry returns a ledger entry whose peer has acknowledged the commit sequence and has had
// its one resend of the interval. Otherwise an audit would make the daemon send it the older keys.
// For the header it returns one in which all keyCount keys are released, so that new keys do not wait behind them.
func adoptEntry(entry []byte, sequence ledger.Sequence, keyCount int64) ([]byte, error) {
	var record planner.PeerRecord
	if err := json.Unmarshal(entry, &record); err != nil {
		return nil, err
	} else if record.Peer.ID == "" {
		return replaceFields(entry, backlog.Checkpoint{Watermarks: []backlog.Watermark{{Sequence: sequence}}, ReleasedKeys: keyCount})
	}
	record.LastResend = math.MaxInt64
	for index := range record.Ledger {
		record.Ledger[index].Sequence = sequence
	}
	return json.Marshal(record)
}

// replaceFields returns the JSON object with the fields of replacement, and preserves its others.
func replaceFields(object []byte, replacement any) ([]byte, error) {
	var fields map[string]json.RawMessage
	encoded, err := json.Marshal(replacement)
	if err = errors.Join(err, json.Unmarshal(object, &fields), json.Unmarshal(encoded, &fields)); err != nil {
		return nil, err
	}
	return json.Marshal(fields)
}

// announceToAllPeers runs a daemon in the empty dataDir until it has announced keys to every peer, and returns its stats.
func (r *daemonRun) announceToAllPeers(ctx context.Context, dataDir string) (stats keysweep.Stats, err error) {
	if err := ClaimDirectory(dataDir); err != nil {
		return stats, err
	}
	if _, err := r.StartDaemon(ctx, dataDir, "--max-dial-rate=1000"); err != nil {
		return stats, err
	}
	defer r.StopDaemon(syscall.SIGTERM)
	const keysPerPeer = 200
	if _, err := (Load{Keys: keysPerPeer * int64(r.options.Peers), BatchSize: 1000, Callers: 1}).run(ctx, drawNewIndex, r.provideKeys); err != nil {
		return stats, err
	}
	if err := r.waitForDelivery(ctx); err != nil {
		return stats, err
	}
	return r.GetStats(ctx)
}
