package ownership

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// fakePeers is the holders of a witness. Each keeps the highest version, and a call reaches each with the probability reach.
type fakePeers struct {
	mutex     sync.Mutex
	witnesses [8]Witness
	reach     float64
	random    *rand.Rand
}

func newFakePeers(seed uint64) *fakePeers {
	return &fakePeers{reach: 1, random: rand.New(rand.NewPCG(seed, 0))}
}

func (p *fakePeers) setReach(reach float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.reach = reach
}

// machine is a disk, and the link of the node that runs on it.
type machine struct {
	t          *testing.T
	peers      *fakePeers
	fs         *vfs.MemFS
	commit     atomic.Uint64
	isBackup   atomic.Bool
	isOffline  atomic.Bool
	hasCatalog bool
	// unsyncedCount is how many of the commits the keystore cannot confirm as synced.
	unsyncedCount uint64
	isDiskFull    atomic.Bool
	// registry replaces peers, unless it is nil.
	registry      Registry
	isNewIdentity bool
	lease         Lease
	// interval is 0 for the default.
	interval time.Duration
	*Guard
}

func (m *machine) GetSyncedCommit() uint64      { return m.commit.Load() - m.unsyncedCount }
func (m *machine) GetLastCommit() base.Sequence { return base.Sequence(m.commit.Load()) }
func (m *machine) IsBackup() bool               { return m.isBackup.Load() }
func (m *machine) ClearBackupMark() error       { m.isBackup.Store(false); return nil }

func (m *machine) visitPeers(visit func(*Witness)) error {
	time.Sleep(100 * time.Millisecond)
	m.peers.mutex.Lock()
	defer m.peers.mutex.Unlock()
	err := errNoAnswer
	for index := range m.peers.witnesses {
		if !m.isOffline.Load() && m.peers.random.Float64() < m.peers.reach {
			visit(&m.peers.witnesses[index])
			err = nil
		}
	}
	return err
}

func (m *machine) Read(context.Context, bool, []peer.AddrInfo) (reading Reading, err error) {
	err = m.visitPeers(func(held *Witness) { reading.Witnesses = append(reading.Witnesses, *held) })
	return reading, err
}

func (*machine) MayQuorumHaveReturned(context.Context) bool { return true }

func (m *machine) Publish(_ context.Context, witness Witness, _ bool) error {
	return m.visitPeers(func(held *Witness) {
		if compareWitnesses(witness, *held) >= 0 {
			*held = witness
		}
	})
}

func newMachine(t *testing.T, peers *fakePeers) *machine {
	m := &machine{t: t, peers: peers, fs: vfs.NewCrashableMem()}
	t.Cleanup(m.crash)
	return m
}

// start starts the node, and waits for its first read.
func (m *machine) start() *machine {
	fs := errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if m.isDiskFull.Load() && operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	var err error
	m.Guard, err = Start(Config{
		Directory: durable.Directory{FS: fs, Path: "/"}, PeerID: "peer", Disk: m, Registry: cmp.Or[Registry](m.registry, m), IsNewIdentity: m.isNewIdentity, Lease: m.lease,
		HasCatalog: func() bool { return m.hasCatalog }, Interval: cmp.Or(m.interval, 22*time.Hour), Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(m.t, err)
	time.Sleep(time.Second)
	return m
}

// crash drops the unsynced writes, and ends the node without a last publication.
func (m *machine) crash() {
	if m.Guard != nil {
		wasOffline := m.isOffline.Swap(true)
		m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
		m.Close()
		m.isOffline.Store(wasOffline)
	}
}

func (m *machine) copyDisk(isBackup bool) *machine {
	copied := newMachine(m.t, m.peers)
	copied.fs, copied.hasCatalog = m.fs.CrashClone(vfs.CrashCloneCfg{}), m.hasCatalog
	copied.commit.Store(m.commit.Load())
	copied.isBackup.Store(isBackup)
	return copied
}

func (m *machine) requireCause(expected Cause) {
	m.t.Helper()
	var cause Cause
	if staleness := m.GetStaleness(); staleness != nil {
		cause = staleness.Cause
	}
	require.Equal(m.t, expected, cause)
}

func runWithOwner(t *testing.T, name string, test func(t *testing.T, owner *machine)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(t, newMachine(t, newFakePeers(1)).start()) })
	})
}

func TestHealthyNodeNeverBecomesStale(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			peers, random := newFakePeers(seed), rand.New(rand.NewPCG(seed, 1))
			node := newMachine(t, peers).start()
			for range 60 {
				node.commit.Add(random.Uint64N(3))
				peers.setReach([]float64{0, 0.15, 0.5, 1}[random.IntN(4)])
				time.Sleep(time.Duration(random.Int64N(int64(90 * time.Second))))
				require.Nil(t, node.GetStaleness(), "seed %d", seed)
				switch random.IntN(3) {
				case 0:
					node.crash()
				case 1:
					node.Close()
				default:
					continue
				}
				time.Sleep(time.Duration(random.Int64N(int64(100 * time.Hour))))
				node.start()
			}
			node.Close()
			require.Greater(t, node.state.Version, Version(10))
		})
	}
}

