package denials

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// checkpointDelay is the least age of the entries that a checkpoint covers, so that a repeated call finds its entry.
	checkpointDelay = 2 * catalog.ReceiptLifetime
	// minCheckpointEntries is how many entries justify a new checkpoint.
	minCheckpointEntries = 32
	// requestTimeout bounds a poll, and checkpointTimeout the writing of a checkpoint.
	requestTimeout    = 15 * time.Second
	checkpointTimeout = 5 * time.Minute
)

// Run reads the head after each pollPeriod, so that the shards also apply an entry whose call has failed, and writes checkpoints, until ctx ends.
func (l *Log) Run(ctx context.Context, pollPeriod time.Duration, logger *slog.Logger) {
	var err error
	oldHead, seenAt := l.GetHead(), time.Now()
	for deadline.Wait(ctx, time.Now().Add(pollPeriod)) == nil {
		pollCtx, cancel := context.WithTimeout(ctx, requestTimeout)
		_, _, _, _ = l.readIndices(pollCtx, l.GetHead()) // The member reports an outage of the bucket.
		if cancel(); time.Since(seenAt) < checkpointDelay {
			continue
		}
		if _, checkpoint := l.getIndices(); oldHead >= checkpoint+minCheckpointEntries || err != nil {
			if err = l.writeCheckpoint(ctx, oldHead); err != nil && ctx.Err() == nil {
				logger.Warn("cannot write a checkpoint of the denial log", "error", err)
			}
		}
		oldHead, seenAt = l.GetHead(), time.Now()
	}
}

// writeCheckpoint replaces the entries up to index, unless another process has replaced most of them. It deletes all that the newest checkpoint covers.
func (l *Log) writeCheckpoint(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, checkpointTimeout)
	defer cancel()
	_, checkpoint, names, err := l.readIndices(ctx, 0)
	if err != nil {
		return err
	}
	if index >= checkpoint+minCheckpointEntries {
		var state *entry
		if state, checkpoint, err = l.readState(ctx, index); err != nil {
			return err
		}
		content, err := state.encode()
		if err == nil {
			err = l.store.Create(ctx, formatName(checkpoint)+checkpointSuffix, content)
		}
		if err != nil && !errors.Is(err, bucket.ErrExists) {
			return err
		}
	}
	coveredCount, _ := slices.BinarySearch(names, formatName(checkpoint)+checkpointSuffix)
	for covered := range slices.Chunk(names[:coveredCount], bucket.MaxBatchSize) {
		if err := l.store.Delete(ctx, covered); err != nil {
			return err
		}
	}
	return nil
}

// readCheckpoint returns the newest known checkpoint and its index. Without one that is an empty entry.
func (l *Log) readCheckpoint(ctx context.Context) (*entry, uint64, error) {
	_, index := l.getIndices()
	if index == 0 {
		return &entry{}, 0, nil
	}
	name := formatName(index) + checkpointSuffix
	state, err := l.readObject(ctx, name, func() (*entry, error) {
		fetched, err := l.fetchObject(ctx, name)
		if err == nil {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.cacheObject(name, fetched)
		}
		return fetched, err
	})
	if errors.Is(err, bucket.ErrNotFound) {
		if _, newest, _, _ := l.readIndices(ctx, index); newest > index {
			return l.readCheckpoint(ctx)
		}
	}
	return state, index, err
}

// readState returns a deny of the keys that are denied after the entry at index. That is lastIndex, unless a checkpoint is later.
func (l *Log) readState(ctx context.Context, lastIndex uint64) (state *entry, index uint64, err error) {
	last, index, err := l.readCheckpoint(ctx)
	isDenied := map[string]bool{}
	for ; err == nil; index++ {
		for _, key := range last.Keys {
			isDenied[string(key)] = !last.IsAllow
		}
		if index >= lastIndex {
			break
		}
		last, err = l.readEntry(ctx, index+1)
	}
	if errors.Is(err, errCompacted) {
		return l.readState(ctx, lastIndex)
	} else if err != nil {
		return nil, 0, err
	}
	state = &entry{Time: last.Time}
	for key := range isDenied {
		if isDenied[key] {
			state.Keys = append(state.Keys, []byte(key))
		}
	}
	state.Keys = sortByPosition(state.Keys)
	return state, index, nil
}
