package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/sim/failover"
)

func newFailoverCommand() *cobra.Command {
	options := failover.Options{Seed: rand.Uint64()}
	var duration time.Duration
	var historyPath string
	command := &cobra.Command{
		Use:   "failover API_ADDRESS...",
		Short: "Load the nodes of a bucket or a cluster, and check that no acknowledged call is lost",
		Long: `Provide, remove and read new keys on whichever node is the owner, while you make nodes or
the bucket fail. After --duration or one SIGINT, read every batch back and print one line of
JSON. The keys stay saved, so use a test node. KEYSWEEP_API_TOKEN is the nodes' token.`,
		Example: "  keysweep-sim failover a:5301 b:5301 --duration 10m --history calls.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, addresses []string) (err error) {
			if options.Client, err = apiclient.NewFailover(addresses, os.Getenv("KEYSWEEP_API_TOKEN")); err != nil {
				return err
			}
			stats, err := options.Client.Stats(command.Context())
			if err != nil {
				return err
			}
			options.ProbesAllKeys = stats.Cluster != nil
			if historyPath != "" {
				file, createErr := os.Create(historyPath)
				if createErr != nil {
					return createErr
				}
				history := bufio.NewWriter(file)
				defer func() { err = errors.Join(err, history.Flush(), file.Close()) }()
				options.History = history
			}
			loadCtx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			result, err := failover.Run(context.WithoutCancel(command.Context()), options, loadCtx.Done())
			if err = errors.Join(err, json.NewEncoder(command.OutOrStdout()).Encode(result)); err == nil && len(result.Violations) > 0 {
				return errFailed
			}
			return err
		},
	}
	flags := command.Flags()
	flags.DurationVar(&duration, "duration", time.Minute, "duration of the load")
	flags.Float64Var(&options.KeysPerSecond, "rate", 40_000, "provided keys per second; 0 is as fast as possible")
	flags.IntVar(&options.KeysPerCall, "keys-per-call", 100, "keys in each call")
	flags.IntVar(&options.Callers, "callers", 96, "concurrent callers")
	flags.StringVar(&historyPath, "history", "", "`file` that receives each call as a line of JSON")
	return command
}
