package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
)

const clusterPollPeriod = 500 * time.Millisecond

func newClusterCommand(fs vfs.FS) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Show and change a cluster", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return command.Help()
	}}
	command.AddCommand(newClusterStatusCommand(), newDrainCommand(), newSplitCommand(), newForceAnnounceCommand(), newSetAddrsCommand(fs), newIdentityCommand(fs))
	return command
}

func newClusterStatusCommand() *cobra.Command {
	var asJSON bool
	var timeout time.Duration
	command := newClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the members and the shards of a cluster",
		Long: `Show each member's load, and each shard's owner, followers and their lag. The first
line says whether every shard has an owner and a follower.

With --wait, the command first waits until the member answers, and no shard has to move
or lacks its follower. It exits with 3 if that takes longer.`,
		Example: `  keysweep cluster status --api a:5301
  keysweep cluster status --api b:5301 --wait 1h`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		ctx, expiresAt := command.Context(), time.Now().Add(timeout)
		status, err := fetchClusterStatus(ctx, client)
		for (err == nil && !status.Settled || errors.Is(err, apiclient.ErrNoResponse)) && time.Now().Before(expiresAt) {
			if deadline.Wait(ctx, time.Now().Add(clusterPollPeriod)) != nil {
				return context.Cause(ctx)
			}
			status, err = fetchClusterStatus(ctx, client)
		}
		if err == nil {
			err = printReport(command.OutOrStdout(), clusterReport{status}, asJSON)
		}
		if err == nil && timeout > 0 && !status.Settled {
			err = newExitError(exitCheckFailed, "the cluster has not settled within %v", timeout)
		}
		return err
	})
	command.Flags().DurationVar(&timeout, "wait", 0, "wait for up to this `duration` until the cluster has settled")
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	return command
}

func fetchClusterStatus(ctx context.Context, client *apiclient.Client) (member.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	status, err := client.GetClusterStatus(ctx)
	if response, hasStatus := errors.AsType[*apiclient.StatusError](err); hasStatus && response.Code == http.StatusNotFound {
		err = newExitError(exitUsage, "the node is not a member of a cluster")
	}
	return status, err
}

func newDrainCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "drain MEMBER",
		Short: "Move all shards off a member",
		Long: `Move the shards that a member owns or follows to the others, and wait until it holds
none. MEMBER is its address in "keysweep cluster status". It takes shards again after
a restart. An interrupted command does not end the drain.`,
		Example: "  keysweep cluster drain c:6301 --api a:5301",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, client *apiclient.Client, args []string) error {
		ctx, address := command.Context(), args[0]
		if _, err := fetchClusterStatus(ctx, client); err != nil {
			return err
		} else if err := client.DrainMember(ctx, address); err != nil {
			return err
		}
		hasStarted := false
		err := waitForCluster(ctx, client, func(status member.ClusterStatus) (isDone bool, _ error) {
			index := slices.IndexFunc(status.Members, func(other member.Status) bool { return other.Address == address })
			if index < 0 || hasStarted && status.Members[index].Phase != membership.Draining {
				return false, fmt.Errorf("member %s has stopped or restarted during the drain", address)
			}
			drained := status.Members[index]
			hasStarted = drained.Phase == membership.Draining
			return hasStarted && drained.Error == "" && drained.OwnedShards+drained.FollowedShards == 0, nil
		})
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "member %s holds no shard, and can be stopped\n", address)
		}
		return err
	})
}

// waitForCluster passes the cluster's status to check until that is done or fails.
func waitForCluster(ctx context.Context, client *apiclient.Client, check func(member.ClusterStatus) (isDone bool, _ error)) error {
	for {
		status, err := fetchClusterStatus(ctx, client)
		if err != nil {
			return err
		} else if isDone, err := check(status); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(clusterPollPeriod):
		}
	}
}

