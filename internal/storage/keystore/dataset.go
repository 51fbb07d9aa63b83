package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// MaxNameLength is the most bytes of a dataset's name, and of its version.
const MaxNameLength = 1024

// ErrNoDataset is returned for a name that no dataset has.
var ErrNoDataset = errors.New("no such dataset")

// Dataset describes a named set of keys.
type Dataset struct {
	Name, Version string
	// Keys counts its distinct keys, denied ones included.
	Keys int64
	// IsDamaged tells that the store has lost data since the dataset was created or replaced.
	IsDamaged bool
}

// DatasetOptions configures PutDataset.
type DatasetOptions struct {
	// Replace drops the dataset's other keys once all of the input is saved. After an error before that, its earlier keys stay and the new ones go.
	Replace bool
	// AllowEmpty accepts input without keys. Otherwise that returns ErrSyncEmpty.
	AllowEmpty bool
	// Version is stored with the dataset, if all of the input is saved and no later call has changed the dataset.
	Version string
	// MaxReplacedKeys, unless nil, is read at the end of a replacement's input. If the dataset has more keys, the call fails with ErrSyncShrink.
	MaxReplacedKeys *int64
	// MayUseReserve lets the batches without new keys use a part of the space that is reserved for removals. It is for holds that must precede a removal.
	MayUseReserve bool
	// Admit is called before each batch that has new keys. It may block, and may be nil.
	Admit func(newKeyCount int) error
	// Release is called once each batch is saved or has failed. It may be nil.
	Release func()
}

// DatasetResult counts what a call changed.
type DatasetResult struct {
	// Keys is Dataset.Keys after the call.
	Keys int64
	// Added and Removed count the keys that became saved and unsaved. Denied counts the denied keys of the input.
	Added, Removed, Denied int64
}

// PutDataset makes the dataset name hold keys, and creates it if needed. keys may reuse their memory.
// They are committed in batches. Calls for one name run in the order of their arrival, except that consecutive additions
// run concurrently, because their order does not affect the keys. A later RemoveDataset
// fails the call with ErrDatasetRemoved. Neither Close nor, once ctx has ended, a later call waits for keys.
func (s *Store) PutDataset(ctx context.Context, name string, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	if name == "" || max(len(name), len(options.Version)) > MaxNameLength {
		return DatasetResult{}, fmt.Errorf("name has %d bytes and version has %d, must have 1 to %d and at most %[3]d", len(name), len(options.Version), MaxNameLength)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	write := s.addToDataset
	if options.Replace {
		write = s.replaceDataset
	}
	result, err := write(ctx, s.datasetLocks.enqueueWrite(name, !options.Replace, cancel), keys, options)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, ErrDatasetRemoved) {
		err = cause
	}
	return result, err
}

func (s *Store) addToDataset(ctx context.Context, ticket *nameTicket, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	w := &datasetWriter{store: s, ticket: ticket, options: options, access: newRevocableAccess(ctx, func() { s.datasetLocks.releaseTicket(ticket) })}
	defer w.access.release()
	err := cmp.Or(ticket.waitForTurn(ctx), s.checkOpen())
	if err == nil {
		err = w.writeKeys(ctx, keys)
	}
	return w.result, err
}

func (s *Store) replaceDataset(ctx context.Context, ticket *nameTicket, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	previous, unlock, err := s.lockDataset(ctx, ticket)
	if err != nil {
		return DatasetResult{}, err
	}
	w := &datasetWriter{store: s, ticket: ticket, options: options, current: s.claimNewGeneration(), replaced: previous}
	currentID := w.current.id
	w.access = newRevocableAccess(ctx, func() { s.catalog.releaseID(currentID); unlock() })
	defer w.access.release()
	if err = w.writeKeys(ctx, keys); err == nil && w.replaced.id != 0 {
		err = w.access.runStep(func() (err error) {
			w.result.Removed, err = s.drainGeneration(ctx, w.replaced)
			return err
		})
	}
	if err == nil {
		// Earlier content of this dataset may remain from an interrupted call.
		err = s.FinishRemovals(ctx)
	}
	return w.result, err
}

