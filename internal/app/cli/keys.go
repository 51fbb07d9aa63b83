package cli

import (
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func newKeysCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "keys",
		Short: "List the saved keys",
		Long: `Print every saved key as a raw CIDv1 in base32, one per line. A key is a CID's
multihash, so the text can differ from the CID that was provided.`,
		Example: "  keysweep keys > cids.txt",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		_, err := keyinput.WriteLines(command.OutOrStdout(), client.Keys(command.Context()))
		return err
	})
}
