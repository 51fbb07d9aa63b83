package kubo

import (
	"context"
	"sync"

	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/datastore/dshelp"
	"github.com/ipfs/boxo/filestore"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// maxPendingDeletes bounds the queue of deleted blocks, and with it the keys of one removal.
const maxPendingDeletes = 4096

// removeFunc removes the keys of those candidates that blocks does not have.
type removeFunc func(ctx context.Context, blocks blockstore.Blockstore, candidates []cid.Cid) error

// uncachedBlocks is a blockstore whose Has reads the datastore. Kubo provides a new block while it holds
// that block's lock in its cache, and before it updates the cache, whose Has would then deadlock or be wrong.
type uncachedBlocks struct {
	blockstore.Blockstore
	store datastore.Datastore
}

func (b uncachedBlocks) Has(ctx context.Context, block cid.Cid) (bool, error) {
	return isStored(ctx, b.store, []datastore.Key{blockstore.BlockPrefix, filestore.FilestorePrefix}, block.Hash())
}

func isStored(ctx context.Context, store datastore.Datastore, prefixes []datastore.Key, key multihash.Multihash) (bool, error) {
	// Such a key is never saved, and may be too long for the datastore.
	if node.ValidateKey(key) != nil {
		return false, nil
	}
	for _, prefix := range prefixes {
		if stored, err := store.Has(ctx, prefix.Child(dshelp.MultihashToDsKey(key))); stored || err != nil {
			return stored, err
		}
	}
	return false, nil
}

// markingBlockstore adds a reference to marker for each block that is deleted through it.
type markingBlockstore struct {
	blockstore.GCBlockstore
	marker *syncMarker
}

// markDeletion adds a reference to the marker, and returns the marker.
func (b markingBlockstore) markDeletion() *syncMarker {
	// A full disk must not prevent the garbage collection that frees it.
	if err := b.marker.addReference(); err != nil {
		logger.Error("deleted blocks may be announced after a restart, until the first sync", "error", err)
	}
	return b.marker
}

func (b markingBlockstore) DeleteBlock(ctx context.Context, block cid.Cid) error {
	b.markDeletion()
	// A failure keeps the reference, because the block may be gone, and the file may be that of an earlier process.
	return b.GCBlockstore.DeleteBlock(ctx, block)
}

// removingBlockstore stops the announcement of the blocks that are deleted
// through it. It removes their keys asynchronously and in batches, so garbage
// collection does not wait for one fsync per block. The next sync repeats a
// removal that a stop or an error prevented, and the marker makes the next start wait for it.
type removingBlockstore struct {
	markingBlockstore
	deleted chan cid.Cid
	closed  <-chan struct{}
	cancel  context.CancelFunc
	worker  sync.WaitGroup
}

func newRemovingBlockstore(blocks markingBlockstore, remove removeFunc) *removingBlockstore {
	ctx, cancel := context.WithCancel(context.Background())
	b := &removingBlockstore{markingBlockstore: blocks, deleted: make(chan cid.Cid, maxPendingDeletes), closed: ctx.Done(), cancel: cancel}
	b.worker.Go(func() { b.removeKeys(ctx, remove) })
	return b
}

func (b *removingBlockstore) DeleteBlock(ctx context.Context, block cid.Cid) error {
	if err := b.markingBlockstore.DeleteBlock(ctx, block); err != nil {
		return err
	}
	select {
	case b.deleted <- block:
	case <-b.closed:
	}
	return nil
}

func (b *removingBlockstore) removeKeys(ctx context.Context, remove removeFunc) {
	for {
		select {
		case first := <-b.deleted:
			batch := []cid.Cid{first}
			for range len(b.deleted) {
				batch = append(batch, <-b.deleted)
			}
			if err := remove(ctx, b.GCBlockstore, batch); err == nil {
				b.marker.dropReferences(len(batch))
			} else if ctx.Err() == nil {
				logger.Error("deleted blocks stay announced until the next sync", "block_count", len(batch), "error", err)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (b *removingBlockstore) Close() {
	b.cancel()
	b.worker.Wait()
}