func TestCopyOfRunningNodeNeverSilencesIt(t *testing.T) {
	for _, isBackup := range []bool{true, false} {
		runWithOwner(t, fmt.Sprint("backup ", isBackup), func(t *testing.T, owner *machine) {
			drill := owner.copyDisk(isBackup).start()
			drill.commit.Add(100)
			drill.RecordSync(t.Context())
			time.Sleep(time.Minute)
			drill.RecordSync(t.Context())
			_, err := drill.Resume(t.Context(), false)
			require.ErrorIs(t, err, ErrOwnerActive)
			drill.requireCause(CauseSuperseded)
			owner.requireCause("")

			_, err = drill.Resume(t.Context(), true)
			require.NoError(t, err)
			time.Sleep(11 * time.Second)
			drill.requireCause("")
			owner.requireCause(CauseSuperseded)
		})
	}
}

func TestReplacementOfLostMachine(t *testing.T) {
	runWithOwner(t, "a sync waits for the silence of a crashed owner", func(t *testing.T, owner *machine) {
		replacement := owner.copyDisk(false)
		time.Sleep(time.Minute)
		owner.crash()
		replacement.start().requireCause(CauseBehind)
		startedAt := time.Now()
		replacement.RecordSync(t.Context())
		replacement.requireCause("")
		require.InDelta(t, 42, time.Since(startedAt).Seconds(), 5)

		owner.start().requireCause(CauseSuperseded)
		replacement.Close()
		owner.RecordSync(t.Context())
		owner.crash()
		owner.isOffline.Store(true)
		owner.start().requireCause(CauseSuperseded)
	})
	runWithOwner(t, "an empty disk after a clean stop", func(t *testing.T, owner *machine) {
		owner.Close()
		replacement := newMachine(t, owner.peers).start()
		replacement.requireCause(CauseBehind)
		startedAt := time.Now()
		replacement.RecordSync(t.Context())
		replacement.requireCause("")
		require.Less(t, time.Since(startedAt), time.Second)
	})
	runWithOwner(t, "an offline sync takes effect later", func(t *testing.T, owner *machine) {
		replacement := owner.copyDisk(true)
		owner.Close()
		replacement.isOffline.Store(true)
		replacement.start().RecordSync(t.Context())
		_, err := replacement.Resume(t.Context(), false)
		require.ErrorIs(t, err, ErrOwnerActive)
		replacement.requireCause(CauseBackup)
		replacement.isOffline.Store(false)
		time.Sleep(time.Minute)
		replacement.requireCause("")
	})
	runWithOwner(t, "a later denial needs resume", func(t *testing.T, owner *machine) {
		replacement := owner.copyDisk(true)
		owner.Close()
		owner.hasCatalog = true
		owner.start().Close()
		replacement.start().RecordSync(t.Context())
		require.ErrorContains(t, replacement.Check(ActionConfirm), "may lack denials")
		wasStale, err := replacement.Resume(t.Context(), false)
		require.NoError(t, err)
		require.True(t, wasStale)
		replacement.requireCause("")
	})
	runWithOwner(t, "an old keystore beside a current state", func(_ *testing.T, owner *machine) {
		owner.commit.Store(5)
		owner.Close()
		owner.commit.Store(4)
		owner.isOffline.Store(true)
		owner.start().requireCause(CauseBehind)
	})
	runWithOwner(t, "of two copies that start together one stays", func(t *testing.T, owner *machine) {
		owner.Close()
		twin := owner.copyDisk(false)
		var starts sync.WaitGroup
		starts.Go(func() { twin.start() })
		owner.start()
		starts.Wait()
		time.Sleep(time.Minute)
		require.NotEqual(t, owner.GetStaleness() == nil, twin.GetStaleness() == nil)
	})
}

func TestLeaseOutranksOnlyWitnessesOfItsBucket(t *testing.T) {
	runWithOwner(t, "failover", func(t *testing.T, seeder *machine) {
		seeder.Close()
		lease := Lease{History: "first", SeedVersion: seeder.state.Version}
		var owner *machine
		for range 2 {
			owner = newMachine(t, seeder.peers)
			owner.lease = lease
			owner.start().requireCause("")
			owner.crash()
		}
		seeder.start().requireCause(CauseSuperseded)

		owner.lease = Lease{}
		owner.start()
		time.Sleep(time.Minute)
		standby := newMachine(t, seeder.peers)
		standby.lease = lease
		standby.start().requireCause(CauseBehind)
		owner.requireCause("")
	})
}

func TestLeaseHolderWaitsForFirstReadAtMostOneMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, startedAt := newMachine(t, newFakePeers(1)), time.Now()
		node.lease = Lease{History: "first"}
		node.isOffline.Store(true)
		require.NoError(t, node.start().Check(ActionConfirm))
		require.NoError(t, node.Wait(t.Context(), ActionSend))
		require.Equal(t, time.Minute, time.Since(startedAt))
	})
}
