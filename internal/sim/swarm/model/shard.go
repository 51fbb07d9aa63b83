// Package model is the simulated peer without a transport: its state, records,
// routing answers and behaviours, and what it observes of the nodes. Packages
// sockets and memory connect it to them.
package model

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/routing"
)

// Shard implements swarm.Shard except for CreatePeers. It is safe for concurrent use.
type Shard struct {
	config swarm.Config
	// batchStore is nil in a network without batch peers.
	batchStore *batchserver.Store
	// slowdown is nil until the first update.
	slowdown atomic.Pointer[swarm.Slowdown]

	// mutex guards the fields below, and the state and load of every peer.
	mutex     sync.Mutex
	directory *routing.Directory
	// contacts is indexed by swarm.PeerIndex.
	contacts         []peer.AddrInfo
	peers            map[swarm.PeerIndex]*Peer
	blockedNodes     []peer.ID
	connections      map[*Connection]struct{}
	period           period
	addrChangeCounts map[peer.ID]int
}

// NewShard returns a shard without peers. Batch peers keep their records in batchDirectory, or in memory if it is empty.
func NewShard(config swarm.Config, batchDirectory string) (*Shard, error) {
	if config.Compression <= 0 || config.Compress(config.RecordTTL) < time.Millisecond {
		return nil, fmt.Errorf("RecordTTL %v at Compression %v must last at least 1ms", config.RecordTTL, config.Compression)
	}
	s := &Shard{config: config, peers: make(map[swarm.PeerIndex]*Peer), connections: make(map[*Connection]struct{}), period: newPeriod()}
	s.addrChangeCounts = make(map[peer.ID]int)
	s.directory = routing.NewDirectory(&s.config)
	if config.Population.BatchShare == 0 {
		return s, nil
	}
	storeConfig := batchserver.DefaultConfig()
	storeConfig.RecordTTL = config.Compress(config.RecordTTL)
	storeConfig.MaxRecords, storeConfig.MaxRecordsPerProvider = math.MaxInt32, math.MaxInt32
	if batchDirectory == "" {
		batchDirectory, storeConfig.FS = "batch", vfs.NewMem()
	}
	var err error
	s.batchStore, err = batchserver.Open(batchDirectory, storeConfig)
	return s, err
}

// Close closes the store of the batch peers.
func (s *Shard) Close() error {
	if s.batchStore == nil {
		return nil
	}
	return s.batchStore.Close()
}

// GetPeer returns a peer of this shard, or nil.
func (s *Shard) GetPeer(index swarm.PeerIndex) *Peer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.peers[index]
}

// ApplyUpdate implements swarm.Shard.
func (s *Shard) ApplyUpdate(_ context.Context, update swarm.Update) error {
	err := s.updateMembership(update)
	for _, transition := range update.Transitions {
		if p := s.GetPeer(transition.Peer); p != nil && (transition.LosesRecords || transition.State == swarm.Departed) {
			p.clearRecords()
		}
	}
	for _, held := range update.Records {
		s.GetPeer(held.Peer).Records.RestoreRecords(held.Node, held.Keys)
	}
	for _, connection := range s.ListConnections() {
		connection.applyReachability()
	}
	return err
}

func (s *Shard) updateMembership(update swarm.Update) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFirst, now := len(s.contacts) == 0, time.Now()
	for _, contact := range update.Created {
		info := peer.AddrInfo{ID: contact.ID}
		// A peer whose shard was lost before it was created has no address, and never comes online.
		if contact.Addr != "" {
			addr, err := multiaddr.NewMultiaddr(contact.Addr)
			if err != nil {
				return err
			}
			info.Addrs = []multiaddr.Multiaddr{addr}
		}
		s.directory.AddPeer(swarm.Locate([]byte(contact.ID)), contact.Undialable, s.peers[swarm.PeerIndex(len(s.contacts))] != nil)
		s.contacts = append(s.contacts, info)
	}
	var joining []swarm.PeerIndex
	for _, transition := range update.Transitions {
		if p := s.peers[transition.Peer]; p != nil {
			if p.state = transition.State; transition.LosesAddrs {
				p.clearAddrs()
			}
		}
		isOnline := transition.State == swarm.Online || transition.State == swarm.Unreachable
		if wasOnline := s.directory.IsOnline(transition.Peer); wasOnline && !isOnline {
			s.directory.RemovePeer(transition.Peer, now)
		} else if !wasOnline && isOnline {
			joining = append(joining, transition.Peer)
		}
	}
	if isFirst {
		s.directory.StartNetwork(joining)
	} else {
		s.directory.JoinPeers(joining, now)
	}
	s.blockedNodes = update.BlockedNodes
	s.slowdown.Store(new(update.Slowdown))
	return nil
}

// ListConnections returns the open connections of all peers.
func (s *Shard) ListConnections() []*Connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

// ReadRecords implements swarm.Shard.
func (s *Shard) ReadRecords(_ context.Context, queries []swarm.RecordQuery) ([][]bool, error) {
	held := make([][]bool, len(queries))
	for queryIndex, query := range queries {
		p := s.GetPeer(query.Peer)
		if p == nil {
			return nil, fmt.Errorf("peer %d is not in this shard", query.Peer)
		}
		for _, key := range query.Keys {
			if !s.config.IsSampled(key) {
				return nil, fmt.Errorf("key %x is not sampled, so no exact record of it exists", key)
			}
		}
		var err error
		if held[queryIndex], err = p.hasRecords(query.Node, query.Keys); err != nil {
			return nil, err
		}
	}
	return held, nil
}
