package keystore

import (
	"cmp"
	"context"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// lookupBatchKeys is how many keys one call reads at once. A disk serves random reads several times faster in parallel, but a commit's fsync may wait behind them.
const lookupBatchKeys = 64

// lookup is sorted, distinct keys. The sequence of each entry is what the
// tables held, or 0, when its partition's flushedCommit was as recorded here. It is
// meaningless for a key that had a buffered change.
type lookup struct {
	keys           memtable.SortedRun
	flushedCommits [base.PartitionCount]Sequence
	// defersReads leaves the keys that the tables may hold to the catalog, which reads their positions anyway.
	defersReads bool
}

// outdatedCommit in lookup.flushedCommits differs from that of every partition.
const outdatedCommit = ^Sequence(0)

// lookUpRequest brings the sequences and the holders of r up to date with current.
func (rd *reader) lookUpRequest(ctx context.Context, current *memtable.View, r *request) error {
	r.defersReads = rd.store.catalog.ReadsHolders(r.Request)
	defer func() { r.defersReads = false }()
	if err := rd.lookUpKeys(ctx, current, &r.lookup); err != nil {
		return err
	}
	return rd.store.catalog.PrepareRequest(ctx, current, r.keys, r.Request)
}

// refreshLookup brings l up to date with the view that it returns.
func (rd *reader) refreshLookup(ctx context.Context, l *lookup) (current *memtable.View, err error) {
	err = rd.store.salvager.retryAfterSalvage(func() error {
		current = rd.store.view.Load()
		return rd.lookUpKeys(ctx, current, l)
	})
	return current, err
}

// lookUpKeys brings l up to date with the tables of current.
func (rd *reader) lookUpKeys(ctx context.Context, current *memtable.View, l *lookup) error {
	s := rd.store
	if err := s.checkOpen(); err != nil {
		return err
	}
	var candidates []*memtable.Entry
	flushedCommits := l.flushedCommits
	for index, keys := range l.keys.SplitByPartition(s.layout) {
		state := current.Partitions[index]
		if l.flushedCommits[index] == state.FlushedCommit {
			continue
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		for keyIndex := range keys.Entries {
			keys.Entries[keyIndex].SetSequence(0)
		}
		for _, keyIndex := range s.fingerprints.FindCandidates(index, keys) {
			if _, isBuffered := state.FindLatest(keys.Position(keyIndex), keys.Key(keyIndex)); !isBuffered {
				candidates = append(candidates, &keys.Entries[keyIndex])
			}
		}
		l.flushedCommits[index], flushedCommits[index] = outdatedCommit, state.FlushedCommit
	}
	for ; l.defersReads && len(candidates) > 0; candidates = candidates[1:] {
		candidates[0].SetSequence(catalog.UnreadSequence)
	}
	for batch := range slices.Chunk(candidates, lookupBatchKeys) {
		if err := cmp.Or(rd.readSequences(batch, l.keys.Data), ctx.Err()); err != nil {
			return err
		}
	}
	l.flushedCommits = flushedCommits
	return nil
}

// readSequences sets the sequences of entries, whose keys are in data, from the tables.
func (rd *reader) readSequences(entries []*memtable.Entry, data []byte) error {
	rows := make([]base.Row, len(entries))
	for index, e := range entries {
		rows[index] = base.Row{Position: e.Position, Key: e.GetKey(data)}
	}
	err := rd.store.tables.LookUp(rows)
	for index, e := range entries {
		e.SetSequence(rows[index].Sequence)
	}
	return rd.store.health.checkRead(err)
}
