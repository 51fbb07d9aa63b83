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
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
)

const clusterPollPeriod = 500 * time.Millisecond

func newClusterCommand(fs vfs.FS) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Show and change a cluster", Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return command.Help()
	}}
	command.AddCommand(newClusterStatusCommand(), newDrainCommand(), newSplitCommand(), newSetAddrsCommand(fs))
	return command
}

func newClusterStatusCommand() *cobra.Command {
	var asJSON bool
	command := newClientCommand(&cobra.Command{
		Use:   "status",
		Short: "Show the members and the shards of a cluster",
		Long: `Show each member's load, and each shard's owner, followers and their lag. The first
line says whether every shard has an owner and a follower.`,
		Example: `  keysweep cluster status --api a:5301
  keysweep cluster status --json | jq -e .settled`,
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, client *apiclient.Client, _ []string) error {
		status, err := fetchClusterStatus(command.Context(), client)
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), clusterReport{status}, asJSON)
	})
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

type clusterReport struct{ member.ClusterStatus }

func (r clusterReport) formatVerdict() string {
	var unownedCount, unfollowedCount, splitCount int
	isolatedIndex := slices.IndexFunc(r.Members, func(m member.Status) bool { return m.Isolated })
	for _, shard := range r.Shards {
		if shard.Split != "" {
			splitCount++
		}
		if shard.Owner == "" {
			unownedCount++
		} else if !slices.ContainsFunc(shard.Followers, func(follower member.FollowerStatus) bool { return follower.Role == "standby" }) {
			unfollowedCount++
		}
	}
	total := formatCount(len(r.Shards), "shard")
	switch {
	case r.BucketError != "":
		return fmt.Sprintf("member %s cannot reach the bucket: %s", r.Self, r.BucketError)
	case unownedCount > 0:
		return fmt.Sprintf("not ready: no owner answers for %d of %s", unownedCount, total)
	case isolatedIndex >= 0:
		return fmt.Sprintf("ready, but member %s is cut off from others", r.Members[isolatedIndex].Address)
	case splitCount > 0:
		return fmt.Sprintf("ready, and splitting %d of %s", splitCount, total)
	case unfollowedCount > 0:
		return fmt.Sprintf("ready, but without a follower for %d of %s", unfollowedCount, total)
	case !r.Settled:
		return "ready, and moving shards"
	default:
		return fmt.Sprintf("ready: %s on %s, each with an owner and a follower", total, formatCount(len(r.Members), "member"))
	}
}

func (r clusterReport) String() string {
	members := []string{"MEMBER\tZONE\tWEIGHT\tOWNS\tFOLLOWS\tVERSION\tSTATE"}
	for _, m := range r.Members {
		state := string(m.Phase)
		if m.Error != "" {
			state = "unreachable: " + m.Error
		} else if m.Isolated {
			state = "isolated"
		}
		if len(m.Unreachable) > 0 {
			state += "; cannot call " + strings.Join(m.Unreachable, ", ")
		}
		if len(m.FailingShards) > 0 {
			state += "; cannot restore " + formatCount(len(m.FailingShards), "shard")
		}
		members = append(members, fmt.Sprintf("%s\t%s\t%g\t%d (%s)\t%d (%s)\t%s\t%s", m.Address, cmp.Or(m.Zone, "-"), m.Weight,
			m.OwnedShards, formatCount(m.OwnedKeys, "key"), m.FollowedShards, formatCount(m.FollowedKeys, "key"), m.Version, state))
	}
	shards := []string{"SHARD\tKEYS\tOWNER\tFOLLOWERS"}
	for _, shard := range r.Shards {
		owner := cmp.Or(shard.Owner, "none")
		if shard.PlacedOwner != shard.Owner && shard.PlacedOwner != "" {
			owner += ", moving to " + shard.PlacedOwner
		}
		if shard.SplitError != "" {
			owner += ", split failed: " + shard.SplitError
		} else if shard.Split != "" {
			owner += ", split " + shard.Split
		}
		var followers []string
		for _, follower := range shard.Followers {
			state := describeStandby(&node.ReplicationStats{Role: follower.Role, Error: follower.Error, LagSeconds: follower.LagSeconds})
			followers = append(followers, fmt.Sprintf("%s (%s)", follower.Member, state))
		}
		shards = append(shards, fmt.Sprintf("%s\t%s\t%s\t%s", shard.ID, formatNumber(shard.Keys), owner, cmp.Or(strings.Join(followers, ", "), "none")))
	}
	return r.formatVerdict() + "\n\n" + formatTable(members) + "\n\n" + formatTable(shards)
}

// formatClusterRows returns the rows of "keysweep stats" for stats, which may be nil.
func formatClusterRows(stats *node.ClusterStats) (rows []string) {
	if stats == nil {
		return nil
	}
	rows = append(rows, fmt.Sprintf("cluster\tprovider %s, %s on %s", stats.Provider, formatCount(stats.Shards, "shard"), formatCount(stats.Members, "member")))
	if len(stats.MissingShards) > 0 {
		rows = append(rows, "missing\t"+strings.Join(stats.MissingShards, " "))
	}
	return rows
}
