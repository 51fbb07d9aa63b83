package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/runner"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/scenarios"
)

// runOptions is shared by the commands that run a scenario.
type runOptions struct {
	overrides                            []string
	jsonPath, profilePath, workDirectory string
	nodeExecutable, nodeProfileDirectory string
	saveDirectory, resumeDirectory       string
	quiet, plainSweep                    bool
	bucketURL                            string
	roles                                runner.Roles
	inspect                              func(runner.Deployment)
}

func (o *runOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringArrayVar(&o.overrides, "set", nil, "override a field of the scenario, as `PATH=VALUE`")
	flags.StringVar(&o.jsonPath, "json", "", "also write the report, with its time series, to this `file`")
	flags.StringVar(&o.profilePath, "cpu-profile", "", "write a CPU profile of this process to this `file`")
	flags.StringVar(&o.nodeProfileDirectory, "node-profiles", "", "keep the daemons' CPU profiles in this `directory`, if oracle.profile is set")
	flags.StringVar(&o.workDirectory, "work-dir", os.TempDir(), "create the run's directory for data and logs in this `directory`")
	flags.StringVar(&o.bucketURL, "bucket", "", "`URL` of a MinIO bucket for a cluster, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY (default: one in memory)")
	flags.BoolVar(&o.plainSweep, "plain-sweep", false, "check the floor for a plain sweep even if no node missed it")
	flags.BoolVarP(&o.quiet, "quiet", "q", false, "print no progress")
}

func newRunCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "run SCENARIO",
		Short: "Run a scenario file, or a built-in scenario, on this machine",
		Example: `  keysweep-sim run scenarios/ci/churn.yaml
  keysweep-sim run ci/churn --set network.batch_share=0.5 --json report.json`,
		Args: cobra.ExactArgs(1),
		RunE: options.runScenario,
	}
	options.addFlags(command)
	command.Flags().StringVar(&options.saveDirectory, "save", "", "keep the nodes' data, the peers and the history in this new `directory`")
	command.Flags().StringVar(&options.resumeDirectory, "resume", "", "start from a copy of the run that --save kept in this `directory`")
	command.Flags().StringVar(&options.nodeExecutable, "node-executable", "", "run the daemons from this `file`, another build of keysweep-sim")
	return command
}

func newListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the built-in scenarios",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			for _, name := range scenarios.ListNames() {
				s, err := scenarios.Load(name)
				if err != nil {
					return err
				}
				fmt.Fprintf(table, "%s\t%s\n", name, s.Description)
			}
			return table.Flush()
		},
	}
}

func loadScenario(argument string, overrides []string) (*scenario.Scenario, error) {
	if slices.Contains(scenarios.ListNames(), argument) {
		return scenarios.Load(argument, overrides...)
	}
	return scenario.Load(os.ReadFile, argument, overrides...)
}

func (o *runOptions) runScenario(command *cobra.Command, arguments []string) error {
	s, err := loadScenario(arguments[0], o.overrides)
	if err != nil {
		return err
	}
	if o.nodeExecutable != "" && s.Mode == scenario.ModeVirtual {
		return fmt.Errorf("--node-executable needs real sockets, but mode is %s", s.Mode)
	}
	// A bad output path must fail before a run of an hour, not after it.
	jsonFile, err := os.Create(cmp.Or(o.jsonPath, os.DevNull))
	if err != nil {
		return err
	}
	defer jsonFile.Close()
	if err := os.MkdirAll(cmp.Or(o.nodeProfileDirectory, "."), 0o700); err != nil {
		return err
	}
	if o.profilePath != "" {
		if err := startProfile(o.profilePath); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	directory, err := os.MkdirTemp(o.workDirectory, "keysweep-sim-")
	if err != nil {
		return err
	}
	options := runner.Options{
		Directory: directory, Progress: command.ErrOrStderr(), Roles: o.roles, SaveDirectory: o.saveDirectory, ResumeDirectory: o.resumeDirectory,
		ProfileDirectory: o.nodeProfileDirectory, NodeExecutable: o.nodeExecutable, PlainSweep: o.plainSweep, Inspect: o.inspect,
		Bucket: localcluster.Bucket{URL: o.bucketURL, AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: os.Getenv("AWS_SECRET_ACCESS_KEY")},
	}
	if o.quiet {
		options.Progress = io.Discard
	}
	result, err := runner.Run(command.Context(), s, options)
	if err != nil || result.Passed || command.Context().Err() != nil {
		defer os.RemoveAll(directory)
	} else {
		defer command.PrintErrln("logs and data are kept in", directory)
	}
	if err != nil {
		return err
	}
	return writeReport(result, command.OutOrStdout(), jsonFile)
}

func startProfile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return pprof.StartCPUProfile(file)
}

func writeReport(result *report.Report, textOutput, jsonOutput io.Writer) error {
	if err := errors.Join(result.WriteText(textOutput), result.WriteJSON(jsonOutput)); err != nil || result.Passed {
		return err
	}
	return errFailed
}
