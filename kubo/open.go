package kubo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// openAnnouncer starts the announcer of config.DataDir. It repairs a damaged keystore
// if the denials have their copy, because a sync restores everything else.
func openAnnouncer(input providerInput, config node.Config) (*blockAnnouncer, error) {
	denials := readDenialCopy(durable.Directory{FS: vfs.Default, Path: input.Repo.Path()})
	// The snapshot applies to the provides that precede the first listing.
	input.Denylists.loadSnapshot()
	needsSync, err := prepareDataDir(config.DataDir, input.Config, input.Marker)
	if err != nil {
		return nil, err
	}
	// If this start fails, the next one must not take a new strategyFile for the work of an older plugin.
	if denials.hasSameOrigin {
		denials.writeOrigin()
	}
	announcer, err := newBlockAnnouncer(input, config, denials, needsSync, denials.followsRepair)
	if !errors.Is(err, node.ErrCorrupt) || !denials.isCurrent.Load() {
		return announcer, err
	}
	logger.Error("the keystore is damaged, and is being repaired", "error", err)
	// A repair can bring removed keys back.
	if !needsSync {
		if markerErr := input.Marker.addReference(); markerErr != nil {
			return nil, errors.Join(err, markerErr)
		}
	}
	result, repairErr := node.Repair(context.Background(), config.DataDir, node.RepairOptions{})
	if repairErr != nil {
		return nil, fmt.Errorf("%w; the repair failed: %w", err, repairErr)
	}
	logger.Warn("the keystore was repaired, and the first sync restores its keys", "readable_keys", result.Keys, "damaged_files", result.OriginalPath)
	return newBlockAnnouncer(input, config, denials, true, true)
}

// newBlockAnnouncer starts an announcer. With needsSync it announces nothing until startAnnouncing, which drops a reference to the marker.
func newBlockAnnouncer(input providerInput, config node.Config, denials *denialCopy, needsSync, isRepaired bool) (_ *blockAnnouncer, err error) {
	a := &blockAnnouncer{
		unsavedCountFile: openUnsavedCountFile(config.DataDir),
		denylists:        input.Denylists,
		denials:          denials,
		hasNewStrategy:   needsSync && input.Marker.hasNewStrategy(),
	}
	mayAnnounce := make(chan struct{})
	a.startAnnouncing = sync.OnceFunc(func() {
		if a.isWaitingForSync.Load() {
			input.Marker.dropReferences(1)
		}
		a.isWaitingForSync.Store(false)
		close(mayAnnounce)
	})
	parts := node.Options{Host: input.Host, FirstSync: node.FirstSyncOptions{
		MayAnnounce: mayAnnounce, AfterRemovals: a.startAnnouncing, MayLackDenials: !denials.isCurrent.Load(),
	}}
	if a.Node, err = startOnHost(parts, config); err != nil {
		return nil, err
	}
	if err := a.mergeDenials(context.Background(), isRepaired); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	// A stale node waits for a sync in any case.
	if !needsSync && a.Stats().Stale == nil && a.hasKeyOfDeletedBlock(uncachedBlocks{store: input.Repo.Datastore()}) {
		needsSync, _ = true, input.Marker.addReference() // Without the marker, the next start samples again.
	}
	if a.isWaitingForSync.Store(needsSync); needsSync {
		logger.Warn("Provide.Strategy changed, blocks were deleted or the keystore was repaired, so nothing is announced until the first complete listing")
	} else {
		a.startAnnouncing()
	}
	return a, nil
}

// deletionSampleSize is how many saved keys a start looks up. It misses the deletion of 1% of the blocks once in 23,000 starts.
const deletionSampleSize = 1000

// hasKeyOfDeletedBlock looks for deletions that have left no marker, such as those of stock Kubo. The first sync reports a failed read.
func (a *blockAnnouncer) hasKeyOfDeletedBlock(blocks uncachedBlocks) bool {
	keys, _ := a.SampleKeys(context.Background(), deletionSampleSize)
	return slices.ContainsFunc(keys, func(key multihash.Multihash) bool {
		isPresent, err := blocks.Has(context.Background(), cid.NewCidV1(cid.Raw, key))
		return err == nil && !isPresent
	})
}
