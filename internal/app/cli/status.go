package cli

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// keyReport is the status of one key under the CID that the user gave.
type keyReport struct {
	CID string `json:"cid"`
	node.KeyStatus
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status CID...",
		Short: "Show whether keys are saved, their holders and their next slot",
		Long: `Show what the node's ledger says about each key, without network traffic. To ask
the peers themselves, use "keysweep verify". Exits with 3 if a key is not saved.`,
		Example: "  keysweep status bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi",
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON := command.Flags().Bool("json", false, "print one JSON object per key")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		unsavedCount := 0
		for _, argument := range args {
			report := keyReport{CID: strings.TrimSpace(argument)}
			key, err := keyinput.ParseReference(report.CID)
			if err != nil {
				return exitError{err, exitUsage}
			}
			if report.KeyStatus, err = client.KeyStatus(command.Context(), key); err != nil {
				return err
			}
			if err := printReport(command.OutOrStdout(), report, *asJSON); err != nil {
				return err
			}
			if !report.Saved {
				unsavedCount++
			}
		}
		if unsavedCount > 0 {
			return newExitError(exitCheckFailed, "%s not saved", formatCount(unsavedCount, "key"))
		}
		return nil
	})
}

// printReport prints report as text or as one line of JSON.
func printReport(output io.Writer, report fmt.Stringer, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(output).Encode(report)
	}
	_, err := fmt.Fprintln(output, report)
	return err
}

func (r keyReport) String() string {
	lines := []string{r.formatState()}
	for _, name := range r.Datasets {
		lines = append(lines, "  dataset    "+name)
	}
	if r.HasMoreDatasets {
		lines = append(lines, "  and further datasets")
	}
	return strings.Join(lines, "\n")
}

func (r keyReport) formatState() string {
	if !r.Denial.DeniedAt.IsZero() {
		return formatDenial(r.CID, r.Denial)
	}
	if !r.Saved {
		return r.CID + ": not saved"
	}
	state := "not findable yet"
	if r.Findable {
		state = "findable"
	}
	lines := []string{
		fmt.Sprintf("%s: saved, %s, %s", r.CID, state, formatCount(len(r.Holders), "holder")),
		"  region     " + cmp.Or(r.Region, "the whole keyspace"),
		"  next slot  " + formatTime(r.NextSlot),
	}
	if !r.Findable {
		expected := "unknown; \"keysweep stats\" shows the node's state"
		if !r.AnnounceAt.IsZero() {
			expected = formatTime(r.AnnounceAt)
		}
		lines = append(lines, "  expected   "+expected)
	}
	for _, holder := range r.Holders {
		lines = append(lines, fmt.Sprintf("  holder     %s  sent after %s", holder.PeerID, formatTime(holder.SentAfter)))
	}
	return strings.Join(lines, "\n")
}
