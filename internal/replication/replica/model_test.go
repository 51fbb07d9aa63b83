package replica

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

var seedCount = flag.Int("seeds", 6, "number of seeds of TestModel")

const (
	modelKeyCount     = 16
	modelMachineCount = 3
	modelStepCount    = 300
)

// modelVariant is what a run adds to the faults of processes and requests.
type modelVariant struct {
	// hasStorageFaults adds damaged disks, and rollbacks of the bucket to model.bucketBackup.
	hasStorageFaults bool
	// hasMoves adds releases, wake-ups and changes of the claim policies.
	hasMoves bool
	// adoptionStep is the step at which a cluster adopts the bucket, or 0.
	adoptionStep int
	// splitStep is the step from which the owners try to split the shard, or 0.
	splitStep int
}

// model runs processes on one bucket, and knows what their clients were told.
type model struct {
	t      *testing.T
	bucket *buckettest.Memory
	// hasValidClocks is false if a process's lease may outlast what the others wait for.
	hasValidClocks bool
	processes      [modelMachineCount]*testProcess
	oldDisks       []linkLockedFS
	background     sync.WaitGroup
	modelVariant
	bucketBackup *buckettest.Memory
	// isAdopted makes restarted processes shards.
	isAdopted bool
	// firstShardClaim is the lowest claim of a shard so far, and lastSingleClaim the highest of a single node.
	firstShardClaim, lastSingleClaim uint64
	split                            splitModel

	mutex  sync.Mutex
	random *rand.Rand
	// faultRate is the probability of each kind of fault in a request.
	faultRate float64
	// isSaved has an entry for each key whose last call was acknowledged, and no call in progress.
	isSaved map[int]bool
	// isBusy is set for a key with a call in progress.
	isBusy map[int]bool
	// latestClaim is that of the latest owner that has acknowledged a call, and ledgerVersion its last acknowledged checkpoint.
	latestClaim      uint64
	ledgerVersion    int
	acknowledgedKeys int
	owners           map[uint64]bool
}

func (m *model) drawInt(limit int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.IntN(limit)
}

func (m *model) drawFault() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.random.Float64() < m.faultRate
}

func (m *model) drawPause() time.Duration {
	return time.Duration(m.drawInt(150_000)) * time.Millisecond
}

// interceptRequest loses and delays requests and replies. A pause ignores ctx, as a stopped process does.
func (m *model) interceptRequest(ctx context.Context, send func() error) error {
	time.Sleep(time.Duration(1+m.drawInt(30)) * time.Millisecond)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case m.drawFault():
		return errors.New("request lost")
	case m.drawFault():
		pause := m.drawPause()
		m.background.Go(func() {
			time.Sleep(pause)
			_ = send()
		})
		<-ctx.Done()
		return ctx.Err()
	case m.drawFault():
		time.Sleep(m.drawPause())
	}
	err := send()
	if m.drawFault() {
		return errors.New("reply lost")
	} else if m.drawFault() {
		time.Sleep(m.drawPause())
	}
	return err
}

// claimPausingBucket pauses many claims, because a random request is rarely one.
type claimPausingBucket struct {
	bucket.Bucket
	model *model
}

func (b claimPausingBucket) Create(ctx context.Context, name string, content []byte) error {
	if isFence := len(content) == 0; isFence && b.model.getFaultRate() > 0 && b.model.drawInt(4) == 0 {
		time.Sleep(b.model.drawPause())
	}
	return b.Bucket.Create(ctx, name, content)
}

func (m *model) getFaultRate() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.faultRate
}

func (m *model) setFaultRate(rate float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.faultRate = rate
}

// leaseShorteningBucket makes its reader take every lease for a tenth as long, like a clock that runs too fast.
type leaseShorteningBucket struct{ bucket.Bucket }

func (b leaseShorteningBucket) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := b.Bucket.Get(ctx, name)
	index, _ := strconv.ParseUint(name[max(len(name)-16, 0):], 16, 64)
	if decoded, decodeErr := decodeEntry(content, index); strings.Contains(name, logObjects) && decodeErr == nil && index%5 == 0 {
		decoded.Lease /= 10
		content = decoded.encode()
	}
	return content, err
}

func (m *model) newConfig(target bucket.Bucket, fs linkLockedFS) Config {
	config := newConfig(target, fs)
	if m.isAdopted {
		config.Cluster = testCluster
	} else if m.splitStep > 0 {
		config.Cluster, config.Split = testCluster, m.newSplitHooks(target)
	}
	return config
}

