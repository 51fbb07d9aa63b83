package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

const signalDelay = 200 * time.Millisecond

func newSyncCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sync [CID|FILE|-]...",
		Short: "Replace the saved keys with the input",
		Long: `Make the saved keys equal to the input, which need not be sorted: add the new keys,
then remove those that the input lacks. If the input fails or the command is
interrupted before the input ends, nothing changes.

` + inputHelp,
		Example: `  ipfs refs local > cids.txt && keysweep sync cids.txt
  keysweep sync --dry-run cids.txt
  keysweep sync /srv/cars/*.car
  keysweep sync --allow-empty /dev/null    # remove every key`,
	}
	var options apiclient.SyncOptions
	flags := command.Flags()
	flags.BoolVar(&options.AllowEmpty, "allow-empty", false, "accept a file without keys; if all are empty, every key is removed")
	flags.BoolVar(&options.AllowShrink, "allow-shrink", false, "accept input that removes more than half of the saved keys")
	flags.BoolVar(&options.DryRun, "dry-run", false, "report what would change, and change nothing")
	addSelectionFlags(command)
	allowTruncated := flags.Bool("allow-truncated", false, "accept input that ends inside a line or a CAR block")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		input, err := newInput(command, args)
		if err != nil {
			return err
		}
		input.allowTruncated = *allowTruncated
		// A failed export leaves an empty file, which the other files would hide from the node's guards.
		input.refuseEmptyFiles = !options.AllowEmpty && len(args) > 1
		progress := newProgress(command, input.byteCount, unitBytes)
		keys := input.readKeys(progress)
		if !options.AllowShrink && !*allowTruncated {
			keys = input.readCheckedKeys(progress, func(keyCount int64, missing missingRoots) error {
				return checkSyncedKeys(command.Context(), client, keyCount, missing)
			})
		}
		result, err := allowRereads(client, newRereadCheck(input), progress).Sync(command.Context(), input.delayEnd(keys), options)
		progress.clearLine()
		if err != nil {
			return explainSyncError(err)
		}
		defer warnIfStale(command, client)
		format := "added %s, removed %s, unchanged %s%s\n"
		if options.DryRun {
			format = "dry run: would add %s, remove %s, leave unchanged %s%s\n"
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), format,
			formatNumber(result.Added), formatNumber(result.Removed), formatNumber(result.Unchanged), formatSkipped(result.Skipped)+formatDenied(result.Denied)+formatHeld(result.Held))
		return err
	})
}

// delayEnd ends keys signalDelay late if in has a stream. Ctrl-C also terminates the producer
// of a pipe, and the resulting end of file can arrive before the signal has
// cancelled the request. The node would then take a partial list as complete.
func (in *input) delayEnd(keys keyinput.Stream) keyinput.Stream {
	if !in.hasStream {
		return keys
	}
	return func(yield func(multihash.Multihash, error) bool) {
		keys(yield)
		time.Sleep(signalDelay)
	}
}

// explainSyncError adds to an error about the input the flag that accepts it.
func explainSyncError(err error) error {
	if errors.Is(err, keyinput.ErrTruncated) {
		err = fmt.Errorf("%w; to sync the keys before that point, use --allow-truncated", err)
	}
	if getExitCode(err) == exitUsage {
		return fmt.Errorf("nothing was removed: %w", err)
	}
	return err
}
