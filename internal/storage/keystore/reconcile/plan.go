package reconcile

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
)

const (
	// minGuardedRemovals is how many keys a sync may remove without AllowShrink, however few are saved.
	minGuardedRemovals = 1000
	// maxWorkers bounds the memory of the comparisons, each of which holds one block of every run of its partition.
	maxWorkers = 8
	// yieldKeys is how many keys a sync handles between two yields.
	yieldKeys = 1024
)

// The first byte of a value in a sorter of a Plan.
const (
	keyTag = iota
	fingerprintTag
	// heldFingerprintTag marks a renumbered key that a dataset holds.
	heldFingerprintTag
)

// Guards says which signs of truncated input a sync accepts.
type Guards struct {
	// AllowEmpty accepts input without keys.
	AllowEmpty bool
	// AllowShrink accepts input that removes most of the saved keys.
	AllowShrink bool
}

// Result counts the distinct keys that a sync adds, removes, and finds both listed and saved.
type Result struct {
	Added, Removed, Unchanged int64
	// Held counts the unlisted keys that were Put, and stay saved because a dataset holds them.
	Held int64
	// Denied counts the denied keys of the input, repeats included.
	Denied int64
}

// partitionCounts is the result of the comparison of one partition.
type partitionCounts struct {
	Result
	// putCount is Added plus the listed keys that only datasets hold.
	putCount int64
	// orphanedCount counts the unlisted keys whose datasets were all lost. Held includes them.
	orphanedCount int64
	// plainOrphanedCount counts those of them that a plain Put holds too.
	plainOrphanedCount int64
	// firstUnlisted is at most the position of every unlisted key with a plain hold, or nil if there is none. Plan.listed lacks the saved keys before it.
	firstUnlisted *keyspace.Position
}

// countDroppedHold counts a key whose plain hold the sync drops.
func (c *partitionCounts) countDroppedHold(isHeld bool) {
	if isHeld {
		c.Held++
	} else {
		c.Removed++
	}
}

// partitionSorters is one sorter for each partition, so that a partition's records can be replaced alone.
type partitionSorters [base.PartitionCount]*extsort.Sorter

// Plan is the difference between a list of keys and those that a plain Put holds. A Put, Delete or Deny
// between Reconciler.Plan and Close wins over it. It is not safe for concurrent use.
type Plan struct {
	core    Core
	catalog *catalog.Catalog
	config  Config
	// active is Reconciler.active.
	active *atomic.Pointer[Plan]
	// start is the last commit before the plan.
	start base.Sequence
	seed  maphash.Seed
	// listed holds the listed keys. A comparison replaces the saved ones by their fingerprints.
	listed partitionSorters
	// partitionCounts is the result of the last comparison.
	partitionCounts [base.PartitionCount]partitionCounts
	deniedCount     atomic.Int64
	// provided keeps keys from being removed, and deleted keeps keys from being added.
	provided, deleted overrideSet
	// comparedSalvages is the last salvage before the first comparison of each partition. The plan heals no later one.
	comparedSalvages  base.PartitionCommits
	keepsOrphanedKeys bool
	hasCompared       bool
	progress          sharedProgress
}

// Plan compares keys, which may be unsorted, may repeat and may reuse their memory, with the saved
// set, and changes no key. The caller closes the plan. The keystore's Close does not wait for keys.
func (r *Reconciler) Plan(ctx context.Context, keys iter.Seq2[[]byte, error], attempt Attempt) (complete *Plan, err error) {
	if err := cmp.Or(r.core.CheckOpen(), r.catalog.Load()); err != nil {
		return nil, err
	}
	plan, err := r.startAttempt(attempt)
	if err != nil {
		return nil, err
	}
	defer func() {
		if complete == nil {
			plan.Close()
		}
	}()
	if err = plan.readInput(ctx, keys); err == nil {
		err = plan.comparePartitions(ctx, true)
	}
	if durable.IsFull(err) {
		return nil, fmt.Errorf("%w: %w", base.ErrDiskFull, err)
	} else if err != nil {
		return nil, err
	}
	return plan, nil
}

