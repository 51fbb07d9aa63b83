package keystore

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
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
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
	// syncYieldKeys is how many keys a sync handles between two yields.
	syncYieldKeys = 1024
)

// The first byte of a value in a sorter of a SyncPlan.
const (
	keyTag = iota
	fingerprintTag
	// heldFingerprintTag marks a renumbered key that a dataset holds.
	heldFingerprintTag
)

// SyncGuards says which signs of truncated input a sync accepts.
type SyncGuards struct {
	// AllowEmpty accepts input without keys.
	AllowEmpty bool
	// AllowShrink accepts input that removes most of the saved keys.
	AllowShrink bool
}

// SyncResult counts the distinct keys that a sync adds, removes, and finds both listed and saved.
type SyncResult struct {
	Added, Removed, Unchanged int64
	// Held counts the unlisted keys that were Put, and stay saved because a dataset holds them.
	Held int64
	// Denied counts the denied keys of the input, repeats included.
	Denied int64
}

// partitionCounts is the result of the comparison of one partition.
type partitionCounts struct {
	SyncResult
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

// SyncPlan is the difference between a list of keys and those that a plain Put holds. A Put, Delete or Deny
// between PlanSync and Close wins over it. It is not safe for concurrent use.
type SyncPlan struct {
	store *Store
	// start is the last commit before the plan.
	start Sequence
	seed  maphash.Seed
	// listed holds the listed keys. A comparison replaces the saved ones by their fingerprints.
	listed partitionSorters
	// partitionCounts is the result of the last comparison.
	partitionCounts [base.PartitionCount]partitionCounts
	deniedCount     int64
	// provided keeps keys from being removed, and deleted keeps keys from being added.
	provided, deleted overrideSet
	// comparedSalvages is the last salvage before the first comparison of each partition. The plan heals no later one.
	comparedSalvages  salvageCommits
	keepsOrphanedKeys bool
	hasCompared       bool
	progress          syncProgress
}

// PlanSync compares keys, which may be unsorted, may repeat and may reuse their memory, with the
// saved set, and changes no key. The caller closes the plan. Store.Close does not wait for keys.
func (s *Store) PlanSync(ctx context.Context, keys iter.Seq2[[]byte, error]) (*SyncPlan, error) {
	return s.PlanSyncAttempt(ctx, keys, SyncAttempt{})
}

// PlanSyncAttempt is PlanSync for a sync that may start again on another replica.
func (s *Store) PlanSyncAttempt(ctx context.Context, keys iter.Seq2[[]byte, error], attempt SyncAttempt) (complete *SyncPlan, err error) {
	if err := cmp.Or(s.checkOpen(), s.loadCatalog()); err != nil {
		return nil, err
	}
	plan, err := s.startSyncAttempt(attempt)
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
		return nil, fmt.Errorf("%w: %w", ErrDiskFull, err)
	} else if err != nil {
		return nil, err
	}
	return plan, nil
}

func (s *Store) startSync() (*SyncPlan, error) {
	p := &SyncPlan{store: s, seed: maphash.MakeSeed()}
	p.progress.current = SyncProgress{StartedAt: time.Now(), Phase: SyncReading}
	overrideOptions := extsort.Options{Directory: s.root.Child(scratchDirectory), MemoryBytes: s.limits.sortBytes / base.PartitionCount / 4}
	for index := range base.PartitionCount {
		p.listed[index], p.provided.waiting[index], p.deleted.waiting[index] = p.newInputSorter(), extsort.New(overrideOptions), extsort.New(overrideOptions)
	}
	s.commitLock.acquire()
	defer s.commitLock.release()
	p.start = s.view.Load().Sequence
	if !s.activeSync.CompareAndSwap(nil, p) {
		return nil, ErrSyncInProgress
	}
	return p, nil
}

