package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/engine"
)

// Options holds what a program supplies to a Node besides its Config.
type Options struct {
	// Host is the node's libp2p host. If it is nil, Self and Transport stand in for it.
	Host      host.Host
	Self      peer.ID
	Transport transport.Network
	// FS holds the keystore. nil is the disk.
	FS vfs.FS
	// Now is the wall clock. nil is time.Now.
	Now func() time.Time
	// Seed seeds the planner's random choices. 0 is a random seed.
	Seed uint64
	// WitnessIdentity is the private key of Host, if the node keeps a witness of its disk in the network.
	WitnessIdentity crypto.PrivKey
	// IsNewIdentity tells that WitnessIdentity was just generated.
	IsNewIdentity bool
	// Owner is nil for a node without a bucket.
	Owner engine.BucketOwner
	// MayAnnounce, unless nil, delays every visit until it is closed.
	MayAnnounce <-chan struct{}
	// AfterSyncRemovals, unless nil, makes a sync with complete input remove before it adds,
	// so that overload delays no removal. It is called at least once when the removals are done.
	AfterSyncRemovals func()
	// MayLackDenials makes a node that is stale at its start wait for Resume, even if its disk has no denial.
	MayLackDenials bool
}

func (o Options) withDefaults() Options {
	if o.Host != nil {
		o.Self = o.Host.ID()
	}
	if o.Now == nil {
		o.Now = time.Now
	}
	return o
}