func (s *Store) claimNewGeneration() generation {
	return generation{id: s.catalog.claimNewID(), startCommit: s.view.Load().Sequence}
}

// datasetWriter is one call of PutDataset.
type datasetWriter struct {
	store   *Store
	ticket  *nameTicket
	options DatasetOptions
	// access covers the lock of ticket, and a replacement's claims of the generations.
	access *revocableAccess
	// current gets the keys. replaced becomes garbage with the last batch, unless it is zero.
	current, replaced generation
	result            DatasetResult
}

func (w *datasetWriter) writeKeys(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	var batch memtable.SortedRun
	for key, err := range keys {
		position, keyErr := locateKey(w.store.scope, key)
		if err = cmp.Or(err, ctx.Err(), w.store.checkOpen(), keyErr); err != nil {
			return err
		}
		if batch.Len() == w.store.limits.syncBatchKeys {
			if err := w.commitBatch(ctx, batch, false); err != nil {
				return err
			}
			batch.Reset()
		}
		batch.AppendKey(memtable.Entry{Position: position}, key)
	}
	if batch.Len() == 0 && !w.options.AllowEmpty {
		return ErrSyncEmpty
	}
	if limit, keyCount := w.options.MaxReplacedKeys, int64(w.replaced.keyCount); limit != nil && keyCount > *limit {
		return fmt.Errorf("%w: the dataset has %d keys after the earlier calls, and the input may replace at most %d", ErrSyncShrink, keyCount, *limit)
	}
	return w.commitBatch(ctx, batch, true)
}

// commitBatch commits keys with their manifest and the generation's row. Until its last batch a replacement is garbage, so a crash undoes it.
func (w *datasetWriter) commitBatch(ctx context.Context, keys memtable.SortedRun, isLast bool) error {
	var next, replaced generation
	r := &request{lookup: lookup{keys: keys.SortDistinct()}, operation: holdKeys, admit: w.options.Admit, release: w.options.Release, precedesRemoval: w.options.MayUseReserve}
	r.appendRows = func(c *commit) {
		next, replaced = w.current, w.replaced
		for positions := range slices.Chunk(r.heldPositions, maxManifestPositions) {
			c.putRow(encodeManifest(c.next.Layout, next.id, next.chunkCount, positions))
			next.chunkCount, next.keyCount = next.chunkCount+1, next.keyCount+uint64(len(positions))
		}
		switch {
		case w.ticket.isOvertaken.Load(): // The version is that of a later call.
		case isLast:
			next.version = w.options.Version
		default:
			next.version = ""
		}
		if isLast || !w.options.Replace {
			next.name = w.ticket.name
		}
		if next != w.current || next.sequence == 0 {
			next = c.replaceGeneration(w.current, next)
		}
		if isLast && replaced.id != 0 {
			replaced = c.replaceGeneration(replaced, replaced.asGarbage())
		}
	}
	w.store.waitForFlushes(ctx, r.keys)
	if err := w.access.runStep(func() error { return w.submitBatch(ctx, r) }); err != nil {
		return err
	}
	w.current, w.replaced = next, replaced
	w.result = DatasetResult{Keys: int64(next.keyCount), Added: w.result.Added + int64(r.counts.Changed), Denied: w.result.Denied + int64(r.counts.Denied)}
	return nil
}

// submitBatch commits r to the current generation. An addition reads that first, because another addition may have changed it.
func (w *datasetWriter) submitBatch(ctx context.Context, r *request) error {
	s := w.store
	if !w.options.Replace {
		found, unlock, err := s.lockDataset(ctx, s.batchLocks.enqueueWrite(w.ticket.name, false, nil))
		if err != nil {
			return err
		}
		defer unlock()
		if w.current.id != 0 && found.id != w.current.id {
			return fmt.Errorf("%w: the row of dataset %q was lost during the addition", ErrCorrupt, w.ticket.name)
		}
		if w.current = found; found.id == 0 {
			w.current = s.claimNewGeneration()
			defer s.catalog.releaseID(w.current.id)
		}
	}
	r.generation = w.current.id
	err := s.submitRequest(ctx, r)
	if err == nil {
		w.ticket.overtakeEarlierTickets()
	}
	return err
}