// newInputSorter returns a sorter that leaves the disk's reserve free, unless the input has fewer keys than the store.
func (p *SyncPlan) newInputSorter() *extsort.Sorter {
	s := p.store
	return extsort.New(extsort.Options{Directory: s.root.Child(scratchDirectory), MemoryBytes: s.limits.sortBytes / base.PartitionCount, BeforeWrite: func() error {
		// The sorters of all partitions fill at nearly the same time.
		s.yieldBulk()
		s.measureFreeSpace()
		if p.progress.listedKeys.Load() < s.summaries.keyCount.Load() {
			return s.checkRemovalReserve()
		}
		return s.checkReserve()
	}})
}

// Close removes the plan's temporary files, and allows the next sync.
func (p *SyncPlan) Close() {
	p.store.commitLock.acquire()
	p.store.activeSync.CompareAndSwap(p, nil)
	p.store.commitLock.release()
	for _, sorter := range slices.Concat(p.listed[:], p.provided.waiting[:], p.deleted.waiting[:]) {
		sorter.Discard()
	}
}

// CountKeys returns what applying the plan changes, if no other call names those keys.
func (p *SyncPlan) CountKeys() (total SyncResult) {
	for _, counts := range &p.partitionCounts {
		total = SyncResult{total.Added + counts.Added, total.Removed + counts.Removed, total.Unchanged + counts.Unchanged, total.Held + counts.Held, p.deniedCount}
	}
	if orphanedCount, _ := p.countOrphanedKeys(); !p.keepsOrphanedKeys {
		total.Removed, total.Held = total.Removed+orphanedCount, total.Held-orphanedCount
	}
	return total
}

// CheckGuards returns ErrSyncEmpty or ErrSyncShrink if the input appears truncated.
func (p *SyncPlan) CheckGuards(guards SyncGuards) error {
	counts := p.CountKeys()
	switch isEmpty := counts.Added+counts.Unchanged+counts.Denied == 0; {
	case isEmpty && !guards.AllowEmpty:
		return ErrSyncEmpty
	case !isEmpty && !guards.AllowShrink && counts.Removed > max(counts.Unchanged, minGuardedRemovals):
		return fmt.Errorf("%w: it would remove %d of the %d saved keys", ErrSyncShrink, counts.Removed, counts.Removed+counts.Unchanged)
	}
	return nil
}

func (p *SyncPlan) computeFingerprint(key []byte) fingerprint {
	result := fingerprint{fingerprintTag}
	binary.BigEndian.PutUint64(result[1:], maphash.Bytes(p.seed, key))
	return result
}

func (p *SyncPlan) readInput(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	s := p.store
	var value []byte
	var listedCount int64
	remainingBytes := p.computeInputBudget()
	for key, err := range keys {
		position, keyErr := locateKey(s.scope, key)
		if err = cmp.Or(err, ctx.Err(), s.checkOpen(), keyErr); err != nil {
			return err
		}
		value = append(append(value[:0], keyTag), key...)
		if s.catalog.isDenied(position, key) {
			p.deniedCount++
		} else if err := p.listed[s.layout.LocatePartition(position)].Add(position, value); err != nil {
			return err
		}
		listedCount++
		if p.progress.listedKeys.Store(listedCount); listedCount%syncYieldKeys == 0 {
			s.yieldBulk()
		}
		if remainingBytes -= int64(len(value)); remainingBytes < 0 {
			if err := p.comparePartitions(ctx); err != nil {
				return err
			}
			remainingBytes = p.computeInputBudget()
			p.progress.startPhase(SyncReading)
		}
	}
	return nil
}

// computeInputBudget returns how many bytes of input to read before the next comparison.
// Each comparison scans all keys, so the budget is as large as the free space allows.
func (p *SyncPlan) computeInputBudget() int64 {
	s := p.store
	s.measureFreeSpace()
	keyCount := s.summaries.keyCount.Load() + p.CountKeys().Added
	return max(keyCount*minUncomparedBytesPerKey, int64(s.limits.sortBytes), (s.health.freeBytes.Load()-s.computeReserve())/2)
}

