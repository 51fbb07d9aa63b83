package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"runtime/pprof"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/commandbench"
	"github.com/keysweep/keysweep/internal/sim/storebench"
)

func newStoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "store",
		Short: "Build large keystores and measure them",
		Long: `Build large keystores and measure them, on Linux. Each command prints lines of JSON.
DATA_DIR must be new, empty or the result of one of these commands.`,
	}
	command.AddCommand(newStoreBuildCommand(), newStorePutCommand(), newStoreDiskCommand(), newStoreSyncCommand(), newStoreDatasetsCommand(), newStoreServeCommand(), newStoreCommandsCommand())
	return command
}

// newMeasurementCommand returns a command that prints the result of measure.
func newMeasurementCommand[Result comparable](name, summary string, measure func(ctx context.Context, dataDir string) (Result, error)) *cobra.Command {
	var profilePath string
	command := &cobra.Command{
		Use:   name + " DATA_DIR",
		Short: summary,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if profilePath != "" {
				if err := startProfile(profilePath); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			var empty Result
			result, err := measure(command.Context(), arguments[0])
			if result != empty {
				err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result))
			}
			return err
		},
	}
	command.Flags().StringVar(&profilePath, "cpu-profile", "", "`file` for a CPU profile of this process")
	return command
}

// addLoadFlags binds flags to load, whose values are the defaults.
func addLoadFlags(command *cobra.Command, load *storebench.Load) {
	flags := command.Flags()
	flags.Int64Var(&load.Keys, "keys", load.Keys, "keys to provide")
	flags.Int64Var(&load.BatchSize, "keys-per-call", load.BatchSize, "keys in each call")
	flags.IntVar(&load.Callers, "callers", load.Callers, "concurrent callers")
	flags.Float64Var(&load.KeysPerSecond, "rate", load.KeysPerSecond, "keys per second; 0 is as fast as possible")
}

func newStoreBuildCommand() *cobra.Command {
	var keyCount int64
	var settleTime time.Duration
	command := newMeasurementCommand("build", "Save reproducible keys", func(ctx context.Context, dataDir string) (storebench.StoreResult, error) {
		return storebench.Build(ctx, dataDir, keyCount, settleTime)
	})
	command.Flags().Int64Var(&keyCount, "keys", 9_000_000, "keys to save")
	command.Flags().DurationVar(&settleTime, "settle", 45*time.Second, "idle time before the disk use is measured")
	return command
}

func newStorePutCommand() *cobra.Command {
	options := storebench.PutOptions{Load: storebench.Load{Keys: 10_000_000, BatchSize: 4000, Callers: 4}}
	command := newMeasurementCommand("put", "Measure durable ingest without a daemon", func(ctx context.Context, dataDir string) (storebench.StoreResult, error) {
		return storebench.MeasurePut(ctx, dataDir, options)
	})
	addLoadFlags(command, &options.Load)
	command.Flags().Float64Var(&options.RepeatShare, "repeat", 0, `fraction of keys that "build" has saved; the others are new`)
	command.Flags().Lookup("repeat").NoOptDefVal = "1"
	command.Flags().Uint64Var(&options.BuiltKeys, "built-keys", 0, `draw the repeats at random from this many keys of "build"; 0 takes its oldest keys`)
	command.Flags().BoolVar(&options.Removes, "remove", false, "remove the keys")
	command.Flags().BoolVar(&options.IsCold, "cold", false, "keep the tables out of the page cache")
	return command
}

func newStoreDiskCommand() *cobra.Command {
	var options storebench.DiskOptions
	command := newMeasurementCommand("disk", "Measure uncached random reads of the tables", func(ctx context.Context, dataDir string) (storebench.DiskResult, error) {
		return storebench.MeasureDisk(ctx, dataDir, options)
	})
	command.Flags().IntVar(&options.Readers, "readers", 32, "concurrent readers")
	command.Flags().IntVar(&options.ReadBytes, "read-bytes", 4096, "size of each read")
	command.Flags().DurationVar(&options.Duration, "duration", 5*time.Second, "time to read for")
	return command
}

func newStoreSyncCommand() *cobra.Command {
	var keyCount int64
	command := newMeasurementCommand("sync", `Measure a sync to the keys of "build"`, func(ctx context.Context, dataDir string) (storebench.StoreResult, error) {
		return storebench.MeasureSync(ctx, dataDir, keyCount)
	})
	command.Flags().Int64Var(&keyCount, "keys", 9_000_000, "keys to list")
	return command
}

