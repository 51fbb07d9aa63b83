package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/apiclient"
)

const (
	// statsTimeout exceeds the 5 s for which a node waits before it answers with an outdated report.
	statsTimeout = 10 * time.Second
	watchPeriod  = 2 * time.Second
	clearScreen  = "\x1b[H\x1b[2J"
)

type statsOptions struct {
	clientOptions
	watch  bool
	asJSON bool
}

func newStatsCommand() *cobra.Command {
	var options statsOptions
	command := &cobra.Command{
		Use:   "stats [ADDRESS]...",
		Short: "Show whether nodes are keeping up",
		Long: `Show the state of one node in detail, or of several nodes in a table. The first
line says whether they are keeping up and, if not, which limit binds and when the
backlog will be cleared. Each ADDRESS is a node's API; the default is --api.`,
		Example: `  keysweep stats --watch
  keysweep stats archive-a:5301 archive-b:5301
  keysweep stats --json | jq -e .keeping_up`,
		RunE: options.runCommand,
	}
	options.addFlags(command.Flags())
	command.Flags().BoolVarP(&options.watch, "watch", "w", false, fmt.Sprintf("refresh every %v until interrupted", watchPeriod))
	command.Flags().BoolVar(&options.asJSON, "json", false, "print one JSON object per node")
	return command
}

func (o *statsOptions) runCommand(command *cobra.Command, addresses []string) error {
	if len(addresses) == 0 {
		addresses = o.addresses
	}
	if len(addresses) == 0 {
		return newExitError(exitUsage, "--api is empty, expected an address")
	}
	clients := make([]*apiclient.Client, len(addresses))
	for i, address := range addresses {
		var err error
		if clients[i], err = o.newClient(address); err != nil {
			return exitError{err, exitUsage}
		}
	}
	ctx := command.Context()
	for ctx.Err() == nil {
		reports, fetchErr := fetchReports(ctx, addresses, clients)
		if ctx.Err() != nil {
			break
		}
		if err := o.printReports(command.OutOrStdout(), reports); err != nil {
			return err
		}
		if !o.watch {
			return fetchErr
		}
		select {
		case <-time.After(watchPeriod):
		case <-ctx.Done():
		}
	}
	if o.watch {
		return nil
	}
	return context.Cause(ctx)
}

// fetchReports returns a report for every node, and an error if a request failed.
func fetchReports(ctx context.Context, addresses []string, clients []*apiclient.Client) (fleetReport, error) {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	reports := make(fleetReport, len(clients))
	var group errgroup.Group
	for i, client := range clients {
		group.Go(func() error {
			stats, err := client.Stats(ctx)
			if err != nil {
				reports[i] = nodeReport{Node: apiclient.RedactAddress(addresses[i]), Error: addClientHint(err).Error()}
				return newExitError(getExitCode(err), "no stats from %s", apiclient.RedactAddress(addresses[i]))
			}
			reports[i] = nodeReport{Node: apiclient.RedactAddress(addresses[i]), Stats: &stats}
			return nil
		})
	}
	err := group.Wait()
	reports.markSharedPeerIDs()
	return reports, err
}

func (o *statsOptions) printReports(output io.Writer, reports fleetReport) error {
	if !o.asJSON && o.watch && isTerminal(output) {
		fmt.Fprint(output, clearScreen)
	}
	if !o.asJSON && len(reports) > 1 {
		return printReport(output, reports, false)
	}
	for _, report := range reports {
		if err := printReport(output, report, o.asJSON); err != nil {
			return err
		}
	}
	return nil
}
