package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"sync"

	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/apiclient"
	"github.com/keysweep/keysweep/internal/httpapi"
	"github.com/keysweep/keysweep/internal/keyinput"
)

const (
	verifyConcurrency = 16
	// maxReportedFailures and maxPrintedFailures bound the keys that a verifyReport lists as JSON and as text.
	maxReportedFailures = 100_000
	maxPrintedFailures  = 10
)

// verifyReport summarizes the verification of a set of keys.
type verifyReport struct {
	Keys     int     `json:"keys"`
	Findable int     `json:"findable"`
	Coverage float64 `json:"coverage"`
	// ConfidenceInterval is the 95% interval of Coverage.
	ConfidenceInterval [2]float64      `json:"confidence_interval"`
	MinHolders         int             `json:"min_holders"`
	MeanHolders        float64         `json:"mean_holders"`
	Failures           []verifyFailure `json:"failures"`
}

type verifyFailure struct {
	CID string `json:"cid"`
	keysweep.Verification
}

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [CID|FILE|-]...",
		Short: "Check with fresh lookups that keys are findable",
		Long: `Look keys up in the network, ignoring the ledger, and print the share that is
findable with its 95% confidence interval. A key is findable if 15 of its 20
closest peers return the node's record. Without arguments the command checks a
random sample of the saved keys. Exits with 3 if a key is not findable.

` + inputHelp,
		Example: `  keysweep verify --sample 1000
  keysweep verify bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  head -100 cids.txt | keysweep verify -`,
	}
	sampleSize := command.Flags().Int("sample", 100, "`count` of saved keys to check when there are no arguments")
	asJSON := command.Flags().Bool("json", false, "print the result as JSON")
	return newClientCommand(command, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		keys, keyCount, err := selectKeys(command, client, args, *sampleSize)
		if err != nil {
			return err
		}
		progress := newProgress(command, keyCount, unitKeys)
		report, err := verifyKeys(command.Context(), client, keys, progress)
		progress.clearLine()
		if err != nil {
			return err
		}
		if report.Keys == 0 {
			return newExitError(exitFailure, "no keys to verify")
		}
		if err := printReport(command.OutOrStdout(), report, *asJSON); err != nil || report.Findable == report.Keys {
			return err
		}
		return newExitError(exitCheckFailed, "%s not findable", formatCount(report.Keys-report.Findable, "key"))
	})
}

// selectKeys returns the keys to verify and their count, which is -1 if it is unknown.
func selectKeys(command *cobra.Command, client *apiclient.Client, args []string, sampleSize int) (keyinput.Stream, int64, error) {
	switch {
	case len(args) > 0 && command.Flags().Changed("sample"):
		return nil, 0, newExitError(exitUsage, "--sample cannot be combined with arguments")
	case sampleSize < 1 || sampleSize > httpapi.MaxSampleKeys:
		return nil, 0, newExitError(exitUsage, "--sample is %d, must be between 1 and %d", sampleSize, httpapi.MaxSampleKeys)
	case len(args) == 0:
		// Reading it unasked would block under ssh or a supervisor, which pass an open pipe.
		if isPipeOrFile(command.InOrStdin()) && !command.Flags().Changed("sample") {
			command.PrintErrln(`warning: standard input is ignored; to verify its keys, pass "-"`)
		}
		sample, err := client.SampleKeys(command.Context(), sampleSize)
		if len(sample) > 0 {
			command.PrintErrf("verifying a random sample of %s\n", formatCount(len(sample), "saved key"))
		}
		return keyinput.NewStream(sample...), int64(len(sample)), err
	}
	input, err := newInput(command, args)
	if err != nil {
		return nil, 0, err
	}
	return input.readKeys(io.Discard), -1, nil
}

func verifyKeys(ctx context.Context, client *apiclient.Client, keys keyinput.Stream, progress *progress) (*verifyReport, error) {
	report := &verifyReport{Failures: []verifyFailure{}}
	var mutex sync.Mutex
	verifyKey := func(ctx context.Context, key multihash.Multihash) error {
		verification, err := client.Verify(ctx, key)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		report.addResult(key, verification)
		progress.addCompleted(1)
		return nil
	}
	return report, visitBatches(ctx, keys, func(batch []multihash.Multihash) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(verifyConcurrency)
		for _, key := range batch {
			group.Go(func() error {
				return retryOverloaded(ctx, defaultRetryTimeout, progress.reportRetry, func() error { return verifyKey(ctx, key) })
			})
		}
		return group.Wait()
	})
}

func (r *verifyReport) addResult(key multihash.Multihash, verification keysweep.Verification) {
	r.Keys++
	if verification.Findable {
		r.Findable++
	} else if len(r.Failures) < maxReportedFailures {
		r.Failures = append(r.Failures, verifyFailure{keyinput.FormatKey(key), verification})
	}
	if r.Keys == 1 || verification.Holders < r.MinHolders {
		r.MinHolders = verification.Holders
	}
	r.MeanHolders += (float64(verification.Holders) - r.MeanHolders) / float64(r.Keys)
	r.Coverage = float64(r.Findable) / float64(r.Keys)
	r.ConfidenceInterval = [2]float64{computeWilsonBound(r.Findable, r.Keys), 1 - computeWilsonBound(r.Keys-r.Findable, r.Keys)}
}

// computeWilsonBound returns the lower bound of the 95% Wilson score interval of
// a proportion. Unlike the normal approximation, it is informative when every trial succeeds.
func computeWilsonBound(successCount, trialCount int) float64 {
	const z = 1.959964
	if successCount == 0 {
		return 0
	}
	successes, trials := float64(successCount), float64(trialCount)
	return (successes + z*z/2 - z*math.Sqrt(successes*(trials-successes)/trials+z*z/4)) / (trials + z*z)
}

func (r *verifyReport) String() string {
	lines := []string{
		fmt.Sprintf("%s of %s findable: coverage %s (95%% confidence interval %s to %s)",
			formatNumber(r.Findable), formatCount(r.Keys, "key"), formatPercent(r.Coverage),
			formatPercent(r.ConfidenceInterval[0]), formatPercent(r.ConfidenceInterval[1])),
		fmt.Sprintf("holders per key: minimum %d, mean %.1f", r.MinHolders, r.MeanHolders),
	}
	for _, failure := range r.Failures[:min(len(r.Failures), maxPrintedFailures)] {
		lines = append(lines, fmt.Sprintf("not findable: %s (%d of %d closest peers)", failure.CID, failure.Holders, failure.ClosestPeers))
	}
	if omittedCount := r.Keys - r.Findable - maxPrintedFailures; omittedCount > 0 {
		lines = append(lines, fmt.Sprintf("not findable: %s more (see --json)", formatNumber(omittedCount)))
	}
	return strings.Join(lines, "\n")
}
