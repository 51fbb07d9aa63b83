package keystore

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// A disk serves random reads several times faster in parallel.
const (
	// lookupBatchKeys is how many keys one call reads at once. A commit's fsync may wait behind those reads.
	lookupBatchKeys = 64
	// lookupConcurrency is how many partitions' holders one call reads at once.
	lookupConcurrency = 16
)

// lookup is sorted, distinct keys. The sequence of each entry is what the
// tables held, or 0, when its partition's flushedCommit was as recorded here. It is
// meaningless for a key that had a buffered change.
type lookup struct {
	keys           Page
	flushedCommits [base.PartitionCount]Sequence
}

// outdatedCommit in lookup.flushedCommits differs from that of every partition.
const outdatedCommit = ^Sequence(0)

// countNewKeys counts the keys of r that are neither saved in current nor denied. r is up to date with the tables of current.
func (s *Store) countNewKeys(current *view, r *request) (count int) {
	for _, e := range r.keys.entries {
		if key := e.getKey(r.keys.data); current.partitions[base.LocatePartition(e.position)].resolveSequence(e, key) == 0 && !s.catalog.isDenied(e.position, key) {
			count++
		}
	}
	return count
}

// lookUpRequest brings the sequences and the holders of r up to date with current.
func (s *Store) lookUpRequest(ctx context.Context, current *view, r *request) error {
	if err := s.lookUpKeys(ctx, current, &r.lookup); err != nil {
		return err
	}
	return s.lookUpHolders(ctx, current, r)
}

// refreshLookup brings l up to date with the view that it returns.
func (s *Store) refreshLookup(ctx context.Context, l *lookup) (current *view, err error) {
	err = s.retryAfterSalvage(func() error {
		current = s.view.Load()
		return s.lookUpKeys(ctx, current, l)
	})
	return current, err
}

// lookUpKeys brings l up to date with the tables of current.
func (s *Store) lookUpKeys(ctx context.Context, current *view, l *lookup) error {
	if err := s.checkOpen(); err != nil {
		return err
	}
	var candidates []*entry
	flushedCommits := l.flushedCommits
	for index, keys := range l.keys.splitByPartition() {
		state := current.partitions[index]
		if l.flushedCommits[index] == state.flushedCommit {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		for keyIndex := range keys.entries {
			keys.entries[keyIndex].setSequence(0)
		}
		for _, keyIndex := range s.filters.FindCandidates(index, keys.Len(), keys.Key) {
			if _, isBuffered := state.findLatest(keys.Position(keyIndex), keys.Key(keyIndex)); !isBuffered {
				candidates = append(candidates, &keys.entries[keyIndex])
			}
		}
		l.flushedCommits[index], flushedCommits[index] = outdatedCommit, state.flushedCommit
	}
	for batch := range slices.Chunk(candidates, lookupBatchKeys) {
		if err := cmp.Or(s.readSequences(batch, l.keys.data), ctx.Err()); err != nil {
			return err
		}
	}
	l.flushedCommits = flushedCommits
	return nil
}

// runReads runs reads on up to lookupConcurrency goroutines, of which the caller's is one.
func runReads(reads []func() error) error {
	var startedCount atomic.Int64
	work := func() (err error) {
		for err == nil {
			next := int(startedCount.Add(1)) - 1
			if next >= len(reads) {
				break
			}
			err = reads[next]()
		}
		return err
	}
	var helpers errgroup.Group
	for range min(len(reads), lookupConcurrency) - 1 {
		helpers.Go(work)
	}
	return cmp.Or(work(), helpers.Wait())
}

// readSequences sets the sequences of entries, whose keys are in data, from the tables.
func (s *Store) readSequences(entries []*entry, data []byte) error {
	rows := make([]base.Row, len(entries))
	for index, e := range entries {
		rows[index] = base.Row{Position: e.position, Key: e.getKey(data)}
	}
	err := s.tables.LookUp(rows)
	for index, e := range entries {
		e.setSequence(rows[index].Sequence)
	}
	return s.checkRead(err)
}
