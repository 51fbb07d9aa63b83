package cli

import (
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
)

func newBackupCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Back up the keys and the identity of a running node",
		Long: `Write a consistent copy of the node's keys and private key to DIRECTORY, a new
directory on the node's machine. The copy is a complete data directory: to
restore it, stop the node and start it with --data-dir DIRECTORY. The node is then
stale, and announces nothing until it has caught up: see "keysweep resume --help".`,
		Example: "  keysweep backup /var/backups/keysweep/$(date +%F)",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		directory, err := filepath.Abs(args[0])
		if err != nil {
			return err
		}
		if err := client.Backup(command.Context(), directory); err != nil {
			return err
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), "backed up to", directory)
		return err
	})
}
