package kubo

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/engine"
)

// openAnnouncer starts the announcer of config.DataDir. It repairs a damaged keystore
// if the denials have their copy, because a sync restores everything else.
func openAnnouncer(input providerInput, config keysweep.Config) (*blockAnnouncer, error) {
	needsSync, err := prepareDataDir(config.DataDir, input.Config, input.Marker)
	if err != nil {
		return nil, err
	}
	denials := readDenialCopy(durable.Directory{FS: vfs.Default, Path: input.Repo.Path()})
	announcer, err := newBlockAnnouncer(input, config, denials, needsSync)
	if !errors.Is(err, keysweep.ErrCorrupt) || !denials.isCurrent.Load() {
		return announcer, err
	}
	logger.Error("the keystore is damaged, and is being repaired", "error", err)
	// A repair can bring removed keys back.
	if !needsSync {
		if markerErr := input.Marker.addReference(); markerErr != nil {
			return nil, errors.Join(err, markerErr)
		}
	}
	result, repairErr := keysweep.Repair(context.Background(), config.DataDir, keysweep.RepairOptions{})
	if repairErr != nil {
		return nil, fmt.Errorf("%w; the repair failed: %w", err, repairErr)
	}
	logger.Warn("the keystore was repaired, and the first sync restores its keys", "readable_keys", result.Keys, "damaged_files", result.OriginalPath)
	return newBlockAnnouncer(input, config, denials, true)
}

// newBlockAnnouncer starts an announcer. With needsSync it announces nothing until startAnnouncing, which drops a reference to the marker.
func newBlockAnnouncer(input providerInput, config keysweep.Config, denials *denialCopy, needsSync bool) (_ *blockAnnouncer, err error) {
	a := &blockAnnouncer{
		unsavedCountFile: openUnsavedCountFile(config.DataDir),
		denylists:        denylists{blocker: input.Blocker},
		denials:          denials,
		startAnnouncing:  func() {},
		hasNewStrategy:   needsSync && input.Marker.hasNewStrategy(),
	}
	a.isWaitingForSync.Store(needsSync)
	parts := engine.Parts{Host: input.Host}
	if needsSync {
		logger.Warn("Provide.Strategy changed, blocks were deleted or the keystore was repaired, so nothing is announced until the first complete listing")
		mayAnnounce := make(chan struct{})
		parts.MayAnnounce, a.startAnnouncing = mayAnnounce, sync.OnceFunc(func() {
			input.Marker.dropReferences(1)
			a.isWaitingForSync.Store(false)
			close(mayAnnounce)
		})
	}
	parts.AfterSyncRemovals = a.startAnnouncing
	if a.Announcer, err = startOnHost(parts, config); err != nil {
		return nil, err
	}
	if err := a.mergeDenials(context.Background()); err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}
