package keysweep

import (
	"context"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/capacity"
)

// ResendResult counts the keys of Resend. The counts add up to the number of keys in the call.
type ResendResult struct {
	Resent int64 `json:"resent"`
	// Absent counts the keys that are not saved, and repeats within the call.
	Absent int64 `json:"absent"`
}

// Resend sends the records of the saved ones of keys again, as if the keys were new. It succeeds
// once that is scheduled on disk, and saves no key. It can fail with ErrDiskFull.
func (a *Announcer) Resend(ctx context.Context, keys []multihash.Multihash) (result ResendResult, err error) {
	err = a.writeKeys(ctx, keys, func(ctx context.Context, rawKeys [][]byte) error {
		if err := a.waitForWitness(ctx); err != nil {
			return err
		}
		counts, err := a.store.Resend(ctx, rawKeys)
		if err == nil {
			err = a.waitForWitness(ctx)
		}
		if err != nil {
			return err
		}
		if len(keys) <= capacity.MaxSmallCallKeys {
			a.prioritizeKeys(rawKeys)
		}
		result = ResendResult{Resent: int64(counts.Changed), Absent: int64(len(keys) - counts.Changed)}
		return nil
	})
	return result, err
}

// ResendAll sends every record again, at the pace of a first announcement. It returns at once.
func (a *Announcer) ResendAll(ctx context.Context) error {
	return a.runAsOwner(ctx, func(context.Context) error {
		for _, network := range a.overlays {
			network.engine.ResendAll()
		}
		a.config.Logger.Info("resending all records")
		return nil
	})
}
