package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/apiclient"
)

func newProvideCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "provide [CID|FILE|-]...",
		Short: "Save keys and announce them",
		Long: `Save keys on the node, which announces them until they are removed. The command
succeeds once all keys are synced to disk. It is safe to repeat.

` + inputHelp,
		Example: `  keysweep provide bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  keysweep provide cids.txt archive.car
  ipfs refs local | keysweep provide`,
	}, "provided", (*apiclient.Client).Provide)
}

func newRemoveCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "remove [CID|FILE|-]...",
		Short: "Stop announcing keys",
		Long: `Remove keys from the node. Records that peers already hold expire with their TTL.
A key that is not saved is not an error.

` + inputHelp,
		Example: `  keysweep remove bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  keysweep remove deleted.txt`,
	}, "removed", (*apiclient.Client).Remove)
}

// newBatchCommand completes command as one that passes its input to send in
// batches. participle describes the keys of a successful batch in messages.
func newBatchCommand(
	command *cobra.Command, participle string, send func(*apiclient.Client, context.Context, []multihash.Multihash) error,
) *cobra.Command {
	var retryTimeout time.Duration
	command.Flags().DurationVar(&retryTimeout, "retry-timeout", defaultRetryTimeout, "how long to retry one batch while the node is overloaded")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		input, err := newInput(command, args)
		if err != nil {
			return err
		}
		ctx, progress, keyCount := command.Context(), newProgress(command, input.byteCount, unitBytes), 0
		err = visitBatches(ctx, input.readKeys(progress), func(batch []multihash.Multihash) error {
			err := retryOverloaded(ctx, retryTimeout, progress.reportRetry, func() error { return send(client, ctx, batch) })
			if err == nil {
				keyCount += len(batch)
			}
			return err
		})
		progress.clearLine()
		if err != nil {
			return fmt.Errorf("%w; %s %s before this error", err, participle, formatCount(keyCount, "key"))
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), participle, formatCount(keyCount, "key"))
		return err
	})
}
