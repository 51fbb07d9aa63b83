package catalog

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// datasetWriter is one call of PutDataset or Stage.
type datasetWriter struct {
	catalog *Catalog
	ticket  *nameTicket
	options DatasetOptions
	// access covers the lock of ticket, and a replacement's claims.
	access *revocableAccess
	// current gets the keys. A replacement takes the place of replaced, unless that is zero.
	current, replaced record
	// garbage is what a local replacement's last commit has left to drain.
	garbage []record

	window sortWindow
	// added, kept and dropped are the next batch. Only added needs reads and holder rows.
	added         memtable.SortedRun
	kept, dropped []keyID
	batchCount    int
	result        DatasetResult
}

func (w *datasetWriter) addKeys(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	c := w.catalog
	w.access = newRevocableAccess(ctx, func() { c.callLocks.releaseTicket(w.ticket) })
	defer w.access.release()
	if err := cmp.Or(w.ticket.waitForTurn(ctx), c.core.CheckOpen()); err != nil {
		return err
	}
	if err := w.readInput(ctx, keys, func(position keyspace.Position, key []byte) error { return w.appendKey(ctx, position, key) }); err != nil {
		return err
	}
	return w.commitRest(ctx)
}

func (w *datasetWriter) replaceKeys(ctx context.Context, keys iter.Seq2[[]byte, error]) error {
	c := w.catalog
	locked, err := c.lockName(ctx, w.ticket)
	if err != nil {
		return err
	}
	w.access, w.replaced = newRevocableAccess(ctx, locked.unlock), locked.dataset
	defer w.access.release()
	if err = w.access.runStep(func() error { return w.discardEarlierAttempt(ctx, locked) }); err != nil || w.current.isStaged {
		return err
	}
	err = w.stageKeys(ctx, locked, keys)
	if err != nil || w.ticket.generation != localGeneration {
		return err
	}
	return w.access.runStep(func() (err error) {
		if w.result.Removed, err = c.getDrainer().drainAll(ctx, w.garbage); err != nil {
			return err
		}
		return c.getDrainer().drainName(ctx, w.ticket.name)
	})
}

// discardEarlierAttempt drops what a failed Stage of the same generation has left. After a successful one it sets w.current instead.
func (w *datasetWriter) discardEarlierAttempt(ctx context.Context, locked *lockedName) error {
	earlier, err := locked.findStage()
	if err != nil || earlier.manifest == 0 {
		return err
	} else if earlier.isStaged {
		w.current, w.result.Keys = earlier, int64(earlier.keyCount)
		return nil
	}
	var garbage []record
	if err = w.catalog.commitRows(ctx, func(commit Commit) { garbage = commit.abortStage(earlier) }); err == nil {
		_, err = w.catalog.getDrainer().drainAll(ctx, garbage)
	}
	return err
}

func (w *datasetWriter) startStage(locked *lockedName, isDifference bool) {
	w.current = locked.createRecord(stagedRow, isDifference)
	w.current.generation = w.ticket.generation
}

// readInput visits the valid keys, and then applies the guards of the options.
func (w *datasetWriter) readInput(ctx context.Context, keys iter.Seq2[[]byte, error], visit func(keyspace.Position, []byte) error) error {
	core, isEmpty := w.catalog.core, true
	for key, err := range keys {
		if err = cmp.Or(err, ctx.Err(), core.CheckOpen()); err != nil {
			return err
		}
		position, err := core.LocateKey(key)
		if isEmpty = false; err == nil {
			err = visit(position, key)
		}
		if err != nil {
			return err
		}
	}
	if isEmpty && !w.options.AllowEmpty {
		return ErrEmptyInput
	}
	if limit, keyCount := w.options.MaxReplacedKeys, int64(w.replaced.keyCount); limit != nil && keyCount > *limit {
		return fmt.Errorf("%w: the dataset has %d keys after the earlier calls, and the input may replace at most %d", ErrShortInput, keyCount, *limit)
	}
	return nil
}

func (w *datasetWriter) appendToBatch(position keyspace.Position, key []byte) {
	w.added.AppendKey(memtable.Entry{Position: position}, key)
}

// stageKeys commits a replacement. Input that outgrows a small dataset is mostly new, so it is committed as it arrives, under a new holder.
// Other input is sorted, and only its difference from the dataset is committed.
func (w *datasetWriter) stageKeys(ctx context.Context, locked *lockedName, keys iter.Seq2[[]byte, error]) error {
	changes, batchKeys := &difference{sorter: w.catalog.core.NewSorter()}, w.catalog.config.BatchKeys
	defer changes.sorter.Discard()
	startHolder := func() error { return w.access.runStep(func() error { w.startStage(locked, false); return nil }) }
	err := w.readInput(ctx, keys, func(position keyspace.Position, key []byte) error {
		if w.replaced.keyCount > uint64(batchKeys/2) {
			return changes.addKey(position, key)
		} else if w.current.manifest == 0 && w.added.Len() == batchKeys {
			if err := startHolder(); err != nil {
				return err
			}
		}
		return w.appendKey(ctx, position, key)
	})
	if err == nil && w.current.manifest == 0 && w.replaced.keyCount == 0 {
		err = startHolder()
	}
	if err != nil {
		return err
	} else if w.current.manifest != 0 {
		return w.commitRest(ctx)
	}
	for index := range w.added.Len() {
		if err := changes.addKey(w.added.Position(index), w.added.Key(index)); err != nil {
			return err
		}
	}
	w.added.Reset()
	return w.writeDifference(ctx, locked, changes)
}

