package main

import (
	"encoding/json"
	"errors"
	"os"
	"runtime/pprof"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/bench"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
)

// quietPeriod exceeds the announcers' dial and RPC timeouts, so that a delivery that waits for one is not cut short.
const quietPeriod = 12 * time.Second

func newBenchCommand() *cobra.Command {
	options := bench.Options{QuietPeriod: quietPeriod}
	var reference bool
	var profilePath string
	command := &cobra.Command{
		Use:   "bench",
		Short: "Compare keysweep with go-libp2p-kad-dht's announcers",
		Long: `Provide new keys over HTTP to each announcer in turn, and measure until the peers
have received its last record. The exit code is 1 if a key of keysweep is not findable.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if reference {
				applyReferenceConditions(&options.Population)
			}
			if profilePath != "" {
				if err := startProfile(profilePath); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			sockets.TuneProcess()
			results, err := bench.Compare(command.Context(), options)
			if err != nil {
				return err
			}
			if err := errors.Join(bench.WriteResults(command.OutOrStdout(), results), writeJSONReport(command, results)); err != nil {
				return err
			}
			if slices.ContainsFunc(results, func(r bench.Result) bool { return r.Announcer == bench.Keysweep && r.Verdict.NotFindable > 0 }) {
				return errFailed
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&options.Announcers, "announcers", []string{bench.Keysweep, bench.Sweeping, bench.PerKey}, "the announcers, in order; a name may repeat")
	flags.IntVar(&options.Keys, "keys", 1_000_000, "keys per announcer")
	flags.IntVar(&options.PerKeyLimit, "per-key-limit", 10_000, "the most keys for the per-key announcer")
	flags.IntVar(&options.Population.Peers, "peers", 500, "lookup peers")
	flags.StringVar((*string)(&options.Population.Kind), "kind", string(swarm.KindStock), "the peers' implementation: stock or lightweight")
	flags.BoolVar(&reference, "reference", false, "add a 100 ms median RTT, 10% undialable entries, 5% slow peers and 5% hourly churn")
	flags.BoolVar(&options.Preload, "preload", false, "save keysweep's keys first, and measure only their delivery")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile of the peers to this `file`")
	flags.IntVar(&options.Workers, "workers", 16, "the sweeping announcer's worker count")
	command.PersistentFlags().IntVar(&options.Cores, "cores", 2, "cores that the announcer is pinned to; 0 pins nothing")
	command.PersistentFlags().String("json", "", "also write the results to this `file`")
	command.AddCommand(newInterfacesCommand(&options.Cores))
	return command
}

func applyReferenceConditions(population *swarm.Population) {
	population.RTT = swarm.RTT{Median: 100 * time.Millisecond, Sigma: 0.5}
	population.UndialableShare, population.Churn = 0.1, 0.05
	population.Classes = []swarm.Class{{Share: 0.05, Slowdown: 10}}
}

func newInterfacesCommand(cores *int) *cobra.Command {
	var options bench.InterfaceOptions
	command := &cobra.Command{
		Use:   "interfaces",
		Short: "Time provides through the library, HTTP and the CLI",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			options.Cores = *cores
			timings, err := bench.TimeInterfaces(command.Context(), options)
			if err != nil {
				return err
			}
			return errors.Join(bench.WriteTimings(command.OutOrStdout(), timings), writeJSONReport(command, timings))
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.SavedKeys, "saved-keys", 0, "keys in the store before the first timing")
	flags.IntSliceVar(&options.BatchSizes, "keys-per-call", []int{1, 100, 100_000}, "the batch sizes to time")
	flags.IntSliceVar(&options.CallerCounts, "callers", []int{1, 16}, "the numbers of concurrent callers to time")
	flags.DurationVar(&options.Duration, "duration", 2*time.Second, "the length of each timing")
	return command
}

func writeJSONReport(command *cobra.Command, report any) error {
	path := command.Flag("json").Value.String()
	if path == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(encoded, '\n'), 0o644)
}
