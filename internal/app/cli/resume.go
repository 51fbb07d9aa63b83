package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/node"
)

func newResumeCommand() *cobra.Command {
	var options node.ResumeOptions
	command := newClientCommand(&cobra.Command{
		Use:   "resume",
		Short: "Make a stale node announce its saved keys",
		Long: `A node that starts on a backup or an old disk is stale, and announces nothing.
Resume makes it announce its saved keys as they are, including any that were
removed since. Peers cannot withdraw those records, so prefer "keysweep sync".

After a crash of the previous machine, the command waits 40 s to see that the
machine has stopped, or 4 minutes if it had a single outbound connection. Those
times apply to the default --interval.

With --take-over it also starts a node that reaches too few peers to tell
whether its disk is the current one.`,
		Example: `  keysweep resume
  keysweep resume --take-over    # the previous machine still runs, and becomes stale`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		result, err := client.Resume(command.Context(), options)
		if err != nil {
			return err
		}
		message := "the node was not stale"
		if result.Resumed {
			message = "resumed"
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), message)
		return err
	})
	command.Flags().BoolVar(&options.TakeOver, "take-over", false, "take the identity even from a machine that still runs under it")
	return command
}

// warnIfStale tells the operator that a command which succeeded has left the node stale.
func warnIfStale(command *cobra.Command, client *apiclient.Client) {
	if stats, err := client.Stats(command.Context()); err == nil && stats.Stale != nil {
		command.PrintErrln("the node is still stale:", stats.Stale.Message)
	} else if err == nil && stats.BindingLimit == node.LimitUnverified {
		command.PrintErrln("the node is still", limitDescriptions[node.LimitUnverified])
	}
}
