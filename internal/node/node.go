// Package node joins one keystore to its engines, its ownership guard and its admission.
// The public package, the daemon, the Kubo plugin and the simulator all run a Node.
package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node/admission"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// keystoreDirectory is the name of the keystore inside a data directory.
const keystoreDirectory = "keystore"

// Node keeps its saved keys findable until Close. It is safe for concurrent use.
type Node struct {
	config    Config
	self      peer.ID
	scope     keyspace.Prefix
	startedAt time.Time
	now       func() time.Time
	store     *keystore.Store
	fs        vfs.FS
	guard     *ownership.Guard
	lease     Lease
	overlays  overlayList
	resources *Resources
	// ownsResources tells that Close closes resources.
	ownsResources bool
	scheduler     *priority.Scheduler
	admission     *admission.Member

	firstSync FirstSyncOptions

	totals callTotals

	callRunner
	cleanup   sync.WaitGroup
	closeOnce sync.Once
	closeErr  error
}

// Open opens the keystore in config.DataDir and starts announcing its keys under
// the peer ID of options. It does not wait for the network. The caller closes options.Host after the Node.
func Open(config Config, options Options) (_ *Node, err error) {
	options = options.withDefaults()
	if err := cmp.Or(options.validate(), config.Validate()); err != nil {
		return nil, err
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if err := config.checkAnnounceAddrs(options.GetPeerID()); err != nil {
		return nil, err
	}
	resources, ownsResources := options.Resources, options.Resources == nil
	switch {
	case ownsResources && options.Host == nil:
		resources, err = NewVirtualResources(config.GetLimits())
	case ownsResources:
		resources, err = NewResources(config.GetLimits(), config.Logger)
	}
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil && ownsResources {
			err = errors.Join(err, resources.Close())
		}
	}()
	store, err := openStore(config, options, resources)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, self: options.GetPeerID(), scope: options.Scope, startedAt: options.Now(), now: options.Now,
		store: store, lease: options.Lease, resources: resources, ownsResources: ownsResources, scheduler: resources.scheduler,
		firstSync: options.FirstSync,
	}
	n.lifetime, n.endLifetime = context.WithCancel(context.Background())
	n.admission = resources.admission.NewMember(admission.MemberConfig{
		Provider: n.self, Scope: n.scope, MaxRecordsPerPeer: config.getMaxRecordsPerPeer(), MeasureLoad: n.measureLoad,
	})
	resources.setBandwidthSchedule(config.BandwidthSchedule)
	if err := (starter{n, options}).startOverlays(); err != nil {
		return nil, errors.Join(err, n.closeStore())
	}
	n.admission.Join()
	resources.addNode(n)
	n.cleanup.Go(func() { store.RunCleanup(n.lifetime) })
	n.cleanup.Go(n.reviewHolders)
	if n.scheduler != nil {
		n.cleanup.Go(n.watchLateness)
	}
	return n, nil
}

func openStore(config Config, options Options, resources *Resources) (*keystore.Store, error) {
	if options.Lease != nil {
		return options.Lease.GetStore(), nil
	} else if err := markFormatOneBackup(options.FS, config.DataDir); err != nil {
		return nil, err
	}
	return keystore.Open(filepath.Join(config.DataDir, keystoreDirectory), resources.buildStoreOptions(config, options))
}

func (n *Node) closeStore() error {
	if n.lease != nil {
		return nil
	}
	return n.store.Close()
}

// Close interrupts running calls, stops announcing and releases the data directory.
func (n *Node) Close() error {
	n.closeOnce.Do(func() {
		n.endCalls()
		n.cleanup.Wait()
		n.admission.Leave()
		n.guard.Close()
		n.closeErr = errors.Join(n.overlays.close(), n.closeStore())
		if n.resources.removeNode(n); n.ownsResources {
			n.closeErr = errors.Join(n.closeErr, n.resources.Close())
		}
	})
	return n.closeErr
}
