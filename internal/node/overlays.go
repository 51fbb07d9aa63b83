package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// overlay is the engine and the transport of one Kademlia network.
type overlay struct {
	protocol protocol.ID
	engine   *engine.Engine
	network  transport.Network
}

// overlayList is the networks of a node. The first is that of Config.Protocol.
type overlayList []overlay

// getPrimary returns the overlay that admission and reports describe: the first that has had a live peer. It stays
// primary when it goes offline, also after a restart within the TTL, so that a secondary network does not hide the outage.
func (l overlayList) getPrimary() overlay {
	return l[max(0, slices.IndexFunc(l, func(o overlay) bool { return o.engine.HasBeenOnline() }))]
}

// computeBandwidthShare returns the share of all networks' records that go to primary, whose load is primaryLoad.
func (l overlayList) computeBandwidthShare(primary overlay, primaryLoad capacity.Load) float64 {
	primaryRate, otherRate := primaryLoad.ComputeKeyRate(primaryLoad.SteadyTurnover), 0.0
	for _, other := range l {
		if load := other.engine.GetLoad(); other.engine != primary.engine && load.PeerCount > 0 && !load.IsOffline {
			otherRate += load.ComputeKeyRate(load.SteadyTurnover)
		}
	}
	return primaryRate / (primaryRate + otherRate)
}

// prioritizeKeys announces saved keys ahead of the backlog of every network.
func (l overlayList) prioritizeKeys(keys [][]byte, isMarked bool) {
	for _, network := range l {
		network.engine.Prioritize(keys, isMarked)
	}
}

// updateLedgers calls update, which writes a checkpoint, for the engine of each network, and returns the first error.
func (l overlayList) updateLedgers(update func(*engine.Engine) error) (err error) {
	for _, network := range l {
		err = cmp.Or(err, update(network.engine))
	}
	if durable.IsFull(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

// close stops every engine and its transport.
func (l overlayList) close() (err error) {
	for _, o := range l {
		err = errors.Join(err, o.engine.Close(), o.network.Close())
	}
	return err
}