func (p *SyncPlan) comparePartitions(ctx context.Context) error {
	p.progress.startPhase(SyncComparing)
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(compareConcurrency)
	for index := range base.Partition(base.PartitionCount) {
		workers.Go(func() error {
			if err := cmp.Or(ctx.Err(), p.store.checkOpen()); err != nil {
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
func (p *SyncPlan) compareAfterSalvage(ctx context.Context, index base.Partition) error {
	s, input := p.store, p.listed[index]
	defer input.Discard()
	for {
		lastSalvage := s.view.Load().Partitions[index].LastSalvage
		if p.listed[index] = p.newInputSorter(); !p.hasCompared {
			p.comparedSalvages[index] = lastSalvage
		}
		if err := s.loadCatalog(); err != nil {
			return err
		}
		if err := p.comparePartition(ctx, index, input, p.listed[index]); err != nil || s.view.Load().Partitions[index].LastSalvage == lastSalvage {
			return err
		}
		p.listed[index].Discard()
	}
}

// comparePartition merges a partition's listed and saved keys. It counts them, and keeps only the fingerprints of those that are both.
func (p *SyncPlan) comparePartition(ctx context.Context, index base.Partition, input, output *extsort.Sorter) error {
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
	err := p.scanPartition(index, func(saved memtable.SortedRun, held holderSet, _ Sequence) error {
		for keyIndex, e := range saved.Entries {
			if err := keepNewKeys(uint64(e.Position)); err != nil {
				return err
			}
			key := saved.Key(keyIndex)
			switch found := held.getHolders(e.Position, key); {
			case p.consumeListedKey(listed, e.Position, key):
				hash := p.computeFingerprint(key)
				err := output.Add(e.Position, hash[:])
				if counts.Unchanged++; found.lacksPlainHold() {
					counts.putCount, err = counts.putCount+1, cmp.Or(err, output.Add(e.Position, append([]byte{keyTag}, key...)))
				}
				if err != nil {
					return err
				}
			case found.isOrphaned():
				counts.countOrphanedKey(found)
			case found.lacksPlainHold():
			case e.Sequence() <= p.start:
				counts.countUnlistedKey(found.hasOther)
			default:
				hash := p.computeFingerprint(key)
				if found.hasOther {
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
func (p *SyncPlan) countResentKeys(index base.Partition, renumbered *extsort.Sorter, counts *partitionCounts) error {
	keys := renumbered.Iterate()
	defer keys.Close()
	if !keys.IsValid() {
		return keys.Err()
	}
	provided := p.store.iterateOverrides(&p.provided, index)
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
func (p *SyncPlan) consumeListedKey(listed *extsort.Iterator, position keyspace.Position, key []byte) bool {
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

// scanPartition calls visit with each page of a partition's saved keys, their holders, and the partition's flushedCommit before it was read. It bypasses the cache.
func (p *SyncPlan) scanPartition(index base.Partition, visit func(saved memtable.SortedRun, held holderSet, flushedCommit Sequence) error) (err error) {
	s := p.store
	var flushedCommit Sequence
	held := holderSet{}
	scanErr := s.walkPages(s.layout.GetRange(index), 0, func(page Batch) bool {
		err = visit(page.keys, held, flushedCommit)
		return err == nil
	}, func(state *memtable.Partition, rest keyspace.Range) (*rangePage, error) {
		s.yieldBulk()
		for {
			page, err := s.readPage(state, rest, 0, s.limits.pageKeys, nil)
			if err == nil {
				err = s.readHolderSet(state, page.keyRange, held)
			}
			// After a flush of later commits, the keys and the holders may be those of different commits.
			latest := s.view.Load().Partitions[index]
			if err != nil || !s.catalog.hasDatasets.Load() || latest.FrozenCommit() <= state.LastCommit() {
				flushedCommit = state.FlushedCommit
				return page, err
			}
			state = latest
		}
	})
	return cmp.Or(err, scanErr)
}
