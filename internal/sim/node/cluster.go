package node

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"os"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	clusterShardCount = 16
	clusterLease      = 2 * time.Second
	// settleTimeout bounds the wait for a new cluster's first placement.
	settleTimeout = time.Minute
	// lossShare is the share of the scenario's duration after which a member is killed.
	lossShare = 0.3
)

// Cluster stands in for one node with a bucket and the members of a cluster, which divide the node's limits.
// It kills one member for good, and does not report that as a fault, so the oracle excuses nothing for it.
type Cluster struct {
	// Directory holds the members' data directories and logs.
	Directory   string
	MemberCount int
	// Progress receives a line about the loss.
	Progress io.Writer

	members    *localcluster.Cluster
	stopBucket func()
	client     *apiclient.Client
	lossTimer  *time.Timer
	lost       atomic.Pointer[localcluster.Member]
}

// Start returns the endpoint of the first member, once every shard has an owner and a follower. It is called once.
func (c *Cluster) Start(ctx context.Context, config Config) (endpoint Endpoint, err error) {
	s, settings := config.Scenario, config.Scenario.GetNodeConfig()
	settings.MaxConnections, settings.MaxDialRate = settings.MaxConnections/c.MemberCount, settings.MaxDialRate/float64(c.MemberCount)
	settings.MaxBandwidth /= int64(c.MemberCount)
	c.members = &localcluster.Cluster{Directory: c.Directory, APIToken: config.APIToken, Arguments: append(buildServeArguments(settings, config.Bootstrap),
		"--gateway-check-period=0", fmt.Sprint("--lease=", clusterLease),
		"--providers="+localcluster.FormatProviders(c.Directory, clusterShardCount, s.Nodes.AnnounceAddrs, "main"))}
	if c.members.Bucket, c.stopBucket, err = localcluster.StartBucket(); err != nil {
		return endpoint, err
	}
	for range c.MemberCount {
		if _, err := c.members.AddMember(ctx); err != nil {
			return endpoint, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, settleTimeout)
	defer cancel()
	if _, err := c.members.WaitUntilSettled(ctx); err != nil {
		return endpoint, err
	}
	first, last := c.members.Members[0], c.members.Members[c.MemberCount-1]
	if c.client, err = apiclient.New(first.APIAddress, config.APIToken); err != nil {
		return endpoint, err
	}
	fmt.Fprintf(c.Progress, "%d members hold %d shards; see \"keysweep cluster status --api %s\"\n", c.MemberCount, clusterShardCount, first.APIAddress)
	c.lossTimer = time.AfterFunc(time.Duration(lossShare*float64(scenario.Clock{Compression: s.Compression}.Compress(s.Duration))), func() {
		c.lost.Store(last)
		last.Terminate(os.Kill)
		fmt.Fprintln(c.Progress, "killed member", last.Address)
	})
	api := netip.MustParseAddrPort(first.APIAddress)
	endpoint = Endpoint{Host: api.Addr().String(), APIPort: int(api.Port())}
	endpoint.PeerID, err = parsePeerID(first.ReadyLine)
	return endpoint, err
}

// Apply fails, because a scenario's faults of a node do not name a member.
func (c *Cluster) Apply(_ context.Context, fault Fault) error {
	return fmt.Errorf("the event %q does not apply to a cluster", fault.Event.Action)
}

// Measure returns the cluster's stats. It measures no sockets, memory or CPU time.
func (c *Cluster) Measure(ctx context.Context) (measurement Measurement, _ error) {
	for _, member := range c.members.Members {
		if member.HasExited() && member != c.lost.Load() {
			return Measurement{Crash: member.DescribeExit()}, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, statsTimeout)
	defer cancel()
	if stats, err := c.client.Stats(ctx); err == nil {
		measurement.Stats = &stats
	}
	return measurement, nil
}

// Close kills the members, and stops the bucket.
func (c *Cluster) Close() {
	if c.lossTimer != nil {
		c.lossTimer.Stop()
	}
	if c.stopBucket != nil {
		c.members.Close()
		c.stopBucket()
	}
}
