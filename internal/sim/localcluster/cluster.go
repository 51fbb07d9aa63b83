// Package localcluster runs the members of a cluster as processes on this machine.
package localcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/sim/child"
)

const statusPollPeriod = 100 * time.Millisecond

// Cluster is not safe for concurrent use.
type Cluster struct {
	// Directory receives each member's data directory and log.
	Directory string
	Bucket    Bucket
	// Arguments start a member in a child of the current executable. The member's directory and addresses are added.
	Arguments []string
	APIToken  string
	Members   []*Member
}

// Member keeps its addresses and its directory through restarts.
type Member struct {
	// Process is nil before the first start.
	*child.Process
	// APIAddress and Address are the values of --api and --member-addr.
	APIAddress, Address string
	DataDirectory       string
}

// AddMember starts a further member with an empty disk.
func (c *Cluster) AddMember(ctx context.Context) (*Member, error) {
	added := &Member{DataDirectory: filepath.Join(c.Directory, fmt.Sprint("member-", len(c.Members)))}
	ports, err := child.ChoosePorts("127.0.0.1", 2)
	if err != nil {
		return nil, err
	}
	added.APIAddress, added.Address = fmt.Sprint("127.0.0.1:", ports[0]), fmt.Sprint("127.0.0.1:", ports[1])
	c.Members = append(c.Members, added)
	return added, c.Start(ctx, added)
}

// Start starts a member that is not running, and returns once it has joined.
func (c *Cluster) Start(ctx context.Context, m *Member) (err error) {
	if err := os.MkdirAll(c.Directory, 0o700); err != nil {
		return err
	}
	m.Process, err = child.Start(ctx, child.Options{
		Arguments:   slices.Concat(c.Arguments, []string{"--data-dir=" + m.DataDirectory, "--api=" + m.APIAddress, "--member-addr=" + m.Address, "--listen=/ip4/127.0.0.1/tcp/0"}),
		Environment: append(c.Bucket.ListVariables(), "KEYSWEEP_API_TOKEN="+c.APIToken),
		LogPath:     m.DataDirectory + ".log",
	})
	return err
}

// IsRunning is also true for a paused member.
func (m *Member) IsRunning() bool { return m.Process != nil && !m.HasExited() }

// ListAPIAddresses returns the value of a client's --api.
func (c *Cluster) ListAPIAddresses() (addresses []string) {
	for _, m := range c.Members {
		addresses = append(addresses, m.APIAddress)
	}
	return addresses
}

// WaitUntilSettled returns once a running member sees exactly the running members, and no shard has to move.
func (c *Cluster) WaitUntilSettled(ctx context.Context) (member.ClusterStatus, error) {
	running := slices.DeleteFunc(slices.Clone(c.Members), func(m *Member) bool { return !m.IsRunning() })
	if len(running) == 0 {
		return member.ClusterStatus{}, errors.New("no member is running")
	}
	client, err := apiclient.New(running[0].APIAddress, c.APIToken)
	if err != nil {
		return member.ClusterStatus{}, err
	}
	for {
		status, err := client.GetClusterStatus(ctx)
		if err == nil && status.Settled && len(status.Members) == len(running) {
			return status, nil
		}
		select {
		case <-ctx.Done():
			return status, fmt.Errorf("the cluster has not settled: %w; its status is %+v", errors.Join(ctx.Err(), err), status)
		case <-time.After(statusPollPeriod):
		}
	}
}

// FormatProviders returns the value of --providers for providers with the given names, whose identities are created in directory.
func FormatProviders(directory string, shardCount int, announceAddrs []string, names ...string) string {
	var providers []string
	for _, name := range names {
		providers = append(providers, fmt.Sprintf("{name: %s, identity-file: %q, shards: %d, announce-addr: [%s]}",
			name, filepath.Join(directory, name+".key"), shardCount, strings.Join(announceAddrs, ", ")))
	}
	return "[" + strings.Join(providers, ", ") + "]"
}

// Close kills the members.
func (c *Cluster) Close() {
	for _, m := range c.Members {
		if m.Process != nil {
			m.Terminate(os.Kill)
		}
	}
}
