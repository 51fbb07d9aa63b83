package datasets

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

const (
	// importedContent is the State.Content of a dataset that an adopted node had. No generation is odd.
	importedContent = 1
	// importConcurrency is how many records share a commit.
	importConcurrency = 8192
)

// Import gives a record to each of stored, the datasets of the adopted shard of provider, unless an earlier Import has finished.
// It precedes each term of that shard, which is the home of all names. store is the cluster's bucket.
func (h *Home) Import(ctx context.Context, store bucket.Bucket, provider string, stored iter.Seq2[node.Dataset, error]) error {
	marker := "adopted/" + provider
	if _, err := store.Get(ctx, marker); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(importConcurrency)
	for dataset, err := range stored {
		if err != nil || writeCtx.Err() != nil {
			return fmt.Errorf("import the datasets of the adopted node: %w", errors.Join(err, writes.Wait(), ctx.Err()))
		}
		state := State{Exists: true, Keys: dataset.Keys, Shards: keyspace.FullRange().Set(), Content: importedContent}
		// Without its version, "dataset sync" writes a damaged dataset again.
		if !dataset.Damaged {
			state.Version = dataset.Version
		}
		writes.Go(func() error {
			return h.updateRecord(writeCtx, dataset.Name, func(record *Record, _ *catalog.HomeUpdate, _ uint64) error {
				record.State = state
				return nil
			})
		})
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("import the datasets of the adopted node: %w", err)
	} else if err := store.Create(ctx, marker, []byte("{}")); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}
