package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/node"
)

// maxFileVersions bounds how often one run of "dataset sync" writes a file that is replaced meanwhile.
const maxFileVersions = 3

var errFileShrunk = errors.New("the file may be truncated")

// fileError is an error of one file, which does not end the sync.
type fileError struct{ error }

// readFile returns the keys of file, and passes to onEnd, unless nil, their count and the most keys that they may replace. Each error is a fileError.
// It ends with one if the file seems to be a truncated version of its dataset, so no replacement commits.
func (s *directorySync) readFile(ctx context.Context, file *carFile, onRoot func(multihash.Multihash), onEnd func(keyCount, maxReplacedKeys int64)) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		var missingRootErr error
		counter, isEmpty, needsCount := keyCounter{}, true, onEnd != nil || file.dataset.Keys > 0
		options := keyinput.Options{
			Select: s.selection, OnRoot: onRoot, OnRootlessCAR: func() { isEmpty = false },
			OnMissingRoot: func(_ multihash.Multihash, err error) { missingRootErr = err },
		}
		for key, err := range s.source.ReadKeys(ctx, file.File, options) {
			if err != nil {
				yield(nil, fileError{err})
				return
			}
			if needsCount {
				counter.addKey(key)
			}
			if isEmpty = false; !yield(key, nil) {
				return
			}
		}
		keyCount := counter.keyCount
		maxReplacedKeys := keyCount + getMaxDroppedKeys(keyCount)
		if s.allowShrink || s.narrowsSelection(file) {
			maxReplacedKeys = math.MaxInt64
		} else if missingRootErr != nil {
			maxReplacedKeys = keyCount
		}
		counts := describeShrink(keyCount, file.dataset.Keys)
		switch {
		case isEmpty: // A CAR file may have only identity blocks, but a file without any block is probably incomplete.
			yield(nil, fileError{node.ErrSyncEmpty})
		case file.dataset.Keys > maxReplacedKeys:
			yield(nil, fileError{fmt.Errorf("%w: %s", cmp.Or(missingRootErr, errFileShrunk), counts)})
		case onEnd != nil:
			onEnd(keyCount, maxReplacedKeys)
		}
	}
}

// countKeys sets file.keyCount, or reports that the file has failed.
func (s *directorySync) countKeys(ctx context.Context, file *carFile) error {
	if len(file.name) > node.MaxNameLength {
		return s.handleFileError(file, fmt.Errorf("%w: name has %d bytes, must have at most %d", node.ErrInvalidName, len(file.name), node.MaxNameLength))
	}
	if err := s.keyBudget.Acquire(ctx, maxBufferedKeys); err != nil {
		return err
	}
	defer s.keyBudget.Release(maxBufferedKeys)
	for _, err := range s.readFile(ctx, file, nil, func(keyCount, _ int64) { file.keyCount = keyCount }) {
		if err != nil || ctx.Err() != nil {
			return s.handleFileError(file, err)
		}
	}
	return nil
}

// handleFileError reports err and returns nil if it affects only file.
func (s *directorySync) handleFileError(file *carFile, err error) error {
	if _, isFileError := errors.AsType[fileError](err); isFileError || errors.Is(err, node.ErrInvalidName) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failedCount++
		file.hasFailed, file.keyCount = true, file.dataset.Keys
		s.progress.printLine(fmt.Sprintf("error: %s: %v", escapeName(s.source.GetRoot()+file.Path), err))
	} else if err != nil {
		return fmt.Errorf("%s: %w", file.name, err)
	}
	return nil
}

// writeDataset replaces the dataset of file. If the file cannot be read or the node has no room, it records that and leaves the dataset as it is.
func (s *directorySync) writeDataset(ctx context.Context, file *carFile) error {
	if file.refusal == nil {
		defer s.progress.addCompleted(1)
	}
	for attempt := 1; !file.hasFailed; attempt++ {
		var result node.DatasetResult
		createsDataset := file.dataset.Keys == 0 && file.heldKeyCount == 0 && attempt == 1
		ctx := callid.Start(ctx)
		err := retryOverloaded(ctx, time.Hour, s.progress.reportRetry, func() (err error) {
			if result, err = s.sendFile(ctx, file, createsDataset); createsDataset && errors.Is(err, node.ErrSyncShrink) {
				createsDataset = false // Another call has written the dataset since it was listed.
				result, err = s.sendFile(ctx, file, false)
			}
			return err
		})
		if file.refusal = nil; errors.Is(err, node.ErrCapacity) || errors.Is(err, node.ErrDiskFull) {
			file.refusal = fmt.Errorf("%s: %w", file.name, err)
			return nil
		} else if errors.Is(err, node.ErrSyncShrink) {
			return s.handleFileError(file, fileError{addClientHint(err)})
		} else if err != nil {
			return s.handleFileError(file, err)
		}
		file.keyCount = result.Keys
		s.mutex.Lock()
		if s.addResult(result); attempt == 1 {
			s.writtenCount++
		}
		if s.mutex.Unlock(); createsDataset {
			return nil
		}
		// A newer file may have been synced by another run, which this write then undid.
		current, err := s.source.FindFile(ctx, file.Path)
		switch {
		case err != nil:
			return s.handleFileError(file, fileError{err})
		case current == nil || current.Version == file.Version:
			return nil
		case attempt == maxFileVersions:
			return s.handleFileError(file, fileError{fmt.Errorf("the file changed %d times during the command", attempt)})
		}
		file.File = *current
	}
	return nil
}

