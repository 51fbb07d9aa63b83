package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/runner"
)

const demoInstructions = `
The network and the node are still running. Its status page is http://%[1]s/
In another terminal (in a checkout, "go run ./cmd/keysweep" stands for "keysweep"):

  keysweep provide --api %[1]s %[2]s
  keysweep status --api %[1]s %[2]s
  keysweep verify --api %[1]s %[2]s
  keysweep stats --api %[1]s
  curl http://%[1]s/v1/keys/%[2]s

To add a node of your own:

  keysweep serve --data-dir "$(mktemp -d)" --api 127.0.0.1:0 --listen /ip4/127.0.0.1/tcp/0 --interval %[3]v --record-ttl %[4]v --bootstrap %[5]s

Press Ctrl-C to stop.
`

const maxDemoMembers = 8

// exampleCID is the raw block "hello world".
const exampleCID = "bafkreifzjut3te2nhyekklss27nh3k72ysco7y32koao5eei66wof36n5e"

func newDemoCommand() *cobra.Command {
	var options runOptions
	var keepRunning bool
	var memberCount int
	command := &cobra.Command{
		Use:   "demo",
		Short: "Announce keys from a real daemon to a small network, and check that they are findable",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			name := "demo"
			if memberCount == 1 || memberCount < 0 || memberCount > maxDemoMembers {
				return fmt.Errorf("--members is %d, must be 2 to %d", memberCount, maxDemoMembers)
			} else if memberCount > 0 {
				name, options.overrides = "demo-cluster", append([]string{fmt.Sprint("cluster.members=", memberCount)}, options.overrides...)
			}
			if keepRunning {
				options.inspect = func(deployment runner.Deployment) { waitForInterrupt(command, deployment) }
			}
			return options.runScenario(command, []string{name})
		},
	}
	options.addFlags(command)
	command.Flags().BoolVar(&keepRunning, "keep-running", false, "leave everything running and print commands to try")
	command.Flags().IntVar(&memberCount, "members", 0, "run a bucket and a cluster of this many members, and kill one of them")
	return command
}

func waitForInterrupt(command *cobra.Command, deployment runner.Deployment) {
	output, config := command.OutOrStdout(), deployment.NodeConfig
	if deployment.Report.WriteText(output) != nil {
		return
	}
	fmt.Fprintf(output, demoInstructions, deployment.Nodes[0].GetAPIAddress(), exampleCID, config.Interval, config.RecordTTL, deployment.Bootstrap[0])
	<-command.Context().Done()
	command.SetOut(io.Discard) // the report has been printed
}
