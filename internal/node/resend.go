package node

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// ResendResult counts the keys of Resend. The counts add up to the number of keys in the call.
type ResendResult struct {
	Resent int64 `json:"resent"`
	// Absent counts the keys that are not saved, and repeats within the call.
	Absent int64 `json:"absent"`
}

// Resend sends the records of the saved ones of keys again.
func (n *Node) Resend(ctx context.Context, keys []multihash.Multihash) (result ResendResult, err error) {
	var resentCount int
	err = n.writeKeys(ctx, writeConfirmed, keys, func(ctx context.Context, _ *write, rawKeys [][]byte) (err error) {
		resentCount, err = n.resendKeys(ctx, rawKeys)
		return err
	})
	if err != nil {
		return result, err
	}
	return ResendResult{Resent: int64(resentCount), Absent: int64(len(keys) - resentCount)}, nil
}

// resendKeys schedules the saved ones of keys, and returns how many distinct ones there are.
func (n *Node) resendKeys(ctx context.Context, keys [][]byte) (int, error) {
	savedKeys, err := selectSavedKeys(ctx, n.store, keys)
	if err != nil {
		return 0, err
	}
	method := n.admission.ChooseResendMethod(len(savedKeys))
	if method == capacity.ResendByRenewal {
		return len(savedKeys), n.resendAllRecords()
	}
	for _, network := range n.overlays {
		network.engine.ReportResentKeys(savedKeys)
	}
	counts, err := n.store.Resend(ctx, keys)
	if err == nil && method == capacity.ResendWithPriority {
		n.overlays.prioritizeKeys(savedKeys, false)
	}
	return counts.Changed, err
}

// selectSavedKeys returns those of keys that are saved, without repeats.
func selectSavedKeys(ctx context.Context, store *keystore.Store, keys [][]byte) (savedKeys [][]byte, err error) {
	for _, key := range keys {
		_, isSaved, err := store.Get(key)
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

// ResendAll sends every record again, at the pace of a first announcement.
func (n *Node) ResendAll(ctx context.Context) error {
	return n.runWrite(ctx, write{kind: writeConfirmed}, func(context.Context, *write) error { return n.resendAllRecords() })
}

func (n *Node) resendAllRecords() error {
	n.config.Logger.Info("resending all records")
	return n.overlays.updateLedgers((*engine.Engine).ResendAll)
}
