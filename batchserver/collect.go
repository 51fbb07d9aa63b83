package batchserver

import (
	"errors"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// collectionsPerTTL makes garbage collection hourly at a TTL of 48 h.
const collectionsPerTTL = 48

func (s *Store) runCollector() {
	for {
		if err := s.collectGarbage(); err != nil && !errors.Is(err, ErrClosed) {
			s.config.Logger.Error("garbage collection failed", "error", err)
		}
		select {
		case <-s.ctx.Done():
			return
		case <-time.After(s.config.RecordTTL / collectionsPerTTL):
		}
	}
}

// collectGarbage deletes expired records. It scans only the providers that may have one.
func (s *Store) collectGarbage() error {
	return s.runOperation(func() error {
		return s.scanProviders(func(owner recordOwner, state *providerState) error {
			if state.NextExpiry > s.now().UnixMilli() {
				return nil
			}
			return s.runTransaction(owner, (*transaction).deleteExpiredRecords)
		})
	})
}

func (t *transaction) deleteExpiredRecords() error {
	nextExpiry := int64(math.MaxInt64)
	err := t.scanRecords(keyspace.FullRange(), func(key []byte, expiry int64) error {
		if expiry <= t.now {
			return t.deleteRecord(key)
		}
		nextExpiry = min(nextExpiry, expiry)
		return nil
	})
	if err != nil {
		return err
	}
	t.state.NextExpiry = nextExpiry
	return t.commitWrites(pebble.NoSync)
}
