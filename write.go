package keysweep

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keystore"
)

// maxForegroundKeys is the size of the largest call for which background work yields. Larger ones are bulk loads.
const maxForegroundKeys = 1000

// Provide saves keys, all or none, and returns nil once they are synced to
// disk. They are then announced until they are removed. A key that is already
// saved causes no new traffic.
//
// The error wraps ErrInvalidKey if ValidateKey refuses a key, and ErrOverloaded
// if the node cannot take more keys now.
func (a *Announcer) Provide(ctx context.Context, keys ...multihash.Multihash) error {
	return a.writeKeys(ctx, keys, func(ctx context.Context, rawKeys [][]byte) error {
		err := a.putKeys(ctx, rawKeys)
		if err == nil {
			a.providedKeys.Add(uint64(len(keys)))
		} else if errors.Is(err, ErrOverloaded) {
			a.refusedKeys.Add(uint64(len(keys)))
		}
		return err
	})
}

// putKeys saves keys, and reserves admission for those that are not saved yet.
func (a *Announcer) putKeys(ctx context.Context, keys [][]byte) error {
	reservedCount := 0
	defer func() { a.admission.release(reservedCount) }()
	return translateStoreError(a.store.PutAdmitted(ctx, keys, func(newKeyCount int) error {
		err := a.admission.reserve(newKeyCount, a.measureDemand())
		if err == nil {
			reservedCount = newKeyCount
		}
		return err
	}))
}

// Remove stops announcing keys, all or none, and returns nil once that is synced
// to disk. It works under overload. Records that are already out expire by their TTL.
func (a *Announcer) Remove(ctx context.Context, keys ...multihash.Multihash) error {
	return a.writeKeys(ctx, keys, func(ctx context.Context, rawKeys [][]byte) error {
		err := a.store.Delete(ctx, rawKeys)
		if err == nil {
			a.removedKeys.Add(uint64(len(keys)))
		}
		return err
	})
}

// writeKeys validates keys and passes them to write.
func (a *Announcer) writeKeys(ctx context.Context, keys []multihash.Multihash, write func(context.Context, [][]byte) error) error {
	if len(keys) <= maxForegroundKeys {
		defer a.scheduler.StartForegroundCall()()
	}
	rawKeys := make([][]byte, len(keys))
	for index, key := range keys {
		if err := ValidateKey(key); err != nil {
			return fmt.Errorf("keys[%d]: %w", index, err)
		}
		rawKeys[index] = key
	}
	return a.runCall(ctx, func(ctx context.Context) error { return write(ctx, rawKeys) })
}

// Sync replaces the saved set with keys, which may be unsorted and have repeats,
// in bounded memory. A Provide or Remove during the call wins over it.
//
// If keys yields an error, or the call fails in any other way before keys ends,
// nothing is removed; the keys added so far stay. Sync waits while the node has
// a backlog, and fails with ErrOverloaded if the keys exceed its capacity or
// another Sync is in progress.
func (a *Announcer) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (result SyncResult, err error) {
	validKeys := func(yield func([]byte, error) bool) {
		for key, err := range keys {
			if err == nil {
				err = ValidateKey(key)
			}
			if !yield(key, err) {
				return
			}
		}
	}
	err = a.runCall(ctx, func(ctx context.Context) error {
		counts, err := a.store.Sync(ctx, validKeys, a.waitForAdmission)
		result = SyncResult(counts)
		return translateStoreError(err)
	})
	return result, err
}

// waitForAdmission waits until the backlog admits keyCount new keys.
func (a *Announcer) waitForAdmission(ctx context.Context, keyCount int) error {
	for {
		err := a.admission.reserve(keyCount, a.measureDemand())
		if err == nil {
			a.admission.release(keyCount)
		}
		if !errors.Is(err, errBacklog) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(a.config.Grace()/24, time.Second)):
		}
	}
}

// Backup writes a consistent copy of the keystore into directory while the node
// runs. directory can then serve as Config.DataDir. It must not hold a keystore yet.
func (a *Announcer) Backup(ctx context.Context, directory string) error {
	return a.runCall(ctx, func(context.Context) error { return a.store.Backup(filepath.Join(directory, keystoreDirectory)) })
}

func translateStoreError(err error) error {
	if errors.Is(err, keystore.ErrOverloaded) {
		return fmt.Errorf("%w: %w", ErrOverloaded, err)
	}
	return err
}