func newSplitCommand() *cobra.Command {
	var shardCount int
	command := newClientCommand(&cobra.Command{
		Use:   "split --shards COUNT",
		Short: "Divide a provider's shards into more",
		Long: `Split the shards of a provider until it has COUNT, a power of two, and wait until each
has an owner. Calls go on meanwhile, and no record is sent again. The owner of a shard
needs its disk space a second time. Shards cannot be merged again.

An interrupted command does not end the split, and neither does the loss of a member.`,
		Example: "  keysweep cluster split --provider main --shards 64 --api a:5301,b:5301",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		if _, err := registry.NewLayout(shardCount); err != nil {
			return newExitError(exitUsage, "--%s", err)
		} else if _, err := fetchClusterStatus(command.Context(), client); err != nil {
			return err
		}
		provider, err := client.SplitShards(command.Context(), shardCount)
		if err != nil {
			return err
		}
		var progress string
		err = waitForCluster(command.Context(), client, func(status member.ClusterStatus) (isDone bool, _ error) {
			shards := slices.DeleteFunc(status.Shards, func(shard member.ShardStatus) bool { return shard.ID.GetProvider() != provider })
			next := fmt.Sprintf("provider %s has %s", provider, formatCount(len(shards), "shard"))
			isDone = true
			for _, shard := range shards {
				if isDone = isDone && shard.Owner != "" && 1<<shard.ID.GetPrefix().Length >= shardCount; shard.SplitError != "" {
					next += fmt.Sprintf("; the split of %s has failed and will be repeated: %s", shard.ID, shard.SplitError)
				}
			}
			if !isDone && next != progress {
				fmt.Fprintln(command.ErrOrStderr(), next)
			}
			progress = next
			return isDone, nil
		})
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), progress)
		}
		return err
	})
	command.Flags().IntVar(&shardCount, "shards", 0, "the provider's number of shards afterwards")
	return command
}

func newForceAnnounceCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "force-announce",
		Short: "Announce during a long outage of the bucket",
		Long: `Make the members announce their saved keys while the bucket is down. Calls still fail.
Every member must be running, and answer the others for as long as the outage lasts.
Start no further member meanwhile. The cluster resumes by itself once the bucket is back.`,
		Example: "  keysweep cluster force-announce --api a:5301",
		Args:    cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		status, err := fetchClusterStatus(command.Context(), client)
		if err != nil {
			return err
		}
		shardCount, err := client.ForceAnnouncing(command.Context())
		if err == nil && shardCount < len(status.Shards) {
			err = fmt.Errorf("the members announce only %d of %s, because the others have no current copy", shardCount, formatCount(len(status.Shards), "shard"))
		} else if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "the members announce %s without the bucket\n", formatCount(shardCount, "shard"))
		}
		return err
	})
}

func newIdentityCommand(fs vfs.FS) *cobra.Command {
	return &cobra.Command{
		Use:     "identity FILE",
		Short:   "Create a provider's identity file, or show its peer ID",
		Long:    "Print the peer ID of an identity file. If FILE does not exist, generate it first.",
		Example: "  keysweep cluster identity main.key",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			id, err := daemon.EnsureIdentity(fs, args[0])
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), id)
			}
			return err
		},
	}
}

// newSetAddrsCommand takes the settings of serve, so that both can read one config file.
func newSetAddrsCommand(fs vfs.FS) *cobra.Command {
	command, options := buildServeCommand(fs)
	command.Use, command.Short = "set-addrs --cluster URL --config FILE", "Change the addresses that a cluster's providers announce"
	command.Long = `Store the announce-addr of each provider of the config file in the bucket. Running
members go on with their addresses, so restart each with the same file afterwards.

The command reads the same flags, variables and --config file as "keysweep serve".`
	command.Example = "  keysweep cluster set-addrs --config /etc/keysweep/cluster.yaml"
	command.Flags().VisitAll(func(flag *pflag.Flag) { flag.Hidden = flag.Name != clusterFlag && flag.Name != configFlag })
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.cluster.location == "" {
			return newExitError(exitUsage, "--cluster is required")
		}
		if err := options.completeConfig(command); err != nil {
			return err
		}
		names, err := daemon.SetProviderAddrs(command.Context(), options.config)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "changed the addresses of", cmp.Or(strings.Join(names, ", "), "no provider"))
		}
		return err
	}
	return command
}
