package keysweep

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// ResendResult counts the keys of Resend. The counts add up to the number of keys in the call.
type ResendResult struct {
	Resent int64 `json:"resent"`
	// Absent counts the keys that are not saved, and repeats within the call.
	Absent int64 `json:"absent"`
}

// Resend sends the records of the saved ones of keys again. If they would wait for over half a grace and do not fit the
// priority lane, it has the effect of ResendAll. It succeeds once that is scheduled on disk, and saves no key. It can fail with ErrDiskFull.
func (a *Announcer) Resend(ctx context.Context, keys []multihash.Multihash) (result ResendResult, err error) {
	err = a.writeKeys(ctx, keys, func(ctx context.Context, rawKeys [][]byte) error {
		if err := a.waitForWitness(ctx); err != nil {
			return err
		}
		resentCount, err := a.resendKeys(ctx, rawKeys)
		if err == nil {
			err = a.waitForWitness(ctx)
		}
		if err == nil {
			result = ResendResult{Resent: int64(resentCount), Absent: int64(len(keys) - resentCount)}
		}
		return err
	})
	return result, err
}

// resendKeys schedules the saved ones of keys, and returns how many distinct ones there are.
func (a *Announcer) resendKeys(ctx context.Context, keys [][]byte) (int, error) {
	savedKeys, err := a.selectSavedKeys(ctx, keys)
	if err != nil {
		return 0, err
	}
	method := a.admission.ChooseResendMethod(len(savedKeys), a.measureLoad(), time.Now())
	if method == capacity.ResendByRenewal {
		return len(savedKeys), a.resendAllRecords()
	}
	for _, network := range a.overlays {
		network.engine.ReportResentKeys(savedKeys)
	}
	counts, err := a.store.Resend(ctx, keys)
	if err == nil && method == capacity.ResendWithPriority {
		a.prioritizeKeys(savedKeys)
	}
	return counts.Changed, err
}

// selectSavedKeys returns those of keys that are saved, without repeats.
func (a *Announcer) selectSavedKeys(ctx context.Context, keys [][]byte) (savedKeys [][]byte, err error) {
	for _, key := range keys {
		_, isSaved, err := a.store.Get(key)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if isSaved {
			savedKeys = append(savedKeys, key)
		}
	}
	slices.SortFunc(savedKeys, bytes.Compare)
	return slices.CompactFunc(savedKeys, bytes.Equal), nil
}

// ResendAll sends every record again, at the pace of a first announcement. It succeeds once that is
// scheduled on disk. After an error, such as ErrDiskFull, the records may be sent too, but a restart can end that.
func (a *Announcer) ResendAll(ctx context.Context) error {
	return a.runAsOwner(ctx, func(context.Context) error { return a.resendAllRecords() })
}

func (a *Announcer) resendAllRecords() error {
	a.config.Logger.Info("resending all records")
	return a.updateLedgers((*engine.Engine).ResendAll)
}

// updateLedgers calls update, which writes a checkpoint, for the engine of each network, and returns the first error.
func (a *Announcer) updateLedgers(update func(*engine.Engine) error) (err error) {
	for _, network := range a.overlays {
		err = cmp.Or(err, update(network.engine))
	}
	if durable.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}
