package batchserver

import (
	"cmp"
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxProvidersPerKey bounds the records that one GetProviders call reads.
const maxProvidersPerKey = 256

// Server is one lookup peer's records and its handler of the batch protocol. It
// is safe for concurrent use, and needs no closing.
type Server struct {
	store     *Store
	partition partitionID
	observe   func(provider peer.ID) StreamObserver
	streams   streamLimiter
}

// Usage counts what the quotas of Config limit.
type Usage struct {
	Records, Providers int64
}

// NewServer returns the server of the records that the peer self has in s.
// observe, unless nil, is called for each accepted stream before its first message.
func (s *Store) NewServer(self peer.ID, observe func(provider peer.ID) StreamObserver) *Server {
	return &Server{store: s, partition: partitionID(hashPeerID(self)), observe: observe}
}

// Usage returns the current counts without blocking.
func (s *Server) Usage() Usage {
	usage := s.store.getUsageCounters(s.partition)
	return Usage{Records: usage.records.Load(), Providers: usage.providers.Load()}
}

// AddProvider stores records that arrived as stock ADD_PROVIDER frames. The
// caller has checked that provider sent them, and keeps its addresses. The
// write is not synced. If a quota is reached, the keys that fit are stored and
// an error is returned.
func (s *Server) AddProvider(provider peer.ID, keys ...[]byte) error {
	receiveTimes := make(map[string]time.Time, len(keys))
	now := s.store.now()
	for _, key := range keys {
		receiveTimes[string(key)] = now
	}
	return s.addStockRecords(provider, receiveTimes)
}

// addStockRecords stores each key of receiveTimes for one TTL from its time.
func (s *Server) addStockRecords(provider peer.ID, receiveTimes map[string]time.Time) error {
	positions := make(map[string]keyspace.Position, len(receiveTimes))
	for key := range receiveTimes {
		positions[key] = keyspace.Locate([]byte(key))
	}
	keys := slices.SortedFunc(maps.Keys(positions), func(a, b string) int {
		return cmp.Or(cmp.Compare(positions[a], positions[b]), cmp.Compare(a, b))
	})
	return s.runTransaction(provider, func(t *transaction) (err error) {
		// A new key beyond the quota must not prevent the refresh of a stored one.
		for _, key := range keys {
			err = cmp.Or(err, t.putRecord([]byte(key), receiveTimes[key].Add(s.store.config.RecordTTL).UnixMilli()))
		}
		return errors.Join(err, t.commitWrites(pebble.NoSync))
	})
}

func (s *Server) getOwner(provider peer.ID) recordOwner {
	return recordOwner{s.partition, providerID(hashPeerID(provider))}
}

func (s *Server) runTransaction(provider peer.ID, body func(*transaction) error) error {
	owner := s.getOwner(provider)
	return s.store.runOperation(func() error {
		return s.store.runTransaction(owner, func(t *transaction) error {
			t.state.info.ID = provider
			return body(t)
		})
	})
}

// GetProviders returns the providers that have an unexpired record of key, with
// the addresses of their last batch request. Of more than 256 it returns a random subset.
func (s *Server) GetProviders(key []byte) ([]peer.AddrInfo, error) {
	var providers []peer.AddrInfo
	prefix := appendIndexPrefix(nil, s.partition, key)
	remaining := maxProvidersPerKey
	visit := func(databaseKey, _ []byte) (bool, error) {
		if remaining--; remaining < 0 {
			return false, nil
		}
		info, isUnexpired, err := s.readRecord(recordOwner{s.partition, providerID(databaseKey[len(prefix):])}, key)
		if isUnexpired {
			providers = append(providers, info)
		}
		return true, err
	}
	err := s.store.runOperation(func() error {
		start := binary.BigEndian.AppendUint64(slices.Clip(prefix), rand.Uint64())
		return errors.Join(s.store.scanEntries(start, getPrefixEnd(prefix), visit), s.store.scanEntries(prefix, start, visit))
	})
	return providers, err
}

// readRecord reports whether owner has an unexpired record of key. It reads
// the leases before the record: in the other order, a concurrent renewal could
// delete an expired record and add a lease that appears to extend it.
func (s *Server) readRecord(owner recordOwner, key []byte) (info peer.AddrInfo, isUnexpired bool, err error) {
	now := s.store.now().UnixMilli()
	var state providerState
	found, err := readValue(s.store.database, owner.appendPrefix(nil, tagProvider), state.decodeFrom)
	if !found || err != nil {
		return state.info, false, err
	}
	var stored record
	position := keyspace.Locate(key)
	found, err = readValue(s.store.database, owner.appendRecordKey(nil, position, key), stored.decodeFrom)
	return state.info, found && err == nil && state.leases.getExpiry(position, stored) > now, err
}
