package cli

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/node"
)

func newProvideCommand() *cobra.Command {
	var batches provideSender
	command := newBatchCommand(&cobra.Command{
		Use:   "provide [CID|FILE|-]...",
		Short: "Save keys and announce them",
		Long: `Save keys on the node, which announces them until they are removed. The command
succeeds once all keys are synced to disk. It is safe to repeat. The roots of a CAR
file have priority.

` + inputHelp,
		Example: `  keysweep provide bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  keysweep provide cids.txt archive.car
  ipfs refs local | keysweep provide`,
	}, &batches)
	command.Flags().BoolVar(&batches.options.Priority, "priority", false, "announce the keys ahead of a backlog, also if they are already saved")
	command.Flags().DurationVar(&batches.timeout, "wait", 0, "succeed only once the keys are findable, and fail after this `duration`")
	command.Flags().BoolVar(&batches.skipsDenied, "skip-denied", false, "with --wait, do not fail for the keys that the node has denied")
	return command
}

func newRemoveCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "remove [CID|FILE|-]...",
		Short: "Stop announcing keys",
		Long: `Remove keys from the node. Records that peers already hold expire with their TTL.
A key that is not saved is not an error. A key that a dataset holds stays
announced; "keysweep deny" takes it down.

` + inputHelp,
		Example: `  keysweep remove bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  keysweep remove deleted.txt`,
	}, &removeSender{})
}

// batchSender sends batches of keys. String describes the sum of their results.
type batchSender interface {
	fmt.Stringer
	// sendBatch is called concurrently, and separately for the roots of CAR files, with areRoots set.
	sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, areRoots bool) error
}

// countPartialChanges returns the keys that a cluster has changed in a request that failed with err. A repetition counts them as unchanged.
func countPartialChanges(err error) int64 {
	if status, hasStatus := errors.AsType[*apiclient.StatusError](err); hasStatus {
		return status.Body.ChangedKeys
	}
	return 0
}

type provideSender struct {
	findableWaiter
	options node.ProvideOptions
	mutex   sync.Mutex
	total   node.ProvideResult
	// partialCount is the sum of countPartialChanges.
	partialCount int64
}

func (s *provideSender) sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, areRoots bool) error {
	options := s.options
	options.Priority = options.Priority || areRoots
	result, err := client.ProvideKeys(ctx, keys, options)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.Added += result.Added
	s.total.Unchanged += result.Unchanged
	s.total.Skipped += result.Skipped
	s.total.Denied += result.Denied
	s.partialCount += countPartialChanges(err)
	if err != nil {
		return err
	}
	return s.recordKeys(keys)
}

func (s *provideSender) String() string {
	added, unchanged := s.total.Added+s.partialCount, max(s.total.Unchanged-s.partialCount, 0)
	return fmt.Sprintf("provided %s (%s new, %s already saved)%s", formatCount(added+unchanged, "key"),
		formatNumber(added), formatNumber(unchanged), formatSkipped(s.total.Skipped)+formatDenied(s.total.Denied))
}

type removeSender struct {
	mutex sync.Mutex
	total node.RemoveResult
	// partialCount is the sum of countPartialChanges.
	partialCount int64
}

func (s *removeSender) sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, _ bool) error {
	result, err := client.RemoveKeys(ctx, keys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.Removed += result.Removed
	s.total.Absent += result.Absent
	s.total.Held += result.Held
	s.partialCount += countPartialChanges(err)
	return err
}

func (s *removeSender) String() string {
	text := "removed " + formatCount(s.total.Removed+s.partialCount, "key")
	if absent := s.total.Absent - s.partialCount; absent > 0 {
		text += fmt.Sprintf(" (%s not saved)", formatNumber(absent))
	}
	return text + formatHeld(s.total.Held)
}

// newBatchCommand completes command as one that passes its input to sender in batches.
func newBatchCommand(command *cobra.Command, sender batchSender) *cobra.Command {
	var retryTimeout time.Duration
	addSelectionFlags(command)
	command.Flags().DurationVar(&retryTimeout, "retry-timeout", defaultRetryTimeout, "how long to retry one batch while the node has a backlog")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		if isAll, _ := command.Flags().GetBool(allFlag); isAll { // Only resend has the flag.
			return resendAll(command, client, args)
		}
		input, err := newInput(command, args)
		if err != nil {
			return err
		}
		ctx, progress := command.Context(), newProgress(command, input.byteCount, unitBytes)
		var roots rootSet
		input.onRoot = roots.addRoot
		if _, isDeny := sender.(*denySender); isDeny {
			input.readDenylist = newDenylistReader(ctx, client)
		}
		sendKeys := func(retryCtx context.Context, keys []multihash.Multihash, areRoots bool) error {
			if len(keys) == 0 {
				return nil
			}
			interruptedCount, ctx := client.CountInterruptedWrites(), callid.Start(ctx)
			err := retryOverloaded(retryCtx, retryTimeout, progress.reportRetry, func() error { return sender.sendBatch(ctx, client, keys, areRoots) })
			if err != nil && (apiclient.IsOutcomeUnknown(err) && !apiclient.IsDialError(err) || client.CountInterruptedWrites() > interruptedCount) {
				return uncertainError{err, len(keys)}
			}
			return err
		}
		err = sendBatches(ctx, input.readKeys(progress), func(retryCtx context.Context, batch []multihash.Multihash) error {
			rootKeys, otherKeys := roots.splitBatch(batch)
			if err := sendKeys(retryCtx, rootKeys, true); err != nil {
				return err
			}
			if _, isProvide := sender.(*provideSender); isProvide {
				return sendKeys(retryCtx, otherKeys, false)
			}
			return splitOnFullDisk(otherKeys, func(keys []multihash.Multihash) error { return sendKeys(retryCtx, keys, false) })
		})
		progress.clearLine()
		if err != nil {
			command.PrintErrf("%v before this error:\n", sender)
			return err
		}
		err = printReport(command.OutOrStdout(), sender, false)
		if provider, isProvide := sender.(*provideSender); isProvide && err == nil {
			return provider.waitUntilFindable(command, client)
		}
		return err
	})
}
