package catalog

import (
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
)

// windowGrowth is the size of a sortWindow, as a multiple of the preceding input that was mostly saved already.
const windowGrowth = 16

// sortWindow reorders a part of a dataset's input.
//
// The holders of a saved key cost a block read in each table of its partition, which only the keys of a sorted batch share.
// New keys need no read and are waiting to be announced, so a window follows only input that was mostly saved already.
type sortWindow struct {
	// sorter is nil between windows. Otherwise it has keyCount keys, and is full at capacity.
	sorter             *extsort.Sorter
	keyCount, capacity int
}

func (s *sortWindow) discard() {
	if s.sorter != nil {
		s.sorter.Discard()
	}
	*s = sortWindow{}
}

// appendKey adds key to the window or the batch. It first commits the one that is full.
func (w *datasetWriter) appendKey(ctx context.Context, position keyspace.Position, key []byte) error {
	config := w.catalog.config
	if pendingCount := w.added.Len() + w.window.keyCount; pendingCount >= max(w.window.capacity, config.BatchKeys) {
		addedBefore := w.result.Added
		if err := w.drainWindow(ctx); err != nil {
			return err
		} else if err := w.commitBatch(ctx, false); err != nil {
			return err
		}
		if capacity := min(windowGrowth*pendingCount, config.MaxWindowKeys); capacity > config.BatchKeys && w.result.Added-addedBefore < int64(pendingCount/2) {
			w.window = sortWindow{sorter: w.catalog.core.NewSorter(), capacity: capacity}
		}
	}
	if w.window.sorter == nil {
		w.appendToBatch(position, key)
		return nil
	}
	w.window.keyCount++
	err := w.window.sorter.Add(position, key)
	if errors.Is(err, base.ErrDiskFull) || durable.IsFull(err) {
		// The sorter still has every key, and holds of saved keys are accepted on a nearly full disk.
		w.window.capacity = 0
		return nil
	}
	return err
}

// drainWindow ends the window, and commits its keys but for the last batch.
func (w *datasetWriter) drainWindow(ctx context.Context) error {
	if w.window.sorter == nil {
		return nil
	}
	defer w.window.discard()
	keys := w.window.sorter.Iterate()
	defer keys.Close()
	for ; keys.IsValid(); keys.Next() {
		for _, key := range keys.Values {
			if err := w.commitIfFull(ctx); err != nil {
				return err
			}
			w.appendToBatch(keys.Position, key)
		}
	}
	return keys.Err()
}

// commitRest commits the end of the input.
func (w *datasetWriter) commitRest(ctx context.Context) error {
	if err := w.drainWindow(ctx); err != nil {
		return err
	}
	return w.commitBatch(ctx, true)
}
