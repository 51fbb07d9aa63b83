// Command keysweep-sim runs keysweep on a simulated Kademlia network and judges it from outside.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/cli"
	"github.com/keysweep/keysweep/internal/sim/bench"
	"github.com/keysweep/keysweep/internal/sim/runner"
)

const (
	exitFailed = 1
	exitError  = 2
)

// errFailed ends a command whose report has already said why.
var errFailed = errors.New("the scenario failed")

func main() {
	runner.ExitIfChild()
	bench.ExitIfWorker()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	switch err := newRootCommand().ExecuteContext(ctx); {
	case errors.Is(err, errFailed):
		os.Exit(exitFailed)
	case err != nil:
		fmt.Fprintln(os.Stderr, "keysweep-sim:", err)
		os.Exit(exitError)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "keysweep-sim",
		Long: `keysweep-sim runs keysweep on a simulated Kademlia network and judges it from outside.

The exit code is 0 if the scenario passed, 1 if it failed, and 2 if it could not start.`,
		Version:       cli.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(
		newDemoCommand(),
		newRunCommand(),
		newSuiteCommand(),
		newGenerateCommand(),
		newBenchCommand(),
		newStoreCommand(),
		newFailoverCommand(),
		newListCommand(),
		newPlotCommand(),
		newOracleCommand(),
		newSwarmCommand(),
		newNodeCommand(),
		newLoadCommand(),
	)
	return root
}
