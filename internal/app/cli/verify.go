package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

const verifyConcurrency = 16

type verifyOptions struct {
	clientOptions
	swarmKey      pnet.PSK
	sampleSize    int
	fetch, asJSON bool
	skipsDenied   bool
	skipsCORS     bool
	// fetchTimeout is 0 unless fetch is set.
	fetchTimeout time.Duration
}

func newVerifyCommand() *cobra.Command {
	var options verifyOptions
	command := &cobra.Command{
		Use:   "verify [CID|FILE|-]...",
		Short: "Check with fresh lookups that clients can find and fetch keys",
		Long: `Look keys up in the network, ignoring the ledger, and print the share that is
findable with its 95% confidence interval. A key is findable if 15 of its 20
closest peers return the node's record. Enough of them must also return the
gateway's address. --fetch retrieves each block from the node's own addresses.
Without arguments the command checks a random sample of the saved keys. For one
CID it prints each step, and --api may list several nodes. Exits with 3 if a key
fails a check.

` + inputHelp,
		Example: `  keysweep verify --sample 1000
  keysweep verify --fetch --api archive-a:5301,archive-b:5301 bafybeigdyrzt5sfp7udm7hu76uh7y26nf3efuylqabf3oclgtqy55fbzdi
  head -100 cids.txt | keysweep verify -`,
		RunE: options.runCommand,
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.IntVar(&options.sampleSize, "sample", 100, "`count` of saved keys to check when there are no arguments")
	flags.BoolVar(&options.fetch, "fetch", false, "also retrieve each block over HTTP and Bitswap, and check its hash")
	flags.DurationVar(&options.fetchTimeout, "fetch-timeout", 30*time.Second, "timeout of one retrieval")
	flags.BoolVar(&options.skipsCORS, "skip-cors", false, "with --fetch, accept a gateway that lacks the CORS header which browsers need")
	flags.BoolVar(&options.skipsDenied, "skip-denied", false, "leave out the input's keys that the node has denied")
	addSwarmKeyFlag(flags)
	flags.BoolVar(&options.asJSON, "json", false, "print the result as JSON")
	return command
}

func (o *verifyOptions) runCommand(command *cobra.Command, args []string) error {
	key, isSingleKey := parseSingleKey(args)
	switch {
	case len(args) > 0 && command.Flags().Changed("sample"):
		return newExitError(exitUsage, "--sample cannot be combined with arguments")
	case o.skipsDenied && isSingleKey:
		return newExitError(exitUsage, "--skip-denied cannot be combined with a single CID")
	case o.sampleSize < 1 || o.sampleSize > httpapi.MaxSampleKeys:
		return newExitError(exitUsage, "--sample is %d, must be between 1 and %d", o.sampleSize, httpapi.MaxSampleKeys)
	case o.fetchTimeout <= 0:
		return newExitError(exitUsage, "--fetch-timeout is %v, must be positive", o.fetchTimeout)
	case len(o.addresses) == 0 || len(o.addresses) > 1 && !isSingleKey:
		return newSettingError(command.Flags(), apiFlag, fmt.Errorf("has %d addresses, expected 1 unless the only argument is a CID", len(o.addresses)))
	case !o.fetch:
		o.fetchTimeout = 0
	}
	var nodes []*nodeDiagnosis
	for _, address := range o.addresses {
		client, err := o.newClient(address)
		if err != nil {
			return newSettingError(command.Flags(), apiFlag, err)
		}
		nodes = append(nodes, &nodeDiagnosis{Node: apiclient.RedactAddress(address), client: client})
	}
	var report *verifyReport
	var err error
	if o.swarmKey, err = readSwarmKey(command.Flags()); err != nil {
		return err
	}
	if isSingleKey {
		report, err = diagnoseKey(command.Context(), nodes, key, fetchSettings{o.fetchTimeout, o.swarmKey, o.skipsCORS}, func(error) {})
	} else if report, err = o.verifyInput(command, nodes[0].client, args); err != nil {
		return addClientHint(err)
	}
	if report == nil {
		return err
	}
	verdict := report.getVerdict()
	if verdict == nil && isSingleKey && !slices.ContainsFunc(nodes, (*nodeDiagnosis).isSaved) {
		verdict = newExitError(exitCheckFailed, "the key is not saved, so its records will expire")
	}
	return cmp.Or(printReport(command.OutOrStdout(), report, o.asJSON), err, verdict)
}

// parseSingleKey returns the only argument as a CID. It keeps the codec, which some gateways require.
func parseSingleKey(args []string) (_ cid.Cid, isSingleKey bool) {
	if len(args) != 1 {
		return cid.Undef, false
	}
	text := strings.TrimSpace(args[0])
	key, err := parseKeyArgument(text)
	return keyinput.RestoreCID(text, key), err == nil
}

func (o *verifyOptions) verifyInput(command *cobra.Command, client *apiclient.Client, args []string) (*verifyReport, error) {
	keys, keyCount, err := selectKeys(command, client, args, o.sampleSize)
	if err != nil {
		return nil, err
	}
	deniedCount := 0
	if o.skipsDenied {
		keys = skipDeniedKeys(command.Context(), client, keys, &deniedCount)
	}
	checker, err := newNodeChecker(command.Context(), client, fetchSettings{o.fetchTimeout, o.swarmKey, o.skipsCORS})
	if err != nil {
		return nil, err
	}
	defer checker.closeSources()
	for _, warning := range checker.warnings {
		command.PrintErrln("warning:", warning)
	}
	progress := newProgress(command, keyCount, unitKeys)
	defer progress.clearLine()
	report, err := verifyKeys(command.Context(), checker, keys, progress)
	if deniedCount > 0 {
		progress.printLine("note: skipped " + formatCount(deniedCount, "denied key"))
	}
	if err == nil && report.Keys == 0 && deniedCount > 0 {
		return nil, nil
	} else if err == nil && report.Keys == 0 {
		err = newExitError(exitFailure, "no keys to verify")
	}
	return report, err
}

// skipDeniedKeys drops and counts the keys that the node has denied.
func skipDeniedKeys(ctx context.Context, client *apiclient.Client, keys keyinput.Stream, skippedCount *int) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		isDenied := map[string]bool{}
		for denied, err := range client.Denials(ctx) {
			if err != nil {
				yield(nil, err)
				return
			}
			isDenied[denied.CID] = true
		}
		for key, err := range keys {
			if err == nil && isDenied[keyinput.FormatKey(key)] {
				*skippedCount++
			} else if !yield(key, err) {
				return
			}
		}
	}
}

// selectKeys returns the keys to verify and their count, which is -1 if it is unknown.
func selectKeys(command *cobra.Command, client *apiclient.Client, args []string, sampleSize int) (keyinput.Stream, int64, error) {
	if len(args) == 0 {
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
	return skipIdentityKeys(command, input.readKeys(nil)), -1, nil
}

func verifyKeys(ctx context.Context, checker *nodeChecker, keys keyinput.Stream, progress *progress) (*verifyReport, error) {
	report := &verifyReport{Failures: []verifyFailure{}}
	var mutex sync.Mutex
	verifyKey := func(ctx context.Context, key multihash.Multihash) error {
		check, err := checker.checkKey(ctx, cid.NewCidV1(cid.Raw, key), progress.reportRetry)
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		report.addResult(key, check)
		progress.addCompleted(1)
		return nil
	}
	return report, visitBatches(ctx, keys, func(batch []multihash.Multihash) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(verifyConcurrency)
		for _, key := range batch {
			group.Go(func() error { return verifyKey(ctx, key) })
		}
		return group.Wait()
	})
}
