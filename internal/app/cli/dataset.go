package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/node"
)

func newDatasetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dataset",
		Short: "Manage named sets of keys, which may overlap",
		Long: `A dataset is a named set of keys, such as a CAR file. A key is announced while any
dataset or a plain provide holds it, unless it is denied.`,
		Example: `  keysweep dataset sync /srv/cars
  keysweep dataset replace maps-2026 maps.car
  keysweep dataset remove maps-2026`,
		// Without these, a mistyped subcommand would print the help and succeed.
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(
		newDatasetWriteCommand("add", "Add keys to a dataset, and create it if needed", false),
		newDatasetWriteCommand("replace", "Make the input a dataset's only keys, atomically", true),
		newDatasetRemoveCommand(), newDatasetListCommand(), newDatasetKeysCommand(), newDatasetStatusCommand(), newDatasetSyncCommand(),
	)
	return command
}

func newDatasetWriteCommand(name, summary string, replaces bool) *cobra.Command {
	command := &cobra.Command{
		Use:   name + " NAME [CID|FILE|-]...",
		Short: summary,
		Long:  summary + ". The roots of a CAR file have priority.\nThe command waits while the node has a backlog. It is safe to repeat.\n\n" + inputHelp,
		Args:  cobra.MinimumNArgs(1),
	}
	options := node.DatasetOptions{Replace: replaces}
	command.Flags().BoolVar(&options.AllowEmpty, "allow-empty", false, "accept a file without keys")
	var allowShrink bool
	if replaces {
		command.Flags().BoolVar(&allowShrink, "allow-shrink", false, "accept a CAR file that lacks its root's block and shrinks the dataset")
	}
	addSelectionFlags(command)
	waitTimeout := addDatasetWaitFlag(command)
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		input, err := newInput(command, args[1:])
		if err != nil {
			return err
		}
		var roots keyinput.RootList
		input.onRoot, input.refuseEmptyFiles = roots.AddRoot, !options.AllowEmpty
		progress := newProgress(command, input.byteCount, unitBytes)
		var retryTimeout time.Duration
		canReread := newRereadCheck(input)
		if canReread != nil {
			retryTimeout = defaultRetryTimeout
		}
		keys := input.readKeys(progress)
		if replaces && !allowShrink {
			// The node repeats the check after the earlier calls for the dataset, which may still be running.
			options.MaxReplacedKeys = new(int64(math.MaxInt64))
			keys = input.readCheckedKeys(progress, func(keyCount int64, missing missingRoots) error {
				*options.MaxReplacedKeys = keyCount
				return checkReplacedDataset(command.Context(), client, args[0], keyCount, missing)
			})
		}
		var result node.DatasetResult
		uploader, callCtx := allowRereads(client, canReread, progress), callid.Start(command.Context())
		err = retryOverloaded(command.Context(), retryTimeout, progress.reportRetry, func() (err error) {
			if canReread != nil && !canReread() {
				return newExitError(exitUsage, "an input file has changed since the command started")
			}
			result, err = uploader.PutDataset(callCtx, args[0], input.delayEnd(keys), options)
			return err
		})
		progress.clearLine()
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintf(command.OutOrStdout(), "%s has %s; %s\n", args[0], formatCount(result.Keys, "key"), formatDatasetChanges(result)); err != nil {
			return err
		}
		if result.Added > 0 && len(roots) > 0 {
			if err := client.Prioritize(command.Context(), roots); err != nil {
				return err
			}
		}
		return waitForDatasets(command.Context(), client, args[:1], *waitTimeout)
	})
}

func formatDatasetChanges(result node.DatasetResult) string {
	return fmt.Sprintf("added %s, removed %s%s%s", formatCount(result.Added, "key"), formatNumber(result.Removed), formatSkipped(result.Skipped), formatDenied(result.Denied))
}

func newDatasetRemoveCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "remove NAME...",
		Short: "Remove datasets, and the keys that nothing else holds",
		Long:  "Remove datasets, and the keys that nothing else holds. Exits with 3 if one does not exist.",
		Args:  cobra.MinimumNArgs(1),
	}, func(command *cobra.Command, client *apiclient.Client, names []string) error {
		var missing []string
		existed, err := findDatasetsBeforeFailover(command.Context(), client, names)
		if err != nil {
			return err
		}
		for _, name := range names {
			interruptedCount := client.CountInterruptedWrites()
			result, err := client.RemoveDataset(command.Context(), name)
			removedKeys := formatCount(result.Removed, "key")
			if client.CountInterruptedWrites() > interruptedCount && existed[name] && errors.Is(err, node.ErrNoDataset) {
				// The interrupted attempt removed the dataset, and the last one removed what was left of its keys.
				removedKeys, err = "the keys that nothing else holds", nil
			}
			if delete(existed, name); errors.Is(err, node.ErrNoDataset) {
				missing = append(missing, name)
				continue
			} else if err != nil {
				return err
			}
			if _, err := fmt.Fprintf(command.OutOrStdout(), "removed %s and %s\n", name, removedKeys); err != nil {
				return err
			}
		}
		if len(missing) > 0 {
			return newExitError(exitCheckFailed, "%w: %q", node.ErrNoDataset, missing)
		}
		return nil
	})
}

// findDatasetsBeforeFailover returns which of names exist, for a client that may repeat a removal. Only
// that tells a dataset that never existed from one that an interrupted attempt has removed.
func findDatasetsBeforeFailover(ctx context.Context, client *apiclient.Client, names []string) (map[string]bool, error) {
	exists, prefix := map[string]bool{}, ""
	if !client.HasReplicas() {
		return exists, nil
	} else if len(names) == 1 {
		prefix = names[0]
	}
	for dataset, err := range client.Datasets(ctx, prefix) {
		if err != nil {
			return nil, err
		}
		exists[dataset.Name] = true
	}
	return exists, nil
}

func newDatasetListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list [PREFIX]", Short: "List the datasets with their key counts", Args: cobra.MaximumNArgs(1)}
	asJSON := command.Flags().Bool("json", false, "print one JSON object per dataset")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		var datasets []node.Dataset
		for dataset, err := range client.Datasets(command.Context(), strings.Join(args, "")) {
			if err != nil {
				return err
			}
			datasets = append(datasets, dataset)
		}
		slices.SortFunc(datasets, func(a, b node.Dataset) int { return strings.Compare(a.Name, b.Name) })
		for _, dataset := range datasets {
			if err := printReport(command.OutOrStdout(), datasetReport(dataset), *asJSON); err != nil {
				return err
			}
		}
		return nil
	})
}

type datasetReport node.Dataset

func (r datasetReport) String() string {
	if r.Damaged {
		return fmt.Sprintf("%d\t%s\tdamaged; replace it", r.Keys, r.Name)
	}
	return fmt.Sprintf("%d\t%s", r.Keys, r.Name)
}