// RemoveDataset drops the dataset name, and removes the keys that nothing else holds. Once its first
// commit is synced, RunCleanup finishes what an error or a crash interrupts. It works when the free space is too low for Put.
// It cancels the earlier calls of PutDataset for name, which count as a dataset even if they have not created it yet.
func (s *Store) RemoveDataset(ctx context.Context, name string) (result DatasetResult, err error) {
	if err := ctx.Err(); err != nil {
		return result, err
	}
	ticket, hasCancelledWrite := s.datasetLocks.enqueueRemoval(name)
	removed, unlock, err := s.lockDataset(ctx, ticket)
	if err != nil {
		return result, err
	}
	defer unlock()
	if removed.id != 0 {
		garbage := removed.asGarbage()
		err = s.submitRequest(ctx, &request{operation: releaseKeys, appendRows: func(c *commit) { garbage = c.replaceGeneration(removed, garbage) }})
		if err == nil {
			result.Removed, err = s.drainGeneration(ctx, garbage)
		}
	}
	if err != nil {
		return result, err
	}
	// Earlier content of this dataset may remain from an interrupted call.
	if err = s.FinishRemovals(ctx); err == nil && removed.id == 0 && !hasCancelledWrite {
		err = fmt.Errorf("%w: %q", ErrNoDataset, name)
	}
	return result, err
}

// lockDataset waits for the turn of ticket, and returns and claims the generation of its name, which is zero
// if it has none. unlock, or an error, releases ticket.
func (s *Store) lockDataset(ctx context.Context, ticket *nameTicket) (found generation, unlock func(), err error) {
	unlockName := func() { ticket.locks.releaseTicket(ticket) }
	if err = cmp.Or(ticket.waitForTurn(ctx), s.checkOpen()); err == nil {
		err = s.loadCatalog()
	}
	if err != nil {
		unlockName()
		return found, nil, err
	}
	position, prefix := locateDataset(ticket.name)
	rows, err := s.readCatalog(selectPosition(position), prefix)
	// Only damage leaves two rows of one name.
	for rows.SortBySequence(); err == nil && rows.Len() > 1; rows.Entries = rows.Entries[1:] {
		err = s.submitRequest(ctx, &request{operation: releaseKeys, appendRows: func(c *commit) { c.changes.AppendRow(rows.GetRow(0), true) }})
	}
	if err != nil {
		unlockName()
		return found, nil, err
	} else if rows.Len() == 0 {
		return found, unlockName, nil
	}
	found = decodeGeneration(rows.GetRow(0))
	s.catalog.claimID(found.id)
	return found, func() { s.catalog.releaseID(found.id); unlockName() }, nil
}

// ListDatasets yields the datasets in no order, in bounded memory. One that is created or removed meanwhile may or may not appear.
func (s *Store) ListDatasets() iter.Seq2[Dataset, error] {
	const positionsPerRead = 256
	return func(yield func(Dataset, error) bool) {
		if err := cmp.Or(s.checkOpen(), s.loadCatalog()); err != nil {
			yield(Dataset{}, err)
			return
		}
		for first := datasetRange.First; first < datasetRange.Last && s.catalog.hasDatasets.Load(); first += positionsPerRead {
			rows, err := s.readCatalog(keyspace.Range{First: first, Last: first + positionsPerRead - 1}, []byte{0, datasetRow})
			if err != nil {
				yield(Dataset{}, err)
				return
			}
			rows.SortBySequence()
			newest, state := map[string]generation{}, s.checkpoint.current.Load()
			for index := range rows.Len() {
				found := decodeGeneration(rows.GetRow(index))
				newest[found.name] = found
			}
			for _, found := range newest {
				if !yield(Dataset{found.name, found.version, int64(found.keyCount), len(state.Damage) > 0 && found.startCommit < state.DamageCommit}, nil) {
					return
				}
			}
		}
	}
}
