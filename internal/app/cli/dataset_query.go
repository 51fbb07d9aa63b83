package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func newDatasetKeysCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:     "keys NAME",
		Short:   "List the keys of a dataset",
		Long:    "Print the keys of a dataset in no order, denied ones included. Exits with 3 if it does not exist.",
		Example: "  keysweep dataset keys maps-2026 | keysweep dataset replace --api other:5301 maps-2026",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		_, err := keyinput.WriteLines(command.OutOrStdout(), client.DatasetKeys(command.Context(), args[0]))
		return explainMissingDataset(err, args[0])
	})
}

func explainMissingDataset(err error, name string) error {
	if errors.Is(err, node.ErrNoDataset) {
		return newExitError(exitCheckFailed, "%w: %q", node.ErrNoDataset, name)
	}
	return err
}

// datasetStatus counts the keys of a dataset. The absent ones are denied.
type datasetStatus struct {
	Name string `json:"name"`
	node.FindableCounts
}

func (s datasetStatus) String() string {
	return fmt.Sprintf("%s: %s findable, %s not yet, %s denied", s.Name, formatCount(s.Findable, "key"), formatNumber(s.Pending), formatNumber(s.Absent))
}

func newDatasetStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status NAME...",
		Short: "Count the findable keys of datasets",
		Long:  "Count the findable keys of each dataset by the node's ledger. Exits with 3 if one\ndoes not exist, or is not findable when --wait ends.",
		Args:  cobra.MinimumNArgs(1),
	}
	asJSON, timeout := command.Flags().Bool("json", false, "print one JSON object per dataset"), addDatasetWaitFlag(command)
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, names []string) error {
		waitErr := waitForDatasets(command.Context(), client, names, *timeout)
		for _, name := range names {
			status := datasetStatus{Name: name}
			err := visitBatches(command.Context(), client.DatasetKeys(command.Context(), name), func(batch []multihash.Multihash) error {
				counts, err := client.CountFindable(command.Context(), batch)
				status.Findable, status.Pending, status.Absent = status.Findable+counts.Findable, status.Pending+counts.Pending, status.Absent+counts.Absent
				return err
			})
			if err == nil {
				err = printReport(command.OutOrStdout(), status, *asJSON)
			}
			if err != nil {
				return explainMissingDataset(err, name)
			}
		}
		return waitErr
	})
}

func addDatasetWaitFlag(command *cobra.Command) *time.Duration {
	return command.Flags().Duration("wait", 0, "succeed only once all keys but the denied ones are findable, and fail after this `duration`")
}

// waitForDatasets returns nil once the node has reported each key of names as findable or denied, or at once if timeout is 0.
func waitForDatasets(ctx context.Context, client *apiclient.Client, names []string, timeout time.Duration) error {
	if timeout <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for _, name := range names {
		var deniedCount int
		err := visitBatches(ctx, skipDeniedKeys(ctx, client, client.DatasetKeys(ctx, name), &deniedCount), func(batch []multihash.Multihash) error {
			_, err := pollUntilFindable(ctx, client, batch)
			return err
		})
		if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return newExitError(exitCheckFailed, "after --wait %v, the dataset %q is not confirmed as findable; it stays saved", timeout, name)
		} else if err != nil {
			return explainMissingDataset(err, name)
		}
	}
	return nil
}