func newStoreDatasetsCommand() *cobra.Command {
	var load storebench.DatasetLoad
	command := newMeasurementCommand("datasets", "Measure datasets in an empty store", func(ctx context.Context, dataDir string) (storebench.StoreResult, error) {
		return storebench.MeasureDatasets(ctx, dataDir, load)
	})
	flags := command.Flags()
	flags.Int64Var(&load.Datasets, "datasets", 1_000_000, "datasets to write")
	flags.Int64Var(&load.KeysPerDataset, "keys-per-dataset", 100, "keys that only one dataset has")
	flags.Int64Var(&load.SharedKeys, "shared-keys", 0, "further keys that every dataset has")
	flags.Int64Var(&load.Removals, "removals", 0, "datasets to remove afterwards")
	flags.IntVar(&load.Callers, "callers", 32, "concurrent callers")
	flags.DurationVar(&load.SettleTime, "settle", 45*time.Second, "idle time before the disk use is measured")
	return command
}

func newStoreServeCommand() *cobra.Command {
	options := storebench.DaemonOptions{Load: storebench.Load{Keys: 48_000_000, BatchSize: 100, Callers: 32, KeysPerSecond: 40_000}}
	command := newMeasurementCommand("serve", "Measure a daemon that ingests and sweeps", func(ctx context.Context, dataDir string) (storebench.DaemonResult, error) {
		result, err := storebench.MeasureDaemon(ctx, dataDir, options)
		if result.Verdict.NotFindable > 0 || result.SweepVerdict.NotFindable > 0 {
			err = cmp.Or(err, errFailed)
		}
		return result, err
	})
	addLoadFlags(command, &options.Load)
	command.Flags().Int64Var(&options.SyncKeys, "sync-keys", 0, `sync to this many keys of "build" during the load`)
	command.Flags().BoolVar(&options.EndsWithSync, "until-synced", false, "stop the load when the sync ends")
	command.Flags().IntVar(&options.Peers, "peers", 5000, "lightweight lookup peers")
	command.Flags().Float64Var(&options.RewindShare, "rewind-share", 1.0/128, "fraction of the keyspace behind the sweep cursor that is due at the start, besides the current slot")
	command.Flags().StringVar(&options.TimelinePath, "timeline", "", "CSV `file` for the latency, CPU time and steal time of each second")
	command.Flags().StringArrayVar(&options.DaemonFlags, "daemon-flag", nil, "further `flag` of the daemon, such as --bucket=URL (repeatable)")
	command.Flags().IntVar(&options.Cores, "cores", 2, "cores that the daemon is pinned to; 0 pins nothing")
	return command
}

func newStoreCommandsCommand() *cobra.Command {
	var options commandbench.Options
	command := &cobra.Command{
		Use:   "commands DATA_DIR WORKLOAD",
		Short: "Measure the bulk commands of any build, and check the keys that they leave",
		Long:  "WORKLOAD is one of " + strings.Join(commandbench.ListWorkloads(), ", ") + `.` + "\n" + `"load" needs a new DATA_DIR, and each of the others a copy of its result.`,
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := storebench.ClaimDirectory(arguments[0]); err != nil {
				return err
			}
			options.Workload = arguments[1]
			encoder := json.NewEncoder(command.OutOrStdout())
			return commandbench.Run(command.Context(), arguments[0], options, func(step commandbench.Step) { _ = encoder.Encode(step) })
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Executable, "executable", "keysweep", "`file` of the build to measure")
	flags.StringArrayVar(&options.DaemonFlags, "daemon-flag", nil, "further `flag` of the daemon, such as --bucket=URL (repeatable)")
	flags.StringVar(&options.Cores, "cores", "0,1", "`list` of the cores of the daemon")
	flags.StringVar(&options.CommandCores, "command-cores", "", "`list` of the cores of the commands (default those of the daemon)")
	flags.Int64Var(&options.SavedKeys, "saved-keys", 100_000_000, `keys that "load" saves`)
	flags.Int64Var(&options.Keys, "keys", 1_000_000, "size of the other workloads; each input is a fixed multiple of it")
	flags.BoolVar(&options.HasMixedLengths, "mixed-lengths", false, "use multihashes of 22 to 66 bytes")
	return command
}
