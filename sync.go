package keysweep

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keystore"
)

// SyncOptions configures SyncKeys. The zero value guards against truncated input.
type SyncOptions struct {
	// AllowEmpty accepts input without keys, which removes every saved key.
	AllowEmpty bool
	// AllowShrink accepts input that removes more than half of the saved keys, and more than 1,000.
	AllowShrink bool
}

// Sync is SyncKeys without the guards against truncated input.
func (a *Announcer) Sync(ctx context.Context, keys iter.Seq2[multihash.Multihash, error]) (SyncResult, error) {
	return a.SyncKeys(ctx, keys, SyncOptions{AllowEmpty: true, AllowShrink: true})
}

// SyncKeys replaces the saved set with keys, which may be unsorted and have repeats,
// in bounded memory. A Provide or Remove during the call wins over it. It skips
// identity multihashes, and so removes any that are saved.
//
// If keys yields an error, or the call fails in any other way before keys ends,
// nothing is removed; the keys added so far stay. It waits while the node has
// a backlog, and fails with ErrCapacity, ErrDiskFull or ErrSyncInProgress.
func (a *Announcer) SyncKeys(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], options SyncOptions) (result SyncResult, err error) {
	validKeys := func(yield func([]byte, error) bool) {
		for key, err := range keys {
			if err == nil {
				err = ValidateKey(key)
			}
			if err == nil && isIdentity(key) {
				result.Skipped++
			} else if !yield(key, err) {
				return
			}
		}
	}
	err = a.runCall(ctx, func(ctx context.Context) error {
		counts, err := a.store.Sync(ctx, validKeys, keystore.SyncOptions{AllowEmpty: options.AllowEmpty, AllowShrink: options.AllowShrink, Admit: a.waitForAdmission})
		result.Added, result.Removed, result.Unchanged = counts.Added, counts.Removed, counts.Unchanged
		return err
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
		if !errors.Is(err, ErrBacklog) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(min(a.config.Grace()/24, time.Second)):
		}
	}
}
