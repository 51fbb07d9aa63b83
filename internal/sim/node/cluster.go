package node

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const providerName = "main"

// Membership is what all members of a cluster share.
type Membership struct {
	Bucket localcluster.Bucket
	// Identity is the content of the provider's identity file.
	Identity []byte
}

// GetMemberAddress returns the HOST:PORT at which the other members reach this one.
func (e Endpoint) GetMemberAddress() string {
	return net.JoinHostPort(e.Host, strconv.Itoa(e.MemberPort))
}

// memberBucket is one member's own path to the bucket. It outlasts restarts of the daemon.
type memberBucket struct {
	*localcluster.BucketProxy
	healthyLink localcluster.BucketLink
}

func startMemberBucket(config Config) (*memberBucket, error) {
	link := localcluster.BucketLink{Latency: config.Scenario.Cluster.BucketLatency}
	proxy, err := localcluster.StartBucketProxy(config.Member.Bucket, link)
	if err != nil {
		return nil, fmt.Errorf("start the bucket's proxy: %w", err)
	}
	return &memberBucket{proxy, link}, nil
}

func (b *memberBucket) applyFault(fault Fault) {
	link := b.healthyLink
	if fault.Active {
		link.Latency += fault.Event.Latency
		link.IsDown = fault.Event.Action == scenario.ActionBucketOutage
	}
	b.SetLink(link)
}

// prepareMember writes the identity file to directory, and returns the arguments that only a member has.
func prepareMember(config Config, endpoint Endpoint, directory string) ([]string, error) {
	s := config.Scenario
	return []string{
		"--member-addr=" + endpoint.GetMemberAddress(), fmt.Sprint("--lease=", s.Cluster.Lease),
		"--providers=" + localcluster.FormatProviders(directory, s.Cluster.Shards, s.Nodes.AnnounceAddrs, providerName),
	}, os.WriteFile(filepath.Join(directory, providerName+".key"), config.Member.Identity, 0o600)
}
