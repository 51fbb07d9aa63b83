package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
	"github.com/keysweep/keysweep/internal/sim/node"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

const (
	// settleTimeout bounds the wait for a new cluster's first placement.
	settleTimeout    = 3 * time.Minute
	settlePollPeriod = 100 * time.Millisecond
	// failoverMargin plus the lease is how long after a fault of members calls may fail. It is the promise's 20 s at the default lease.
	failoverMargin = 5 * time.Second
)

// createMembership returns a new identity and a new prefix of bucket. Without a URL it serves a bucket from memory until stop is called.
func createMembership(bucket localcluster.Bucket) (_ *node.Membership, stop func(), err error) {
	key, _, err := crypto.GenerateEd25519Key(rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	membership := &node.Membership{Bucket: bucket}
	if membership.Identity, err = crypto.MarshalPrivateKey(key); err != nil {
		return nil, nil, err
	}
	if bucket.URL == "" {
		membership.Bucket, stop, err = localcluster.StartBucket()
		return membership, stop, err
	}
	membership.Bucket.URL, err = url.JoinPath(bucket.URL, "run-"+rand.Text())
	return membership, func() {}, err
}

// waitUntilSettled returns once every member sees all members, and an owner and a follower of each shard.
func (n *managedNode) waitUntilSettled(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, settleTimeout, fmt.Errorf("the cluster has not settled in %v", settleTimeout))
	defer cancel()
	isUnsettled := func(m node.Measurement) bool {
		return m.Cluster == nil || !m.Cluster.Settled || len(m.Cluster.Members) != len(n.daemons)
	}
	for {
		measurements, err := n.measureDaemons(ctx)
		if err != nil || !slices.ContainsFunc(measurements, isUnsettled) {
			return err
		}
		if err := scenario.SleepUntil(ctx, time.Now().Add(settlePollPeriod)); err != nil {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

// listUnreachable returns the addresses of the members on the other side of an isolation of side from d.
func (n *managedNode) listUnreachable(d *managedDaemon, side scenario.NodeSelection) (addresses []string) {
	for _, other := range n.daemons {
		if side.Contains(other.index) != side.Contains(d.index) {
			addresses = append(addresses, other.endpoint.GetMemberAddress())
		}
	}
	return addresses
}

// chooseStats returns the stats of the daemon that reaches the most shards, or nil if none answered.
func chooseStats(measurements []node.Measurement) (chosen *keysweep.Stats) {
	for _, m := range measurements {
		if m.Stats != nil && (chosen == nil || len(m.Stats.Cluster.MissingShards) < len(chosen.Cluster.MissingShards)) {
			chosen = m.Stats
		}
	}
	return chosen
}

// summarizeMember takes a member's shards from its own status.
func summarizeMember(m node.Measurement) report.MemberPoint {
	point := report.MemberPoint{RSSBytes: m.RSSBytes, CPUSeconds: m.CPUTime.Seconds(), PeakSockets: m.PeakSockets}
	if m.Cluster == nil {
		return point
	}
	if index := slices.IndexFunc(m.Cluster.Members, func(status member.Status) bool { return status.Address == m.Cluster.Self }); index >= 0 {
		status := m.Cluster.Members[index]
		point.IsSettled, point.OwnedShards, point.OwnedKeys, point.FollowedKeys = m.Cluster.Settled, status.OwnedShards, status.OwnedKeys, status.FollowedKeys
	}
	return point
}
