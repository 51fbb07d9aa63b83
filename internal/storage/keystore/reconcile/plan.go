package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"iter"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

const (
	// minGuardedRemovals is how many keys a sync may remove without AllowShrink, however few are saved.
	minGuardedRemovals = 1000
	// minUncomparedBytesPerKey is how much input, for each saved key, a sync may keep on disk before it compares that input.
	minUncomparedBytesPerKey = 9
	// compareConcurrency is how many partitions are compared at once.
	compareConcurrency = 2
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
}

// countUnlistedKey counts a key whose plain hold the sync drops.
func (c *partitionCounts) countUnlistedKey(isHeld bool) {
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
	deniedCount     int64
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
		err = plan.comparePartitions(ctx)
	}
	if durable.IsFull(err) {
		return nil, fmt.Errorf("%w: %w", base.ErrDiskFull, err)
	} else if err != nil {
		return nil, err
	}
	return plan, nil
}

func (r *Reconciler) startPlan() (*Plan, error) {
	p := &Plan{core: r.core, catalog: r.catalog, config: r.config, active: &r.active, seed: maphash.MakeSeed()}
	p.progress.current = Progress{StartedAt: time.Now(), Phase: Reading}
	overrideOptions := extsort.Options{Directory: p.config.Scratch, MemoryBytes: p.config.SortBytes / base.PartitionCount / 4}
	for index := range base.PartitionCount {
		p.listed[index], p.provided.waiting[index], p.deleted.waiting[index] = p.newInputSorter(), extsort.New(overrideOptions), extsort.New(overrideOptions)
	}
	var isStarted bool
	r.core.RunBetweenCommits(func() {
		p.start = r.core.GetView().Sequence
		isStarted = r.active.CompareAndSwap(nil, p)
	})
	if !isStarted {
		return nil, ErrInProgress
	}
	return p, nil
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
		total = Result{total.Added + counts.Added, total.Removed + counts.Removed, total.Unchanged + counts.Unchanged, total.Held + counts.Held, p.deniedCount}
	}
	if orphanedCount, _ := p.countOrphanedKeys(); !p.keepsOrphanedKeys {
		total.Removed, total.Held = total.Removed+orphanedCount, total.Held-orphanedCount
	}
	return total
}

// CheckGuards returns catalog.ErrEmptyInput or catalog.ErrShortInput if the input appears truncated.
func (p *Plan) CheckGuards(guards Guards) error {
	counts := p.CountKeys()
	switch isEmpty := counts.Added+counts.Unchanged+counts.Denied == 0; {
	case isEmpty && !guards.AllowEmpty:
		return catalog.ErrEmptyInput
	case !isEmpty && !guards.AllowShrink && counts.Removed > max(counts.Unchanged, minGuardedRemovals):
		return fmt.Errorf("%w: it would remove %d of the %d saved keys", catalog.ErrShortInput, counts.Removed, counts.Removed+counts.Unchanged)
	}
	return nil
}

func (p *Plan) computeFingerprint(key []byte) fingerprint {
	result := fingerprint{fingerprintTag}
	binary.BigEndian.PutUint64(result[1:], maphash.Bytes(p.seed, key))
	return result
}

func (p *Plan) readInput(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	var value []byte
	var listedCount int64
	remainingBytes := p.computeInputBudget()
	for key, err := range keys {
		position, keyErr := p.core.LocateKey(key)
		if err = cmp.Or(err, ctx.Err(), p.core.CheckOpen(), keyErr); err != nil {
			return err
		}
		value = append(append(value[:0], keyTag), key...)
		if p.catalog.IsDenied(position, key) {
			p.deniedCount++
		} else if err := p.listed[p.config.Layout.LocatePartition(position)].Add(position, value); err != nil {
			return err
		}
		listedCount++
		if p.progress.listedKeys.Store(listedCount); listedCount%yieldKeys == 0 {
			p.core.YieldBulk()
		}
		if remainingBytes -= int64(len(value)); remainingBytes < 0 {
			if err := p.comparePartitions(ctx); err != nil {
				return err
			}
			remainingBytes = p.computeInputBudget()
			p.progress.startPhase(Reading)
		}
	}
	return nil
}

// computeInputBudget returns how many bytes of input to read before the next comparison.
// Each comparison scans all keys, so the budget is as large as the free space allows.
func (p *Plan) computeInputBudget() int64 {
	keyCount := p.core.GetStatus().KeyCount + p.CountKeys().Added
	return max(keyCount*minUncomparedBytesPerKey, int64(p.config.SortBytes), p.core.MeasureUnreservedBytes()/2)
}

func (p *Plan) comparePartitions(ctx context.Context) error {
	p.progress.startPhase(Comparing)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(compareConcurrency)
	for index := range base.Partition(base.PartitionCount) {
		workers.Go(func() error {
			if err := cmp.Or(ctx.Err(), p.core.CheckOpen()); err != nil {
				return err
			}
			defer p.progress.addShare(1.0 / base.PartitionCount)
			return p.compareAfterSalvage(ctx, index)
		})
	}
	err := workers.Wait()
	p.hasCompared = true
	return err
}

// compareAfterSalvage repeats comparePartition if the partition is salvaged meanwhile, which may lose keys that it has seen.
func (p *Plan) compareAfterSalvage(ctx context.Context, index base.Partition) error {
	input := p.listed[index]
	defer input.Discard()
	for {
		lastSalvage := p.core.GetView().Partitions[index].LastSalvage
		if p.listed[index] = p.newInputSorter(); !p.hasCompared {
			p.comparedSalvages[index] = lastSalvage
		}
		if err := p.catalog.Load(); err != nil {
			return err
		}
		if err := p.comparePartition(ctx, index, input, p.listed[index]); err != nil || p.core.GetView().Partitions[index].LastSalvage == lastSalvage {
			return err
		}
		p.listed[index].Discard()
	}
}

