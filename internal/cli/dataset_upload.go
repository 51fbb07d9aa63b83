package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/keyinput"
)

// maxFileVersions bounds how often one run of "dataset sync" writes a file that is replaced meanwhile.
const maxFileVersions = 3

var errFileShrunk = errors.New("the file may be truncated")

// fileError is an error of one file, which does not end the sync.
type fileError struct{ error }

// readFile returns the keys of file, and passes to onEnd their count and the most keys that they may replace. Each error is a fileError.
// It ends with one if the file seems to be a truncated version of its dataset, so no replacement commits.
func (s *directorySync) readFile(file *carFile, onRoot func(multihash.Multihash), onEnd func(keyCount, maxReplacedKeys int64)) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		var missingRootErr error
		options := keyinput.Options{RootsOnly: s.rootsOnly, OnRoot: onRoot, OnMissingRoot: func(_ multihash.Multihash, err error) { missingRootErr = err }}
		counter, isEmpty := keyCounter{}, true
		for key, err := range keyinput.ReadFile(file.path, options) {
			if err != nil {
				yield(nil, fileError{err})
				return
			}
			counter.addKey(key)
			if isEmpty = false; !yield(key, nil) {
				return
			}
		}
		keyCount := counter.keyCount
		maxReplacedKeys := keyCount + getMaxDroppedKeys(keyCount)
		if s.allowShrink || s.switchesToRoots(file) {
			maxReplacedKeys = math.MaxInt64
		} else if missingRootErr != nil {
			maxReplacedKeys = keyCount
		}
		counts := describeShrink(keyCount, file.dataset.Keys)
		switch {
		case isEmpty: // A CAR file may have only identity blocks, but a file without any block is probably incomplete.
			yield(nil, fileError{keysweep.ErrSyncEmpty})
		case file.dataset.Keys > maxReplacedKeys:
			yield(nil, fileError{fmt.Errorf("%w: %s", cmp.Or(missingRootErr, errFileShrunk), counts)})
		case onEnd != nil:
			onEnd(keyCount, maxReplacedKeys)
		}
	}
}

// switchesToRoots reports whether --roots-only replaces a dataset of all blocks, which shrinks it on purpose.
func (s *directorySync) switchesToRoots(file *carFile) bool {
	return s.rootsOnly && !strings.HasSuffix(file.dataset.Version, rootsVersionSuffix)
}

// countKeys sets file.keyCount, or reports that the file has failed.
func (s *directorySync) countKeys(ctx context.Context, file *carFile) error {
	if len(file.name) > keysweep.MaxNameLength {
		return s.handleFileError(file, fmt.Errorf("%w: name has %d bytes, must have at most %d", keysweep.ErrInvalidName, len(file.name), keysweep.MaxNameLength))
	}
	for _, err := range s.readFile(file, nil, func(keyCount, _ int64) { file.keyCount = keyCount }) {
		if err != nil || ctx.Err() != nil {
			return s.handleFileError(file, err)
		}
	}
	return nil
}

// handleFileError reports err and returns nil if it affects only file.
func (s *directorySync) handleFileError(file *carFile, err error) error {
	if _, isFileError := errors.AsType[fileError](err); isFileError || errors.Is(err, keysweep.ErrInvalidName) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.failedCount++
		file.hasFailed, file.keyCount = true, file.dataset.Keys
		s.progress.printLine(fmt.Sprintf("error: %s: %v", escapeName(file.path), err))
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
		var result keysweep.DatasetResult
		err := retryOverloaded(ctx, time.Hour, s.progress.reportRetry, func() (err error) {
			result, err = s.sendFile(ctx, file)
			return err
		})
		if file.refusal = nil; errors.Is(err, keysweep.ErrCapacity) || errors.Is(err, keysweep.ErrDiskFull) {
			file.refusal = fmt.Errorf("%s: %w", file.name, err)
			return nil
		} else if err != nil {
			return s.handleFileError(file, err)
		}
		file.keyCount = result.Keys
		s.mutex.Lock()
		if s.addResult(result); attempt == 1 {
			s.writtenCount++
		}
		s.mutex.Unlock()
		// A newer file may have been synced by another run, which this write then undid.
		current, err := s.statFile(file.path, file.dataset)
		switch {
		case err != nil:
			return s.handleFileError(file, fileError{err})
		case current == nil || current.version == file.version:
			return nil
		case attempt == maxFileVersions:
			return s.handleFileError(file, fileError{fmt.Errorf("the file changed %d times during the command", attempt)})
		}
		file.version = current.version
	}
	return nil
}

