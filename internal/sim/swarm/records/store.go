// Package records is a simulated peer's provider store: exact times of receipt for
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
	// restored lists the providers of which the store claims every key outside the sample.
	restored []peer.ID
	// receiptTimes maps a 64-bit hash of the provider and a sampled key to Unix nanoseconds.
	receiptTimes map[uint64]int64
	filter       hashSet
	// hashBuffer is the argument of filter.addHashes.
	hashBuffer [64]uint64
}

// hashSet holds the records outside the sample. filter documents its methods.
type hashSet interface {
	advanceEpoch(epoch int64)
	addHashes(hashes []uint64, receivedEpoch int64)
	findAge(hash uint64) int64
	clearHashes()
}

// NewStore returns an empty store. It allocates its filter on first use.
func NewStore(config *swarm.Config) *Store {
	const recordsPerKey = 21
	unsampledKeys := float64(config.ExpectedKeys) * (1 - config.SampleRate)
	capacity := int(unsampledKeys * recordsPerKey / float64(max(config.Population.Peers, recordsPerKey)))
	var unsampled hashSet = &filter{initialCapacity: capacity}
	if config.Population.CompactFilters {
		unsampled = &compactFilter{capacity: capacity}
	}
	return &Store{
		config:       config,
		ttl:          int64(config.Compress(config.RecordTTL)),
		receiptTimes: make(map[uint64]int64),
		filter:       unsampled,
	}
}

func (s *Store) getEpoch(at time.Time) int64 { return at.UnixNano() / (s.ttl / epochsPerTTL) }

// AddRecords stores or renews provider's records of keys. receivedAt is not in the future.
func (s *Store) AddRecords(provider peer.ID, receivedAt time.Time, keys ...[]byte) {
	providerHash, epoch := xxhash.Sum64String(string(provider)), s.getEpoch(receivedAt)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !slices.Contains(s.providers, provider) {
		s.providers = append(s.providers, provider)
	}
	s.filter.advanceEpoch(s.getEpoch(time.Now()))
	for chunk := range slices.Chunk(keys, len(s.hashBuffer)) {
		unsampled := s.hashBuffer[:0]
		for _, key := range chunk {
			if hash, sampled := s.config.HashKey(key); sampled {
				s.receiptTimes[hash^providerHash] = receivedAt.UnixNano()
			} else if !s.config.HidesRecords {
				unsampled = append(unsampled, hash^providerHash)
			}
		}
		s.filter.addHashes(unsampled, epoch)
	}
}

// RestoreRecords stores provider's records of sampled keys, and claims all of its other keys from now on.
func (s *Store) RestoreRecords(provider peer.ID, keys [][]byte) {
	s.AddRecords(provider, time.Now(), keys...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.restored = append(s.restored, provider)
}

// Record is an unexpired provider record.
type Record struct {
	Provider peer.ID
	// ReceivedAt is in Unix nanoseconds. The filter rounds it down to the start of an epoch.
	ReceivedAt int64
}

// ListRecords returns the records of key.
func (s *Store) ListRecords(key []byte) (records []Record) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter.advanceEpoch(s.getEpoch(now))
	for _, provider := range s.providers {
		if receivedAt, isHeld := s.findRecord(provider, key, now); isHeld {
			records = append(records, Record{provider, receivedAt})
		}
	}
	return records
}

// HasRecords reports for each of keys whether ListRecords names provider.
func (s *Store) HasRecords(provider peer.ID, keys [][]byte) []bool {
	held, now := make([]bool, len(keys)), time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.filter.advanceEpoch(s.getEpoch(now))
	if slices.Contains(s.providers, provider) {
		for index, key := range keys {
			_, held[index] = s.findRecord(provider, key, now)
		}
	}
	return held
}

// findRecord returns Record.ReceivedAt, and whether the record exists and is unexpired.
func (s *Store) findRecord(provider peer.ID, key []byte, now time.Time) (receivedAt int64, isHeld bool) {
	keyHash, sampled := s.config.HashKey(key)
	hash := keyHash ^ xxhash.Sum64String(string(provider))
	switch {
	case sampled:
		receivedAt = s.receiptTimes[hash]
	case slices.Contains(s.restored, provider):
		receivedAt = now.UnixNano()
	default:
		receivedAt = (s.getEpoch(now) - s.filter.findAge(hash)) * (s.ttl / epochsPerTTL)
	}
	return receivedAt, now.UnixNano()-receivedAt < s.ttl
}

// Clear deletes all records.
func (s *Store) Clear() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.providers, s.restored, s.receiptTimes = nil, nil, make(map[uint64]int64)
	s.filter.clearHashes()
}
