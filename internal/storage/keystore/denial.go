package keystore

import (
	"context"
	"iter"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Denial is a key that no call can save until Allow.
type Denial struct {
	Key      []byte
	DeniedAt time.Time
}

// Deny removes and denies keys atomically. A key that is already denied keeps its time. It works when the free space is too low for Put.
func (s *Store) Deny(ctx context.Context, keys [][]byte, now time.Time) (Counts, error) {
	return s.writeKeys(ctx, keys, &request{operation: denyKeys, deniedAt: now})
}

// Allow ends the denial of keys, and saves those that a dataset holds.
func (s *Store) Allow(ctx context.Context, keys [][]byte) (Counts, error) {
	return s.AllowAdmitted(ctx, keys, nil)
}

// AllowAdmitted is Allow with the admit function of PutAdmitted.
func (s *Store) AllowAdmitted(ctx context.Context, keys [][]byte, admit func(newKeyCount int) error) (Counts, error) {
	return s.writeKeys(ctx, keys, &request{operation: allowKeys, admit: admit})
}

// countHeldDenials counts the keys of r that are denied, and that a dataset holds in current.
func (s *Store) countHeldDenials(ctx context.Context, current *memtable.View, r *request) (count int, err error) {
	r.holderLookup = nil
	if err := s.lookUpRequest(ctx, current, r); err != nil {
		return 0, err
	}
	for keyIndex, e := range r.keys.Entries {
		if r.getHolders(keyIndex).hasOther && s.catalog.isDenied(e.Position, r.keys.Key(keyIndex)) {
			count++
		}
	}
	return count, nil
}

// FindDenial returns when key was denied, or the zero time.
func (s *Store) FindDenial(key []byte) (deniedAt time.Time, err error) {
	if err := s.loadCatalog(); err != nil {
		return deniedAt, err
	}
	if found, isDenied := s.catalog.findDenial(keyspace.Locate(key), key); isDenied {
		deniedAt = found.getTime()
	}
	return deniedAt, nil
}

// ListDenials yields the denials in no order. One that changes meanwhile may or may not appear.
func (s *Store) ListDenials() iter.Seq2[Denial, error] {
	return func(yield func(Denial, error) bool) {
		if err := s.loadCatalog(); err != nil {
			yield(Denial{}, err)
			return
		}
		// Go allows changes to a map between two steps of its iteration.
		s.catalog.mutex.RLock()
		defer s.catalog.mutex.RUnlock()
		yieldUnlocked := func(listed denial) bool {
			s.catalog.mutex.RUnlock()
			defer s.catalog.mutex.RLock()
			return yield(Denial{[]byte(listed.key), listed.getTime()}, nil)
		}
		for _, denials := range s.catalog.denials {
			for _, listed := range denials {
				if !yieldUnlocked(listed) {
					return
				}
			}
		}
	}
}