// sendFile replaces the dataset of file. With createsDataset it fails with node.ErrSyncShrink if that has any key.
func (s *directorySync) sendFile(ctx context.Context, file *carFile, createsDataset bool) (result node.DatasetResult, err error) {
	var roots keyinput.RootList
	var maxReplacedKeys int64
	var onEnd func(keyCount, limit int64)
	if !createsDataset {
		onEnd = func(_, limit int64) { maxReplacedKeys = max(limit, file.heldKeyCount) }
	}
	keys := func(yield func(multihash.Multihash, error) bool) {
		roots = nil
		s.readFile(ctx, file, roots.AddRoot, onEnd)(yield)
	}
	// The node repeats the guard, because another call may have written the dataset since it was listed.
	options := node.DatasetOptions{Replace: true, Version: s.getDatasetVersion(file), AllowEmpty: true, MaxReplacedKeys: &maxReplacedKeys}
	if result, err = s.sendKeys(ctx, file, keys, options); err == nil && result.Added > 0 {
		err = s.prioritizeRoots(ctx, roots)
	}
	return result, err
}

// prioritizeRoots sends roots, or leaves them to the worker that is sending others, so that small files share a request.
func (s *directorySync) prioritizeRoots(ctx context.Context, roots keyinput.RootList) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, root := range roots {
		s.pendingRoots.AddRoot(root)
	}
	for err == nil && !s.isSendingRoots && len(s.pendingRoots) > 0 {
		roots, s.pendingRoots, s.isSendingRoots = s.pendingRoots, nil, true
		s.mutex.Unlock()
		err = s.client.Prioritize(ctx, roots)
		s.mutex.Lock()
		s.isSendingRoots = false
	}
	return err
}

// sendKeys writes keys to the dataset of file. It streams them if they exceed maxBufferedKeys.
func (s *directorySync) sendKeys(ctx context.Context, file *carFile, keys keyinput.Stream, options node.DatasetOptions) (result node.DatasetResult, err error) {
	if err := s.keyBudget.Acquire(ctx, maxBufferedKeys); err != nil {
		return result, err
	}
	reservedKeys := int64(maxBufferedKeys)
	defer func() { s.keyBudget.Release(reservedKeys) }()
	var buffered []multihash.Multihash
	for key, err := range keys {
		if buffered = append(buffered, key); err != nil {
			return result, err
		} else if len(buffered) > maxBufferedKeys {
			break
		}
	}
	if len(buffered) > maxBufferedKeys {
		isUnchanged := func() bool {
			current, _ := s.source.FindFile(ctx, file.Path) // A file that cannot be found cannot be read again.
			return current != nil && current.Version == file.Version
		}
		return allowRereads(s.client, isUnchanged, s.progress).PutDataset(ctx, file.name, keys, options)
	}
	reservedKeys = int64(len(buffered))
	s.keyBudget.Release(maxBufferedKeys - reservedKeys)
	return s.client.PutDatasetKeys(ctx, file.name, buffered, options)
}

// mayRefuseFiles reports whether stats show that the node may lack the room to write added and replaced at once. It counts the keys of added.
func (s *directorySync) mayRefuseFiles(ctx context.Context, added, replaced []*carFile) (bool, error) {
	if err := runConcurrently(ctx, s, added, s.countKeys); err != nil {
		return false, err
	}
	var keyCount int64
	for _, file := range slices.Concat(added, replaced) {
		keyCount += file.keyCount
	}
	stats, err := s.client.Stats(ctx)
	return stats.CapacityKeys >= 0 && stats.Keys+keyCount > stats.CapacityKeys || stats.BindingLimit == node.LimitDisk, err
}

// prepareReplacements makes sure that no file of replaced drops a key that has moved to a file which the node refuses. It writes
// added, the files without a dataset, or returns them as deferred if they could take the room that a replacement needs for a moment.
func (s *directorySync) prepareReplacements(ctx context.Context, added, replaced []*carFile) (deferred []*carFile, err error) {
	if len(replaced) > 0 && len(added) > 0 {
		if mayRefuse, err := s.mayRefuseFiles(ctx, added, replaced); err != nil {
			return nil, err
		} else if mayRefuse {
			deferred, added = added, nil
		}
	}
	if err := runConcurrently(ctx, s, added, s.writeDataset); err != nil {
		return nil, err
	}
	if unwritten := slices.Concat(deferred, selectFiles(added, (*carFile).isRefused), replaced); len(replaced) > 0 && len(unwritten) > 1 {
		err = runConcurrently(ctx, s, unwritten, s.holdSavedKeys)
	}
	return deferred, err
}

func (file *carFile) isRefused() bool { return file.refusal != nil }

// holdSavedKeys adds the saved keys of file to its dataset, which needs no capacity, so that the removal of other datasets keeps them.
func (s *directorySync) holdSavedKeys(ctx context.Context, file *carFile) error {
	if file.hasFailed {
		return nil
	}
	err := retryOverloaded(ctx, time.Hour, s.progress.reportRetry, func() error {
		result, err := s.sendKeys(ctx, file, s.readFile(ctx, file, nil, nil), node.DatasetOptions{SavedOnly: true})
		file.heldKeyCount = max(file.heldKeyCount, result.Keys)
		return err
	})
	if errors.Is(err, node.ErrSyncEmpty) {
		return nil // No key of file is saved.
	}
	return s.handleFileError(file, err)
}