// runAdoptionStep adopts the bucket through a faulty link, replaces the single nodes that it has made exit, and checks that none claims after a shard.
func (m *model) runAdoptionStep(step int) {
	if step >= m.adoptionStep && !m.isAdopted {
		for Adopt(m.t.Context(), buckettest.Link{Target: m.bucket, Intercept: m.interceptRequest}, "peer", testCluster) != nil {
			time.Sleep(time.Second)
		}
		m.isAdopted = true
		// One shard runs beside the single nodes from the start.
		index := m.drawInt(modelMachineCount)
		m.processes[index].crash()
		m.startMachine(index, newDisk(m.t))
	}
	for index, p := range m.processes {
		if current := p.term.Load(); current != nil && p.config.Cluster == "" {
			m.lastSingleClaim = max(m.lastSingleClaim, current.claimIndex)
		} else if current != nil {
			m.firstShardClaim = min(m.firstShardClaim, current.claimIndex)
		}
		select {
		case <-p.done:
			require.True(m.t, m.isAdopted && p.config.Cluster == "" && errors.Is(p.err, ErrRefused), "a process ended: %v", p.err)
			m.startMachine(index, p.fs)
		default:
		}
	}
	require.Less(m.t, m.lastSingleClaim, m.firstShardClaim, "a single node claimed after a shard")
}

func (m *model) startMachine(index int, fs linkLockedFS) {
	var target bucket.Bucket = claimPausingBucket{buckettest.Link{Target: m.bucket, Intercept: m.interceptRequest}, m}
	if !m.hasValidClocks {
		target = leaseShorteningBucket{target}
	}
	m.processes[index] = startProcess(m.t, m.newConfig(target, fs))
}

// callOwner saves or removes a key on a process that takes itself for the owner.
func (m *model) callOwner(current *term) {
	number, saves := m.drawInt(modelKeyCount), m.drawInt(2) == 0
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isBusy[number] {
		return
	}
	wasSaved, isKnown := m.isSaved[number]
	claimAtStart := m.latestClaim
	m.isBusy[number] = true
	m.background.Go(func() {
		var counts keystore.Counts
		var err error
		if saves {
			counts, err = current.store.PutAdmitted(context.Background(), newKeys(number, 1), nil)
		} else {
			counts, err = current.store.DeleteCounted(context.Background(), newKeys(number, 1))
		}
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isBusy[number] = false; err != nil {
			// The call may still take effect, until the next owner's claim.
			if wasSaved != saves {
				delete(m.isSaved, number)
			}
			return
		}
		assert.GreaterOrEqual(m.t, current.claimIndex, claimAtStart, "a deposed owner acknowledged a call")
		if isKnown {
			assert.Equal(m.t, wasSaved != saves, counts.Changed == 1, "the last acknowledged call for key %d was lost", number)
		}
		m.isSaved[number], m.latestClaim, m.owners[current.claimIndex] = saves, max(m.latestClaim, current.claimIndex), true
		m.acknowledgedKeys++
	})
}

// readLedgerVersion returns the version of the last checkpoint, all of whose entries must have it.
func (m *model) readLedgerVersion(current *term) (version int, err error) {
	versions := map[string]bool{}
	err = current.store.ReadState(func(name string, value []byte) error {
		if name != positionName {
			versions[string(value[:8])] = true
			version, _ = strconv.Atoi(string(value[:8]))
		}
		return nil
	})
	assert.LessOrEqual(m.t, len(versions), 1, "the ledger mixes checkpoints")
	return version, err
}

// writeLedger writes a checkpoint, which sometimes needs several entries of the log.
func (m *model) writeLedger(current *term, version int) {
	value := fmt.Appendf(nil, "%08d", version)
	if m.drawInt(2) == 0 {
		value = append(value, make([]byte, testLimits.ledgerPartBytes)...)
	}
	const ledgerKey = -1
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isBusy[ledgerKey] {
		return
	}
	m.isBusy[ledgerKey] = true
	expected := m.ledgerVersion
	m.background.Go(func() {
		previous, readErr := m.readLedgerVersion(current)
		err := current.store.WriteState(map[string][]byte{"first": value, "second": value[:8]})
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.isBusy[ledgerKey] = false; err == nil && readErr == nil {
			assert.GreaterOrEqual(m.t, previous, expected, "an acknowledged checkpoint was lost")
			m.ledgerVersion = version
		}
	})
}

func (m *model) runStep(step int) {
	if m.adoptionStep > 0 {
		m.runAdoptionStep(step)
	}
	leaseHolderCount := 0
	for _, p := range m.processes {
		select {
		case <-p.done:
			// runAdoptionStep judges a single node that has exited.
			require.True(m.t, m.isAdopted && p.config.Cluster == "", "a process ended: %v", p.err)
		default:
		}
		if current := p.term.Load(); current != nil {
			if current.CheckLease() == nil {
				leaseHolderCount++
			}
			if m.splitStep > 0 && step >= m.splitStep && m.countAcknowledgedKeys() > minAcknowledgedKeys {
				m.startSplit(p, current)
			}
			if _, isPaused := m.split.isPaused.Load(current); isPaused {
				continue
			} else if m.callOwner(current); m.drawInt(5) == 0 {
				m.writeLedger(current, step)
			}
		}
	}
	require.False(m.t, m.hasValidClocks && leaseHolderCount > 1, "two processes may announce")
	index := m.drawInt(modelMachineCount)
	switch p := m.processes[index]; m.drawInt(70) {
	case 0:
		m.startMachine(index, p.crash())
	case 1:
		p.crash()
		m.startMachine(index, newDisk(m.t))
	case 2:
		m.oldDisks = append(m.oldDisks, p.fs.copySynced())
	case 3:
		p.crash()
		m.startMachine(index, m.oldDisks[m.drawInt(len(m.oldDisks))].copySynced())
	case 4:
		p.stop()
		m.startMachine(index, p.fs)
	case 5, 6:
		p.isDisconnected.Store(!p.isDisconnected.Load())
	}
	if m.hasStorageFaults {
		m.injectStorageFault(step)
	}
	if m.hasMoves {
		m.runMoveStep()
	}
	time.Sleep(time.Duration(m.drawInt(3000)) * time.Millisecond)
}

