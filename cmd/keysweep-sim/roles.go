package main

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/role"
	"github.com/keysweep/keysweep/internal/sim/swarm/sockets"
)

func newOracleCommand() *cobra.Command {
	var options runOptions
	command := &cobra.Command{
		Use:   "oracle SCENARIO",
		Short: "Role: run a scenario on the swarm, node and load roles of other machines, and judge it",
		Args:  cobra.ExactArgs(1),
		RunE:  options.runScenario,
	}
	options.addFlags(command)
	flags := command.Flags()
	flags.StringSliceVar(&options.roles.Swarms, "swarms", nil, "the swarm roles, as `HOST:PORT,...`")
	flags.StringSliceVar(&options.roles.Nodes, "nodes", nil, "the node roles in the order of the nodes' or the members' indexes, as `HOST:PORT,...`")
	flags.StringSliceVar(&options.roles.Loads, "loads", nil, "the load roles, as `HOST:PORT,...`")
	flags.DurationVar(&options.roles.ClockTolerance, "clock-tolerance", 200*time.Millisecond, "the most that clock offset plus latency between two machines can be")
	requireFlags(command, "swarms", "nodes", "loads")
	return command
}

func newSwarmCommand() *cobra.Command {
	var directory string
	command := newRoleCommand("swarm", "Role: host a share of the peers", func(ctx context.Context, listener net.Listener, host netip.Addr) error {
		return role.ServeSwarm(ctx, listener, sockets.Options{ListenIP: host, AdvertisedIP: host, Directory: directory})
	})
	// Tuning can take seconds, so it precedes the message that the role is ready.
	command.PreRun = func(*cobra.Command, []string) { sockets.TuneProcess() }
	command.Flags().StringVar(&directory, "data-dir", "", "keep the records of batch peers in this `directory` instead of in memory")
	return command
}

func newNodeCommand() *cobra.Command {
	var directory string
	command := newRoleCommand("node", "Role: run one keysweep daemon", func(ctx context.Context, listener net.Listener, host netip.Addr) error {
		return role.ServeNode(ctx, listener, &node.Process{Directory: directory, Host: host.String()})
	})
	command.Flags().StringVar(&directory, "data-dir", "", "keep the daemon's data and log in this `directory`; new for each run, the same after a power loss")
	requireFlags(command, "data-dir")
	return command
}

func newLoadCommand() *cobra.Command {
	return newRoleCommand("load", "Role: send provides and removes to nodes, and record them", func(ctx context.Context, listener net.Listener, _ netip.Addr) error {
		return role.ServeLoad(ctx, listener)
	})
}

func newRoleCommand(name, summary string, serve func(context.Context, net.Listener, netip.Addr) error) *cobra.Command {
	var listenAddress string
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			address, err := net.ResolveTCPAddr("tcp4", listenAddress)
			if err != nil {
				return fmt.Errorf("--listen: %w", err)
			}
			host := address.AddrPort().Addr().Unmap()
			if !host.IsValid() || host.IsUnspecified() {
				return fmt.Errorf("--listen is %s, must name the address at which the other roles reach this machine", listenAddress)
			}
			listener, err := net.ListenTCP("tcp4", address)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "%s role ready at %s\n", name, listener.Addr())
			return serve(command.Context(), listener, host)
		},
	}
	command.Flags().StringVar(&listenAddress, "listen", "", "take the oracle's requests, without authentication, at `HOST:PORT`; all other sockets use the same host")
	requireFlags(command, "listen")
	return command
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
