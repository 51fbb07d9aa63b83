package load

import (
	"context"
	"fmt"
	"runtime"
	"sync"

	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/history"
)

// listingBatchSize is the keys that one goroutine identifies.
const listingBatchSize = 8192

// listKeys returns the keys that target lists as saved. It identifies them on all cores.
func listKeys(ctx context.Context, target Target, keys *KeySet) (history.Listing, error) {
	listing := history.NewListing(keys.count)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	addBatch := func(batch []multihash.Multihash) {
		group.Go(func() error {
			ids := make([]history.KeyID, 0, len(batch))
			for _, key := range batch {
				if id, found := keys.FindID(key); found {
					ids = append(ids, id)
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			listing.ForeignKeys += uint64(len(batch) - len(ids))
			for _, id := range ids {
				listing.Add(id)
			}
			return nil
		})
	}
	var listErr error
	batch := make([]multihash.Multihash, 0, listingBatchSize)
	for key, err := range target.Keys(ctx) {
		if err != nil {
			listErr = fmt.Errorf("list saved keys: %w", err)
			break
		}
		if batch = append(batch, key); len(batch) == listingBatchSize {
			addBatch(batch)
			batch = make([]multihash.Multihash, 0, listingBatchSize)
		}
	}
	addBatch(batch)
	_ = group.Wait() // No goroutine fails.
	return listing, listErr
}
