// Package records is a simulated peer's provider store: exact expiry times for
// the sampled keys, and a compact expiring filter for the rest.
package records

import (
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// Store holds one peer's records. It is safe for concurrent use.
type Store struct {
	config *swarm.Config
	ttl    int64

	mutex     sync.Mutex
	providers []peer.ID
	// expiries maps a 64-bit hash of the provider and a sampled key to Unix nanoseconds.
	expiries map[uint64]int64
	filter   filter
}

// NewStore returns an empty store. It allocates its filter on first use.
func NewStore(config *swarm.Config) *Store {
	const recordsPerKey = 21
	unsampledKeys := float64(config.ExpectedKeys) * (1 - config.SampleRate)
	return &Store{
		config:   config,
		ttl:      int64(config.Compress(config.RecordTTL)),
		expiries: make(map[uint64]int64),
		filter:   filter{initialCapacity: int(unsampledKeys * recordsPerKey / float64(max(config.Population.Peers, recordsPerKey)))},
	}
}

func (s *Store) getEpoch(at time.Time) int64 { return at.UnixNano() / (s.ttl / epochsPerTTL) }

// AddRecords stores or renews provider's records of keys. receivedAt is not in the future.
func (s *Store) AddRecords(provider peer.ID, receivedAt time.Time, keys ...[]byte) {
	providerHash, epoch, expiry := xxhash.Sum64String(string(provider)), s.getEpoch(receivedAt), receivedAt.UnixNano()+s.ttl
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.providers, provider) {
		s.providers = append(s.providers, provider)
	}
	s.filter.advanceEpoch(s.getEpoch(time.Now()))
	for _, key := range keys {
		if hash, sampled := s.config.HashKey(key); sampled {
			s.expiries[hash^providerHash] = expiry
		} else {
			s.filter.addHash(hash^providerHash, epoch)
		}
	}
}

// ListProviders returns the providers that have an unexpired record of key.
func (s *Store) ListProviders(key []byte) (providers []peer.ID) {
	keyHash, sampled := s.config.HashKey(key)
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter.advanceEpoch(s.getEpoch(now))
	for _, provider := range s.providers {
		hash := keyHash ^ xxhash.Sum64String(string(provider))
		if sampled && s.expiries[hash] > now.UnixNano() || !sampled && s.filter.hasHash(hash) {
			providers = append(providers, provider)
		}
	}
	return providers
}

// Clear deletes all records.
func (s *Store) Clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.providers, s.expiries, s.filter.segments = nil, make(map[uint64]int64), nil
}
