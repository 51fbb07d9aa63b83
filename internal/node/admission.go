package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/replication/ownership"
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
	primary := n.overlays.getPrimary()
	load, usage := primary.engine.GetLoad(), primary.network.Usage()
	load.RecordSize, load.MaxBandwidth = usage.RecordSize, usage.MaxBandwidth
	// The node sends about half of a handshake.
	load.HandshakeSize = int(usage.OverheadBytes / max(1, 2*usage.Dials))
	load.PrefersReducedHolders = n.config.Holders == capacity.ReducedHolderCount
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
		load.MaxBandwidth = max(1, int64(float64(load.MaxBandwidth)*n.overlays.computeBandwidthShare(primary, load)))
	}
	return load.AddKeys(n.store.Usage().Keys - load.KeyCount)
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

// checkAdmission returns the error with which a provide of keyCount new keys would be refused.
func (r *reservation) checkAdmission(ctx context.Context, keyCount int) error {
	return r.announcer.runCall(ctx, func(context.Context) error { return wrapRefusal(r.announcer.admission.Check(keyCount)) })
}

// waitForAdmission waits until the backlog admits request, reserves its keys, and tells whether they have priority. It calls beforeWait before each wait.
func (r *reservation) waitForAdmission(ctx context.Context, request capacity.Request, beforeWait func()) (hasPriority bool, err error) {
	request.WaitsForBacklog = true
	for {
		err = r.announcer.runCall(ctx, func(ctx context.Context) (err error) {
			hasPriority, err = r.reserve(ctx, request)
			return err
		})
		if request.KeyCount == 0 && errors.Is(err, ErrCapacity) || r.isBacklogFrozen(err) {
			return false, nil
		}
		if !errors.Is(err, ErrBacklog) {
			return hasPriority, err
		}
		beforeWait()
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(min(r.announcer.config.Grace()/24, time.Second)):
		}
	}
}

// isBacklogFrozen reports whether err is a backlog that cannot drain, because the node is stale or unverified.
func (r *reservation) isBacklogFrozen(err error) bool {
	return errors.Is(err, ErrBacklog) && r.announcer.guard.Check(ownership.ActionConfirm) != nil
}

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

// resourceLimits maps the resource of a refusal to its name in Stats.
var resourceLimits = map[capacity.Resource]Limit{
	capacity.Bandwidth:   LimitBandwidth,
	capacity.Throughput:  LimitThroughput,
	capacity.Connections: LimitConnections,
	capacity.PeerSpeed:   LimitThroughput,
	capacity.PeerRecords: LimitPeerRecords,
}