// comparePartition merges a partition's listed and saved keys. It counts them, and keeps only the fingerprints of those that are both.
func (p *Plan) comparePartition(ctx context.Context, index base.Partition, input, output *extsort.Sorter) error {
	listed := input.Iterate()
	defer listed.Close()
	var counts partitionCounts
	// renumbered holds the unlisted keys that a Put or a Resend has given a sequence after p.start.
	renumbered := p.newInputSorter()
	defer renumbered.Discard()
	// keepNewKeys consumes the values below end. An unmatched fingerprint is that of a key that was deleted since.
	keepNewKeys := func(end uint64) (err error) {
		for ; listed.IsValid() && uint64(listed.Position) < end && err == nil; listed.Next() {
			for _, value := range listed.Values {
				if value[0] == keyTag {
					counts.Added, counts.putCount = counts.Added+1, counts.putCount+1
					err = cmp.Or(err, output.Add(listed.Position, value))
				}
			}
		}
		return err
	}
	err := p.scanPartition(index, func(saved memtable.SortedRun, held *catalog.HolderSet, _ base.Sequence) error {
		for keyIndex, e := range saved.Entries {
			if err := keepNewKeys(uint64(e.Position)); err != nil {
				return err
			}
			key := saved.Key(keyIndex)
			switch found := held.GetHolders(e.Position, key); {
			case p.consumeListedKey(listed, e.Position, key):
				hash := p.computeFingerprint(key)
				err := output.Add(e.Position, hash[:])
				if counts.Unchanged++; found.LacksPlainHold() {
					counts.putCount, err = counts.putCount+1, cmp.Or(err, output.Add(e.Position, append([]byte{keyTag}, key...)))
				}
				if err != nil {
					return err
				}
			case found.IsOrphaned():
				counts.countOrphanedKey(found)
			case found.LacksPlainHold():
			case e.Sequence() <= p.start:
				counts.countUnlistedKey(found.HasDataset())
			default:
				hash := p.computeFingerprint(key)
				if found.HasDataset() {
					hash[0] = heldFingerprintTag
				}
				if err := renumbered.Add(e.Position, hash[:]); err != nil {
					return err
				}
			}
		}
		return ctx.Err()
	})
	if err == nil {
		err = cmp.Or(keepNewKeys(math.MaxUint64), output.ReleaseMemory(), p.countResentKeys(index, renumbered, &counts))
	}
	p.partitionCounts[index] = counts
	return cmp.Or(err, listed.Err())
}

// countResentKeys adds to counts the keys of renumbered that no Put has named since p.start.
func (p *Plan) countResentKeys(index base.Partition, renumbered *extsort.Sorter, counts *partitionCounts) error {
	keys := renumbered.Iterate()
	defer keys.Close()
	if !keys.IsValid() {
		return keys.Err()
	}
	provided := p.iterateOverrides(&p.provided, index)
	defer provided.Close()
	for ; keys.IsValid(); keys.Next() {
		for _, value := range keys.Values {
			hash := fingerprint(value)
			if hash[0] = fingerprintTag; !provided.SeekPosition(keys.Position) || !provided.Contains(hash[:]) {
				counts.countUnlistedKey(value[0] == heldFingerprintTag)
			}
		}
	}
	return cmp.Or(keys.Err(), provided.Err())
}

// consumeListedKey moves listed forward to position, removes key from its values, and reports whether it was there.
func (p *Plan) consumeListedKey(listed *extsort.Iterator, position keyspace.Position, key []byte) bool {
	return listed.SeekPosition(position) && removeValues(listed, key, p.computeFingerprint(key))
}

// removeValues removes key and its fingerprint from the current values of listed, and reports whether either was there.
func removeValues(listed *extsort.Iterator, key []byte, hash fingerprint) bool {
	valueCount := len(listed.Values)
	listed.Values = slices.DeleteFunc(listed.Values, func(value []byte) bool {
		return value[0] == keyTag && bytes.Equal(value[1:], key) || bytes.Equal(value, hash[:])
	})
	return len(listed.Values) < valueCount
}

// scanPartition calls visit with each page of a partition's saved keys, their holders, and the partition's flushed commit before it was read.
func (p *Plan) scanPartition(index base.Partition, visit func(saved memtable.SortedRun, held *catalog.HolderSet, flushedCommit base.Sequence) error) error {
	var held catalog.HolderSet
	for rest, isRead := p.config.Layout.GetRange(index), false; !isRead; {
		var state *memtable.Partition
		var saved memtable.SortedRun
		var last keyspace.Position
		err := p.core.RetryAfterSalvage(func() (err error) {
			for isConsistent := false; !isConsistent && err == nil; {
				state = p.core.GetView().Partitions[index]
				if saved, last, err = p.core.ReadKeys(state, rest); err == nil {
					err = p.catalog.ReadHolderSet(state, keyspace.Range{First: rest.First, Last: last}, &held)
				}
				// After a flush of later commits, the keys and the holders may be those of different commits.
				isConsistent = !p.catalog.HasHolders() || p.core.GetView().Partitions[index].FrozenCommit() <= state.LastCommit()
			}
			return err
		})
		if err = cmp.Or(err, p.core.CheckOpen()); err == nil && saved.Len() > 0 {
			p.core.YieldBulk()
			err = visit(saved, &held, state.FlushedCommit)
		}
		if err != nil {
			return err
		}
		rest.First, isRead = last+1, last == rest.Last
	}
	return nil
}
