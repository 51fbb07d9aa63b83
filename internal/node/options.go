package node

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// MaxScopeLength is the longest Options.Scope, in bits.
const MaxScopeLength = 12

// Options holds what a program supplies to a Node besides its Config.
type Options struct {
	// Host is the node's libp2p host. It is nil only in virtual time.
	Host host.Host
	// Scope is the part of the keyspace whose keys the node has. The zero value is the whole keyspace.
	// Nodes with one peer ID must have disjoint scopes, or each deletes the other's records at batch peers.
	Scope keyspace.Prefix
	// Lease is nil for a node without a bucket. StartShard sets it.
	Lease Lease
	// Resources is shared with the other nodes of the process. If it is nil, the node has its own, with the limits of its Config.
	Resources *Resources
	Witness   WitnessOptions
	FirstSync FirstSyncOptions
	Virtual   VirtualOptions
	// FS holds the keystore. nil is the disk.
	FS vfs.FS
	// Now is the wall clock. nil is time.Now.
	Now func() time.Time
}

// Lease is the ownership of the bucket from which a node's disk has caught up.
type Lease interface {
	// GetStore returns the open keystore, which replicates to the bucket. The node does not close it.
	GetStore() *keystore.Store
	// CheckLease fails once another node may have become the owner. It does not block.
	CheckLease() error
	GetLease() ownership.Lease
}

// WitnessOptions makes a node keep a witness of its disk in the network. The zero value keeps none.
type WitnessOptions struct {
	// Identity is the private key of Options.Host.
	Identity crypto.PrivKey
	// IsNewIdentity tells that Identity was just generated.
	IsNewIdentity bool
}

// FirstSyncOptions serves a program that has the authoritative key set, and syncs the node after each start.
type FirstSyncOptions struct {
	// MayAnnounce, unless nil, delays every visit until it is closed.
	MayAnnounce <-chan struct{}
	// AfterRemovals, unless nil, makes a sync with complete input remove before it adds,
	// so that overload delays no removal. It is called at least once when the removals are done.
	AfterRemovals func()
	// MayLackDenials makes a node that is stale at its start wait for Resume, even if its disk has no denial.
	MayLackDenials bool
}

// VirtualOptions replaces Options.Host for a node in virtual time.
type VirtualOptions struct {
	Self      peer.ID
	Transport transport.Network
	// Seed seeds the planner's random choices. 0 is a random seed.
	Seed uint64
	// LockClock is that of engine.Config.
	LockClock func() time.Duration
}

func (o Options) withDefaults() Options {
	if o.Now == nil {
		o.Now = time.Now
	}
	return o
}

func (o Options) validate() error {
	switch {
	case o.Host == nil && o.Virtual.Transport == nil:
		return errors.New("create announcer: host is nil")
	case o.Scope.Length > MaxScopeLength || o.Scope != keyspace.NewPrefix(o.Scope.Start, o.Scope.Length):
		return fmt.Errorf("invalid options: Scope is %08x/%d, must be a prefix of at most %d bits", uint32(o.Scope.Start), o.Scope.Length, MaxScopeLength)
	}
	return nil
}

// GetPeerID returns the peer ID of the node's records.
func (o Options) GetPeerID() peer.ID {
	if o.Host != nil {
		return o.Host.ID()
	}
	return o.Virtual.Self
}
