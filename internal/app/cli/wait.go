package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// minPollDelay is the shortest pause between two polls. A pause also lasts as long as the last poll, which bounds the node's load.
const minPollDelay = 200 * time.Millisecond

// findableWaiter implements provide --wait. It keeps the provided keys in a temporary file, because the input may be a pipe.
type findableWaiter struct {
	timeout  time.Duration
	spool    *os.File
	keyCount int64
	// skipsDenied leaves out the keys that are denied when the wait begins.
	skipsDenied bool
}

// recordKeys adds keys to those that waitUntilFindable waits for.
func (w *findableWaiter) recordKeys(keys []multihash.Multihash) (err error) {
	if w.timeout <= 0 {
		return nil
	}
	if w.spool == nil {
		if w.spool, err = os.CreateTemp("", "keysweep-wait-"); err != nil {
			return fmt.Errorf("--wait: %w", err)
		}
		_ = os.Remove(w.spool.Name()) // The open file stays readable, and ends with the process.
	}
	keys = slices.DeleteFunc(slices.Clone(keys), func(key multihash.Multihash) bool { return key[0] == multihash.IDENTITY })
	w.keyCount += int64(len(keys))
	_, err = keyinput.WriteLines(w.spool, keyinput.NewStream(keys...))
	return err
}

// waitUntilFindable returns nil once the node has reported each recorded key as findable.
func (w *findableWaiter) waitUntilFindable(command *cobra.Command, client *apiclient.Client) error {
	if w.spool == nil {
		return nil
	}
	defer w.spool.Close()
	if _, err := w.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), w.timeout)
	defer cancel()
	var findableCount int64
	keys, deniedCount := keyinput.ReadLines(w.spool), 0
	if w.skipsDenied {
		keys = skipDeniedKeys(ctx, client, keys, &deniedCount)
	}
	err := visitBatches(ctx, keys, func(batch []multihash.Multihash) error {
		counts, err := pollUntilFindable(ctx, client, batch)
		findableCount += counts.Findable
		return err
	})
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return newExitError(exitCheckFailed, "after --wait %v, %s of %s confirmed as findable; all stay saved",
			w.timeout, formatNumber(findableCount), formatCount(w.keyCount-int64(deniedCount), "key"))
	}
	return err
}

// pollUntilFindable returns nil once all of keys are findable. With an error it returns the last counts that the node reported.
func pollUntilFindable(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash) (counts node.FindableCounts, err error) {
	for {
		startedAt := time.Now()
		polled, err := client.CountFindable(ctx, keys)
		switch {
		case errors.Is(err, node.ErrOverloaded):
		case err != nil:
			return counts, err
		case polled.Absent > 0:
			return polled, newExitError(exitCheckFailed, "%s removed or denied, and will not become findable", formatCount(polled.Absent, "key"))
		case polled.Pending == 0:
			return polled, nil
		default:
			counts = polled
		}
		select {
		case <-ctx.Done():
			return counts, ctx.Err()
		case <-time.After(max(minPollDelay, time.Since(startedAt))):
		}
	}
}
