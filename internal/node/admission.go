package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	// DefaultMaxRecordsPerPeer is Config.MaxRecordsPerPeer on the public IPFS network. It takes about 650 MB of a Kubo server's disk.
	DefaultMaxRecordsPerPeer = 5_000_000
	// minPublicPeers is fewer peers than that network has. It stands in for an estimate that is lower or missing.
	minPublicPeers = 4000
)

// getMaxRecordsPerPeer returns the limit in effect, or 0 without one. A host's routing table is taken to lead to the public network.
func (c Config) getMaxRecordsPerPeer() int64 {
	hasPublicAddr := func(bootstrap peer.AddrInfo) bool { return slices.ContainsFunc(bootstrap.Addrs, isPublicBootstrapAddr) }
	if c.MaxRecordsPerPeer == 0 && c.Protocol == amino.ProtocolID && (c.BootstrapFunc != nil || slices.ContainsFunc(c.Bootstrap, hasPublicAddr)) {
		return DefaultMaxRecordsPerPeer
	}
	return c.MaxRecordsPerPeer
}

// measureLoad returns the planner's load, with the keys that it has not seen yet.
func (n *Node) measureLoad() capacity.Load {
	primary := n.getPrimary()
	load, usage := primary.engine.GetLoad(), primary.network.Usage()
	load.RecordSize, load.MaxBandwidth = usage.RecordSize, usage.MaxBandwidth
	if schedule := n.config.BandwidthSchedule; len(schedule) > 0 {
		// The limit of the hour is no limit of the link.
		load.MaxBandwidth, load.Link.IsLimit = n.resources.getLimits().MaxBandwidth, false
		if linkBytes := int64(load.Link.Unthrottled.Gross * float64(load.RecordSize)); linkBytes > 0 {
			load.MaxBandwidth = min(linkBytes, cmp.Or(load.MaxBandwidth, linkBytes))
		}
		load.MaxBandwidth = schedule.ComputeMean(load.MaxBandwidth)
	}
	if n.config.MaxRecordsPerPeer == 0 || load.NetworkSize == 0 {
		load.NetworkSize = max(load.NetworkSize, minPublicPeers)
	}
	if load.MaxBandwidth > 0 {
		load.MaxBandwidth = max(1, int64(float64(load.MaxBandwidth)*n.computeBandwidthShare(primary, load)))
	}
	return load.AddKeys(n.store.Usage().Keys - load.KeyCount)
}

// computeBandwidthShare returns the share of all networks' records that go to primary, whose load is primaryLoad.
func (n *Node) computeBandwidthShare(primary overlay, primaryLoad capacity.Load) float64 {
	primaryRate, otherRate := primaryLoad.ComputeKeyRate(primaryLoad.SteadyTurnover), 0.0
	for _, other := range n.overlays {
		if load := other.engine.GetLoad(); other.engine != primary.engine && load.PeerCount > 0 && !load.IsOffline {
			otherRate += load.ComputeKeyRate(load.SteadyTurnover)
		}
	}
	return primaryRate / (primaryRate + otherRate)
}

// reservation is the admission of one write's new keys, until its commit. It is not safe for concurrent use.
type reservation struct {
	announcer *Node
	admission.Reservation
}

// reserve is admission.Member.Reserve with the node's errors. After a nil error the caller calls release.
func (r *reservation) reserve(ctx context.Context, request capacity.Request) (hasPriority bool, err error) {
	hasPriority, err = r.announcer.admission.Reserve(ctx, &r.Reservation, request)
	if refusal, isRefused := errors.AsType[*capacity.Refusal](err); isRefused {
		err = wrapRefusal(refusal)
	} else if errors.Is(err, admission.ErrRecount) {
		err = keystore.ErrRecount
	}
	return hasPriority, err
}

func (r *reservation) release() { r.announcer.admission.Release(&r.Reservation) }

// wrapRefusal returns an error that wraps ErrBacklog or ErrCapacity, or nil without a refusal.
func wrapRefusal(refusal *capacity.Refusal) error {
	switch {
	case refusal == nil:
		return nil
	case refusal.IsTemporary:
		return fmt.Errorf("%w: %w", ErrBacklog, refusal)
	default:
		return fmt.Errorf("%w: %w", ErrCapacity, refusal)
	}
}

// prioritizeKeys announces saved keys ahead of the backlog of every network.
func (n *Node) prioritizeKeys(keys [][]byte) {
	for _, network := range n.overlays {
		network.engine.Prioritize(keys)
	}
}

// resourceLimits maps the resource of a refusal to its name in Stats.
var resourceLimits = map[capacity.Resource]Limit{
	capacity.Bandwidth:   LimitBandwidth,
	capacity.Throughput:  LimitThroughput,
	capacity.Connections: LimitConnections,
	capacity.PeerSpeed:   LimitThroughput,
	capacity.PeerRecords: LimitPeerRecords,
}
