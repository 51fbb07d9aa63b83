package keysweep

import (
	"cmp"
	"context"
	"fmt"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/capacity"
	"github.com/keysweep/keysweep/internal/durable"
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

// ResendAll sends every record again, at the pace of a first announcement. It succeeds once that is
// scheduled on disk. After an error, such as ErrDiskFull, the records may be sent too, but a restart can end that.
func (a *Announcer) ResendAll(ctx context.Context) error {
	return a.runAsOwner(ctx, func(context.Context) error {
		var err error
		for _, network := range a.overlays {
			err = cmp.Or(err, network.engine.ResendAll())
		}
		a.config.Logger.Info("resending all records")
		if durable.IsFull(err) {
			return fmt.Errorf("%w: %w", ErrDiskFull, err)
		}
		return err
	})
}