// startPlan also reports whether a call since requestedAt, which may be zero, overrides the plan.
func (r *Reconciler) startPlan(requestedAt time.Time) (_ *Plan, isOverridden bool, err error) {
	p := &Plan{core: r.core, catalog: r.catalog, config: r.config, active: &r.active, seed: r.seed}
	p.progress.current = Progress{StartedAt: time.Now(), Phase: Reading}
	overrideOptions := extsort.Options{Directory: p.config.Scratch, MemoryBytes: p.config.SortBytes / base.PartitionCount / 4}
	for index := range base.PartitionCount {
		p.listed[index], p.provided.waiting[index], p.deleted.waiting[index] = p.newInputSorter(), extsort.New(overrideOptions), extsort.New(overrideOptions)
	}
	r.core.RunBetweenCommits(func() {
		if p.start, err = r.core.GetView().Sequence, ErrInProgress; r.active.CompareAndSwap(nil, p) {
			isOverridden, err = r.recent.overridePlan(p, requestedAt)
		}
	})
	if err != nil {
		p.Close()
		return nil, false, err
	}
	return p, isOverridden, nil
}

// newInputSorter returns a sorter that leaves the disk's reserve free, unless the input has fewer keys than the store.
func (p *Plan) newInputSorter() *extsort.Sorter {
	return extsort.New(extsort.Options{Directory: p.config.Scratch, MemoryBytes: p.config.SortBytes / base.PartitionCount, BeforeWrite: func() error {
		// The sorters of all partitions fill at nearly the same time.
		p.core.YieldBulk()
		return p.core.CheckSpace(p.progress.listedKeys.Load() < p.core.GetStatus().KeyCount)
	}})
}

// Close removes the plan's temporary files, and allows the next sync.
func (p *Plan) Close() {
	p.core.RunBetweenCommits(func() { p.active.CompareAndSwap(p, nil) })
	for _, sorter := range slices.Concat(p.listed[:], p.provided.waiting[:], p.deleted.waiting[:]) {
		sorter.Discard()
	}
}

// CountKeys returns what applying the plan changes, if no other call names those keys.
func (p *Plan) CountKeys() (total Result) {
	for _, counts := range &p.partitionCounts {
		total = Result{total.Added + counts.Added, total.Removed + counts.Removed, total.Unchanged + counts.Unchanged, total.Held + counts.Held, p.deniedCount.Load()}
	}
	if orphanedCount, _ := p.countOrphanedKeys(); !p.keepsOrphanedKeys {
		total.Removed, total.Held = total.Removed+orphanedCount, total.Held-orphanedCount
	}
	return total
}

// CheckGuards returns catalog.ErrEmptyInput or catalog.ErrShortInput if the input appears truncated.
func (p *Plan) CheckGuards(guards Guards) error { return guards.Check(p.CountKeys()) }

// Check is Plan.CheckGuards for counts, which may be the sums of several plans.
func (guards Guards) Check(counts Result) error {
	switch isEmpty := counts.Added+counts.Unchanged+counts.Denied == 0; {
	case isEmpty && !guards.AllowEmpty:
		return catalog.ErrEmptyInput
	case !isEmpty && !guards.AllowShrink && counts.Removed > max(counts.Unchanged, minGuardedRemovals):
		return fmt.Errorf("%w: it would remove %d of the %d saved keys", catalog.ErrShortInput, counts.Removed, counts.Removed+counts.Unchanged)
	}
	return nil
}

func (p *Plan) computeFingerprint(key []byte) fingerprint { return computeFingerprint(p.seed, key) }

func computeFingerprint(seed maphash.Seed, key []byte) fingerprint {
	result := fingerprint{fingerprintTag}
	binary.BigEndian.PutUint64(result[1:], maphash.Bytes(seed, key))
	return result
}

// getWorkerCount returns how many goroutines sort or compare at once.
func getWorkerCount() int { return min(max(runtime.GOMAXPROCS(0), 2), maxWorkers) }