func (s *directorySync) sendFile(ctx context.Context, file *carFile) (result keysweep.DatasetResult, err error) {
	var roots rootList
	var maxReplacedKeys int64
	keys := func(yield func(multihash.Multihash, error) bool) {
		roots = nil
		s.readFile(file, roots.addRoot, func(_, limit int64) { maxReplacedKeys = max(limit, file.heldKeyCount) })(yield)
	}
	var buffered []multihash.Multihash
	for key, err := range keys {
		if buffered = append(buffered, key); err != nil {
			return result, err
		} else if len(buffered) > maxBufferedKeys {
			break
		}
	}
	// The node repeats the guard, because another call may have written the dataset since it was listed.
	options := keysweep.DatasetOptions{Replace: true, Version: file.version, AllowEmpty: true, MaxReplacedKeys: &maxReplacedKeys}
	if len(buffered) > maxBufferedKeys {
		result, err = allowRereads(s.client, &input{arguments: []string{file.path}}, s.progress).PutDataset(ctx, file.name, keys, options)
	} else {
		result, err = s.client.PutDatasetKeys(ctx, file.name, buffered, options)
	}
	if errors.Is(err, keysweep.ErrSyncShrink) {
		err = fileError{addClientHint(err)}
	} else if err == nil && result.Added > 0 && len(roots) > 0 {
		err = s.client.Prioritize(ctx, roots)
	}
	return result, err
}

// holdMovedKeys calls holdSavedKeys for changed if the node may refuse one of them after another has dropped keys that moved there.
func (s *directorySync) holdMovedKeys(ctx context.Context, changed []*carFile) error {
	var keyCount int64
	for _, file := range changed {
		keyCount += file.keyCount
	}
	if len(changed) < 2 || keyCount == 0 {
		return nil
	}
	stats, err := s.client.Stats(ctx)
	mayExceedCapacity := stats.CapacityKeys >= 0 && stats.Keys+keyCount > stats.CapacityKeys
	if err != nil || stats.Stale != nil || !mayExceedCapacity && stats.BindingLimit != keysweep.LimitDisk {
		return err
	}
	return runConcurrently(ctx, changed, s.holdSavedKeys)
}

// holdSavedKeys adds the saved keys of a refused file to its dataset, which needs no capacity, so that the removal of other datasets keeps them.
func (s *directorySync) holdSavedKeys(ctx context.Context, file *carFile) error {
	if file.hasFailed {
		return nil
	}
	var batch []multihash.Multihash
	for key, err := range s.readFile(file, nil, nil) {
		if err == nil && key[0] != multihash.IDENTITY {
			batch = append(batch, key)
		}
		if err == nil && len(batch) == maxBufferedKeys {
			err, batch = s.addSavedKeys(ctx, file, batch), nil
		}
		if err != nil {
			return s.handleFileError(file, err)
		}
	}
	return s.handleFileError(file, s.addSavedKeys(ctx, file, batch))
}

// addSavedKeys adds the saved ones of keys to the dataset of file. It finds them by bisection, because the node only counts them.
func (s *directorySync) addSavedKeys(ctx context.Context, file *carFile, keys []multihash.Multihash) error {
	if len(keys) == 0 {
		return nil
	}
	counts, err := s.client.CountFindable(ctx, keys)
	if err != nil || counts.Absent >= int64(len(keys)) {
		return err
	} else if counts.Absent == 0 {
		result, err := s.client.PutDatasetKeys(ctx, file.name, keys, keysweep.DatasetOptions{})
		file.heldKeyCount = max(file.heldKeyCount, result.Keys)
		return err
	}
	if err := s.addSavedKeys(ctx, file, keys[:len(keys)/2]); err != nil {
		return err
	}
	return s.addSavedKeys(ctx, file, keys[len(keys)/2:])
}