// writeDifference commits how the input in changes differs from the dataset's manifest.
func (w *datasetWriter) writeDifference(ctx context.Context, locked *lockedName, changes *difference) error {
	err := w.access.runStep(func() (err error) {
		if err = locked.settleHolder(ctx); err == nil {
			err = changes.addManifest(ctx, w.catalog, w.replaced)
		}
		w.startStage(locked, changes.hasManifest)
		return err
	})
	if err != nil {
		return err
	}
	err = changes.visitChanges(func(id keyID, key []byte, wasHeld bool) error {
		err := w.commitIfFull(ctx)
		switch {
		case key == nil:
			w.dropped = append(w.dropped, id)
		case !wasHeld:
			w.appendToBatch(id.position, key)
		case w.catalog.IsDenied(id.position, key):
			w.result.Denied++
			fallthrough
		default:
			w.kept = append(w.kept, id)
		}
		return err
	})
	if err != nil {
		return err
	}
	return w.commitBatch(ctx, true)
}

func (w *datasetWriter) commitIfFull(ctx context.Context) error {
	if batchKeys := w.catalog.config.BatchKeys; w.added.Len() < batchKeys && len(w.kept)+len(w.dropped) < listedKeysPerBatchKey*batchKeys {
		return nil
	}
	return w.commitBatch(ctx, false)
}

// commitBatch commits and empties the batch, with its manifest rows and the record.
func (w *datasetWriter) commitBatch(ctx context.Context, isLast bool) error {
	var next record
	var garbage []record
	keys := w.added.SortDistinct()
	request := &Request{Operation: HoldKeys, Admit: w.options.Admit, Release: w.options.Release, PrecedesRemoval: w.options.MayUseReserve}
	request.appendRows = func(commit Commit) { next, garbage = w.appendRows(commit, request.heldKeys, isLast) }
	// A small call takes the part of the write buffer that bulk writes leave free, as a small Put does.
	if isSmall := isLast && w.batchCount == 0 && keys.Len() <= w.catalog.config.BatchKeys/4; !isSmall {
		var first keyspace.Position
		if keys.Len() > 0 {
			first = keys.Position(0)
		}
		w.catalog.core.WaitForFlushes(ctx, first)
	}
	if err := w.access.runStep(func() error { return w.submitBatch(ctx, keys, request) }); err != nil {
		return err
	}
	w.current, w.garbage, w.batchCount = next, garbage, w.batchCount+1
	w.result = DatasetResult{Keys: int64(next.keyCount), Added: w.result.Added + int64(request.Counts.Changed), Denied: w.result.Denied + int64(request.Counts.Denied)}
	w.added.Reset()
	w.kept, w.dropped = w.kept[:0], w.dropped[:0]
	return nil
}

// appendRows appends the manifest rows and the record of a batch that has added the holds on heldKeys.
func (w *datasetWriter) appendRows(commit Commit, heldKeys []keyID, isLast bool) (next record, garbage []record) {
	next = w.current
	next.keyCount += uint64(len(heldKeys) + len(w.kept))
	commit.appendChunks(next.manifest, &next.chunkCount, addedKeys, heldKeys)
	commit.appendChunks(next.manifest, &next.chunkCount, keptKeys, w.kept)
	commit.appendChunks(next.getDroppedManifest(), &next.droppedChunkCount, addedKeys, w.dropped)
	switch {
	case w.ticket.isOvertaken.Load(): // The version is that of a later call.
	case isLast:
		next.version = w.options.Version
	default:
		next.version = ""
	}
	next.isStaged = isLast && w.options.Replace
	switch {
	case next.isStaged && next.generation == localGeneration:
		commit.deleteRecord(w.current)
		next.sequence = 0
		return commit.applyDecision(w.replaced, next, Accept)
	case next != w.current || next.sequence == 0:
		return commit.replaceRecord(w.current, next), nil
	default:
		return next, nil
	}
}

// appendChunks extends a manifest of chunkCount rows by keys.
func (c Commit) appendChunks(manifest ID, chunkCount *uint64, kind chunkKind, keys []keyID) {
	for chunk := range slices.Chunk(keys, maxChunkKeys) {
		c.putRow(encodeChunk(c.View.Layout, manifest, *chunkCount, kind, chunk))
		*chunkCount++
	}
}

// submitBatch commits request to w.current. An addition reads that first, because another addition may have changed it.
func (w *datasetWriter) submitBatch(ctx context.Context, keys memtable.SortedRun, request *Request) error {
	c := w.catalog
	if !w.options.Replace {
		locked, err := c.lockName(ctx, c.batchLocks.enqueueWrite(w.ticket.name, localGeneration, false, nil))
		if err != nil {
			return err
		}
		defer locked.unlock()
		if w.current.manifest != 0 && locked.dataset.manifest != w.current.manifest {
			return fmt.Errorf("%w: the row of dataset %q was lost during the addition", base.ErrCorrupt, w.ticket.name)
		} else if err := locked.checkNoStage(); err != nil {
			return err
		} else if err := locked.settleHolder(ctx); err != nil {
			return err
		}
		if w.current = locked.dataset; w.current.manifest == 0 {
			w.current = locked.createRecord(datasetRow, false)
		}
	}
	request.holder = w.current.holder
	err := c.core.Submit(ctx, keys, request)
	if err == nil {
		w.ticket.overtakeEarlierTickets()
	}
	return err
}
