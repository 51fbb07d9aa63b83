package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/daemon"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/s3"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const minLease = time.Second

// bucketOptions is the flags that select a bucket.
type bucketOptions struct {
	location string
	lease    time.Duration
}

func (o *bucketOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.location, "bucket", "", "`URL` of an S3-compatible bucket that holds every commit, as s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX")
	flags.DurationVar(&o.lease, "lease", replica.DefaultLease, "how long the owner of the bucket may be silent before a standby takes over")
}

func (o *bucketOptions) buildConfig(flags *pflag.FlagSet) (config daemon.BucketConfig, err error) {
	if config.Lease = o.lease; o.lease < minLease {
		return config, newSettingError(flags, "lease", fmt.Errorf("is %v, must be at least %v", o.lease, minLease))
	}
	if o.location != "" {
		if config.Bucket, err = s3.New(o.location); err != nil {
			return config, newSettingError(flags, "bucket", err)
		}
	}
	return config, nil
}

// newReseedCommand takes the settings of serve, so that both can read one config file.
func newReseedCommand(fs vfs.FS) *cobra.Command {
	command, options := buildServeCommand(fs)
	command.Use, command.Short = "reseed --bucket URL", "Replace a bucket's content by a stopped node's disk"
	command.Long = `Upload the data directory of a stopped node as the new content of its bucket. Use it
after the node has run without the bucket. Commits that only the bucket has are
dropped. Stop all nodes of the bucket first; they catch up at their next start.

The command reads the same flags, variables and --config file as "keysweep serve".`
	command.Example = "  keysweep reseed --config /etc/keysweep/config.yaml"
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		flag.Hidden = !slices.Contains([]string{"bucket", "data-dir", "identity-file", "config"}, flag.Name)
	})
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		config := options.config
		if config.Replication, err = options.bucket.buildConfig(command.Flags()); err != nil {
			return err
		} else if config.Replication.Bucket == nil {
			return newExitError(exitUsage, "--bucket is required")
		}
		if config.Announcer.Logger, err = options.logging.newLogger(command); err != nil {
			return err
		}
		keyCount, err := daemon.Reseed(command.Context(), config)
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "reseeded the bucket with", formatCount(keyCount, "key"))
		}
		return err
	}
	return command
}

// runOnReplicas runs a command against the owner among several nodes.
func (o *clientOptions) runOnReplicas(command *cobra.Command, args []string, run func(*cobra.Command, *apiclient.Client, []string) error) error {
	var addresses []string
	for _, address := range o.addresses {
		addresses = append(addresses, strings.TrimSpace(address))
	}
	client, err := apiclient.NewFailover(addresses, strings.TrimSpace(o.token), apiclient.WithAuthorities(o.authorities.pool))
	if err != nil {
		return newSettingError(command.Flags(), apiFlag, err)
	}
	client.SetProvider(o.provider)
	err = run(command, client, args)
	if errors.Is(err, apiclient.ErrNotReplicas) {
		return newSettingError(command.Flags(), apiFlag, err)
	}
	if count := client.CountInterruptedWrites(); err == nil && count > 0 {
		command.PrintErrf("note: repeated %s after a failover; the counts may omit what was applied before it\n", formatCount(count, "request"))
	}
	return err
}

// newRereadCheck returns a function that reports whether another pass over in yields the same keys. It is nil if in has a stream.
func newRereadCheck(in *input) func() bool {
	files := map[string]os.FileInfo{}
	for _, argument := range in.arguments {
		if _, err := parseKeyArgument(argument); err == nil {
			continue
		}
		info, err := os.Stat(argument)
		if argument == stdinArgument || err != nil || !info.Mode().IsRegular() {
			return nil
		}
		files[argument] = info
	}
	return func() bool {
		for path, before := range files {
			if after, err := os.Stat(path); err != nil || !os.SameFile(before, after) || after.Size() != before.Size() || !after.ModTime().Equal(before.ModTime()) {
				return false
			}
		}
		return true
	}
}

// allowRereads returns a client that uploads its input again after a failover, while canReread, which may be nil, is true.
func allowRereads(client *apiclient.Client, canReread func() bool, progress *progress) *apiclient.Client {
	if canReread == nil {
		return client
	}
	return client.WithRepeatableInput(func(cause error) bool {
		if !canReread() {
			return false
		}
		progress.printLine(fmt.Sprintf("%v; starting again", cause))
		return true
	})
}

// describeStandby returns the verdict of a node that does not hold its bucket's lease.
func describeStandby(stats *node.ReplicationStats) string {
	if stats.Error != "" {
		return "waiting, and announcing nothing: " + stats.Error
	}
	return fmt.Sprintf("%s, %s behind the bucket", stats.Role, formatSeconds(stats.LagSeconds))
}

// formatReplication returns the row of a node's report about its bucket, if it has one.
func formatReplication(stats *node.ReplicationStats) []string {
	if stats == nil {
		return nil
	}
	requests := stats.Requests
	return []string{fmt.Sprintf("bucket\t%s; %s, %s, %s, %s, %s failed", stats.Role, formatCount(requests.Writes, "write"),
		formatCount(requests.Reads, "read"), formatCount(requests.Lists, "list"), formatCount(requests.Deletes, "delete"), formatNumber(requests.Failures))}
}