// runMoveStep does one step of a planned move, in any order and on any process. Process 0 may always claim, so that calls go on.
func (m *model) runMoveStep() {
	index := m.drawInt(modelMachineCount)
	switch p := m.processes[index]; m.drawInt(10) {
	case 0:
		p.SetClaimPolicy([]ClaimPolicy{ClaimWhenFree, ClaimOnExpiry, ClaimNever}[m.drawInt(min(2+index, 3))])
	case 1:
		p.release()
	case 2, 3:
		p.Wake()
	}
}

// TestModel checks that no acknowledged call is lost, and that there are never two writers, whatever
// happens to processes, disks and requests. Odd seeds also let standbys misjudge the lease.
func TestModel(t *testing.T) {
	for seed := range uint64(*seedCount) {
		for name, variant := range map[string]modelVariant{
			"":                 {},
			"storage faults, ": {hasStorageFaults: true},
			"moves, ":          {hasMoves: true, hasStorageFaults: seed%4 == 3},
			"split, ":          {splitStep: 20 + int(seed*37%150), hasMoves: seed%3 == 0},
			"adoption, ":       {adoptionStep: 20 + int(seed*37%150), hasMoves: seed%3 == 0},
		} {
			t.Run(fmt.Sprint(name, "seed ", seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) { runModel(t, seed, variant) })
			})
		}
	}
}

// minAcknowledgedKeys keeps a run from passing without calls to check.
const minAcknowledgedKeys = 20

func (m *model) countAcknowledgedKeys() int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.acknowledgedKeys
}

func runModel(t *testing.T, seed uint64, variant modelVariant) {
	m := &model{
		t: t, bucket: &buckettest.Memory{}, hasValidClocks: seed%2 == 0, random: rand.New(rand.NewPCG(seed, 0)),
		isSaved: map[int]bool{}, isBusy: map[int]bool{}, owners: map[uint64]bool{}, modelVariant: variant, firstShardClaim: math.MaxUint64,
	}
	t.Cleanup(m.background.Wait)
	for index := range m.processes {
		m.startMachine(index, newDisk(t))
	}
	time.Sleep(time.Second)
	m.oldDisks = append(m.oldDisks, m.processes[0].fs.copySynced())
	m.setFaultRate([]float64{0.001, 0.003, 0.01}[seed%3])
	// The order of goroutines varies, and some runs spend most of their steps without an owner.
	for step := 0; step < modelStepCount || step < 20*modelStepCount && m.countAcknowledgedKeys() <= minAcknowledgedKeys; step++ {
		m.runStep(step + 1)
	}
	m.setFaultRate(0)
	for _, p := range m.processes {
		p.crash()
	}
	time.Sleep(10 * time.Minute)

	require.Greater(t, m.countAcknowledgedKeys(), minAcknowledgedKeys)
	t.Logf("%d calls acknowledged by %d owners", m.acknowledgedKeys, len(m.owners))
	if m.splitStep > 0 {
		m.background.Wait()
		m.finishSplit()
		return
	}
	// Each surviving disk, and an empty one, must end with the acknowledged state.
	for _, fs := range []linkLockedFS{newDisk(t), m.processes[0].fs.copySynced(), m.processes[1].fs.copySynced(), m.processes[2].fs.copySynced()} {
		p := startProcess(t, m.newConfig(m.bucket, fs))
		m.checkContent(p.waitUntilOwner(t), keyspace.Prefix{})
		p.stop()
	}
}

// checkContent checks that current has the acknowledged state of the keys in scope.
func (m *model) checkContent(current *term, scope keyspace.Prefix) {
	for number, expected := range m.isSaved {
		if scope.Contains(keyspace.Locate(newKey(number))) {
			_, isSaved, err := current.store.Get(newKey(number))
			require.NoError(m.t, err)
			require.Equal(m.t, expected, isSaved, "key %d", number)
		}
	}
	version, err := m.readLedgerVersion(current)
	require.NoError(m.t, err)
	require.GreaterOrEqual(m.t, version, m.ledgerVersion)
}
