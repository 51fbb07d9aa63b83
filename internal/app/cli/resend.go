package cli

import (
	"context"
	"fmt"
	"sync"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/node"
)

const allFlag = "all"

func newResendCommand() *cobra.Command {
	command := newBatchCommand(&cobra.Command{
		Use:   "resend [CID|FILE|-]...",
		Short: "Send the records of saved keys again",
		Long: `Send the records of saved keys to their peers again, whatever the node's ledger says.
A key that is not saved stays so.

` + inputHelp,
		Example: `  keysweep resend bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  keysweep resend --all`,
	}, &resendSender{})
	command.Flags().Bool(allFlag, false, "send every record again, which takes as long as a first announcement")
	return command
}

// resendAll runs "resend --all".
func resendAll(command *cobra.Command, client *apiclient.Client, args []string) error {
	if len(args) > 0 {
		return newExitError(exitUsage, "--all cannot be combined with arguments")
	}
	if err := client.ResendAll(command.Context()); err != nil {
		return err
	}
	_, err := fmt.Fprintln(command.OutOrStdout(), `resending all keys; "keysweep stats" shows the backlog`)
	return err
}

type resendSender struct {
	mutex sync.Mutex
	total node.ResendResult
}

func (s *resendSender) sendBatch(ctx context.Context, client *apiclient.Client, keys []multihash.Multihash, _ bool) error {
	result, err := client.Resend(ctx, keys)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.total.Resent += result.Resent
	s.total.Absent += result.Absent
	return err
}

func (s *resendSender) String() string {
	return fmt.Sprintf("resending %s (%s not saved)", formatCount(s.total.Resent, "key"), formatNumber(s.total.Absent))
}
