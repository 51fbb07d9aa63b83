package model

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/records"
)

// Peer is one simulated lookup peer. It is safe for concurrent use.
type Peer struct {
	Spec swarm.PeerSpec
	// Records stays empty if the peer speaks the batch protocol.
	Records *records.Store

	shard *Shard
	// batchServer is nil for a stock peer. clearCount numbers its replacements.
	batchServer atomic.Pointer[batchserver.Server]
	clearCount  atomic.Int64
	// The limiters are nil without a limit.
	recordLimiter, connectionLimiter *rate.Limiter
	// undelayedRecords counts the batch records whose delay no reply has waited for yet.
	undelayedRecords atomic.Int64

	// shard.mutex guards the fields below.
	state       swarm.State
	failedDials map[dialKey]bool
	ipUsages    map[peer.ID]*ipUsage
	load        load
}

// AddPeer creates an offline peer.
func (s *Shard) AddPeer(spec swarm.PeerSpec) *Peer {
	config := &s.config
	if spec.Class.RecordTTL > 0 {
		config = new(s.config)
		config.RecordTTL = spec.Class.RecordTTL
	}
	p := &Peer{
		Spec:              spec,
		Records:           records.NewStore(config),
		shard:             s,
		recordLimiter:     newLimiter(spec.Class.RecordRate),
		connectionLimiter: newLimiter(spec.Class.ConnectionRate),
		ipUsages:          make(map[peer.ID]*ipUsage),
		failedDials:       make(map[dialKey]bool),
	}
	p.clearRecords()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.peers[spec.Index] = p
	return p
}

// FindCloser returns the peers that the peer names in its reply to a query for key, closest first.
func (p *Peer) FindCloser(key []byte) []peer.AddrInfo {
	s, target := p.shard, swarm.Locate(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p.Spec.Class.FalseRouting {
		return listFalsePeers(target, s.contacts[p.Spec.Index].Addrs)
	}
	indexes := s.directory.FindClosest(p.Spec.Index, target, time.Now())
	closer := make([]peer.AddrInfo, len(indexes))
	for rank, index := range indexes {
		closer[rank] = s.contacts[index]
	}
	return closer
}

// UpdateMirror changes mirror, a subset of the peer's routing table, so that it
// is a subset again and holds the entries closest to key. It returns the changes.
func (p *Peer) UpdateMirror(mirror map[swarm.PeerIndex]bool, key []byte) (added, removed []peer.AddrInfo) {
	s, target := p.shard, swarm.Locate(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, index := range s.directory.FindClosest(p.Spec.Index, target, time.Now()) {
		if !mirror[index] {
			mirror[index], added = true, append(added, s.contacts[index])
		}
	}
	for index := range mirror {
		if !s.directory.HasEntry(p.Spec.Index, index) {
			delete(mirror, index)
			removed = append(removed, s.contacts[index])
		}
	}
	return added, removed
}

// StoreRecords stores records that arrived as ADD_PROVIDER frames.
func (p *Peer) StoreRecords(provider peer.ID, keys [][]byte) error {
	if p.Spec.Batch {
		return p.batchServer.Load().AddProvider(provider, keys...)
	}
	if share := p.Spec.Class.DiscardShare; share > 0 {
		keys = slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
			hash, _ := p.shard.config.HashKey(key)
			return float64(swarm.MixBits(hash+uint64(p.Spec.Index))) < share*(1<<64)
		})
	}
	if !p.Spec.Class.Discards {
		p.Records.AddRecords(provider, time.Now(), keys...)
	}
	return nil
}

// ListProviders returns the providers of key. Only those that used the batch protocol have addresses.
func (p *Peer) ListProviders(key []byte) (providers []peer.AddrInfo, err error) {
	if p.Spec.Batch {
		return p.batchServer.Load().GetProviders(key)
	}
	for _, record := range p.Records.ListRecords(key) {
		providers = append(providers, peer.AddrInfo{ID: record.Provider})
	}
	return providers, nil
}

// hasRecords is HasRecord for each of keys.
func (p *Peer) hasRecords(provider peer.ID, keys [][]byte) (held []bool, err error) {
	if !p.Spec.Batch {
		return p.Records.HasRecords(provider, keys), nil
	}
	held = make([]bool, len(keys))
	for index := 0; index < len(keys) && err == nil; index++ {
		held[index], err = p.HasRecord(provider, keys[index])
	}
	return held, err
}

// HasRecord reports whether ListProviders names provider.
func (p *Peer) HasRecord(provider peer.ID, key []byte) (bool, error) {
	providers, err := p.ListProviders(key)
	return slices.ContainsFunc(providers, func(info peer.AddrInfo) bool { return info.ID == provider }), err
}

// clearRecords gives a batch peer an empty partition of the shard's store. The previous one is collected as it expires.
func (p *Peer) clearRecords() {
	if p.Spec.Batch {
		partition := peer.ID(fmt.Sprint(p.clearCount.Add(1), "/", p.Spec.ID))
		p.batchServer.Store(p.shard.batchStore.NewServer(partition, p.observeBatchStream))
	}
	p.Records.Clear()
}
