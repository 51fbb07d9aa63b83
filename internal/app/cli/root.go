// Package cli is the keysweep program: its commands, settings, output and exit codes.
package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/memlimit"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
)

// Main runs the program with the given arguments, on the process's standard
// streams, and returns its exit code. Data directories are opened in fs, and connections to other members with dialMember.
func Main(args []string, fs vfs.FS, dialMember rpc.DialFunc) int {
	memlimit.Start()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal terminates the process.
	return executeCommand(ctx, newRootCommand(fs, dialMember), args)
}

// GetVersion returns the module version that the Go toolchain recorded in the executable.
func GetVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

func newRootCommand(fs vfs.FS, dialMember rpc.DialFunc) *cobra.Command {
	root := &cobra.Command{
		Use: "keysweep",
		Long: `keysweep keeps a set of CIDs findable in a libp2p Kademlia network.

Start a node with "keysweep serve", then control it with the other commands.

` + exitCodeHelp,
		Version:       GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(explainFlagError)
	root.AddCommand(
		newServeCommand(fs, dialMember),
		newProvideCommand(),
		newRemoveCommand(),
		newSyncCommand(),
		newDatasetCommand(),
		newDenyCommand(),
		newAllowCommand(),
		newDenialsCommand(),
		newResendCommand(),
		newKeysCommand(),
		newStatusCommand(),
		newVerifyCommand(),
		newStatsCommand(),
		newBackupCommand(),
		newRepairCommand(),
		newPlanCommand(),
		newResumeCommand(),
		newReseedCommand(fs),
		newClusterCommand(fs),
		newPeerCommand(fs),
	)
	return root
}

func executeCommand(ctx context.Context, root *cobra.Command, args []string) int {
	hasParsedArguments := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := errors.Join(applySettings(command), command.ValidateRequiredFlags()); err != nil {
			return err
		}
		hasParsedArguments = true
		return nil
	}
	root.SetArgs(args)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	fmt.Fprintf(root.ErrOrStderr(), "%s: %v\n", command.CommandPath(), err)
	if !hasParsedArguments {
		fmt.Fprintf(root.ErrOrStderr(), "Run '%s --help' for usage.\n", command.CommandPath())
		return exitUsage
	}
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx))) {
		return exitInterrupted
	}
	return getExitCode(err)
}
