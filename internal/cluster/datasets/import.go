package datasets

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// importedGeneration is the generation of a dataset that an adopted node had. It has no Open.
const importedGeneration = 1

// Import gives a journal to each of stored, the datasets of the adopted shard id, unless an earlier Import has finished.
// It precedes each term of the shard, and no journal of its provider may be used before the first term.
func (j *Journals) Import(ctx context.Context, id registry.ShardID, stored iter.Seq2[node.Dataset, error]) error {
	marker := "adopted/" + id.GetProvider()
	if _, err := j.store.Get(ctx, marker); !errors.Is(err, bucket.ErrNotFound) {
		return err
	}
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(listConcurrency)
	for dataset, err := range stored {
		if err != nil || writeCtx.Err() != nil {
			return fmt.Errorf("import the datasets of the adopted node: %w", errors.Join(err, writes.Wait(), ctx.Err()))
		}
		state := State{Exists: true, Shards: map[registry.ShardID]int64{id: dataset.Keys}, Accepted: importedGeneration}
		// Without its version, "dataset sync" writes a damaged dataset again.
		if !dataset.Damaged {
			state.Version = dataset.Version
		}
		writes.Go(func() error {
			_, err := j.Select(id.GetProvider(), dataset.Name).write(writeCtx, importedGeneration+1, Entry{Kind: Accept, State: state})
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("import the datasets of the adopted node: %w", err)
	} else if err := j.store.Create(ctx, marker, []byte("{}")); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}
