package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/node"
)

func newRepairCommand() *cobra.Command {
	var options node.RepairOptions
	command := &cobra.Command{
		Use:   "repair DATA_DIR",
		Short: "Check a stopped node's keys, and keep all that are readable",
		Long: `Read every saved key of a stopped node. If its keystore is damaged, rebuild it
from all readable keys, which needs as much free space as the keystore takes.
The identity and the damaged files are kept. Afterwards start the node, and
sync the complete list of keys.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			result, err := node.Repair(command.Context(), args[0], options)
			if err != nil {
				return err
			}
			report := fmt.Sprintf("readable keys: %d\n", result.Keys)
			if result.OriginalPath != "" {
				report += fmt.Sprintf("rebuilt the keystore; the damaged one is in %s\n", result.OriginalPath)
			}
			for _, damage := range result.Damage {
				report += fmt.Sprintf("keys may be missing or back in %s: %s\n", damage.Positions, damage.Cause)
			}
			if len(result.Damage) > 0 && !options.AcceptLoss {
				report += "start the node, and run \"keysweep sync\" with the complete list of keys\n"
			} else if result.OriginalPath != "" || options.AcceptLoss {
				report += "start the node; if \"keysweep stats\" says that it is stale, run \"keysweep resume\"\n"
			}
			_, err = fmt.Fprint(command.OutOrStdout(), report)
			return err
		},
	}
	command.Flags().BoolVar(&options.AcceptLoss, "accept-loss", false, "stop reporting the damage, if there is no complete list to sync")
	return command
}
