package keystore

import (
	"encoding/binary"
	"fmt"
	"hash/maphash"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// fingerprint stands for a key during one Sync: its position and a 64-bit hash with a secret seed.
type fingerprint struct {
	position keyspace.Position
	hash     [8]byte
}

// overrideSet makes a Put or a Delete during a Sync win over that Sync. keys
// and overflowed are guarded by Store.commitLock.
type overrideSet struct {
	// start is the last commit before the Sync. A key with a higher sequence needs no entry.
	start      Sequence
	seed       maphash.Seed
	capacity   int
	keys       map[fingerprint]struct{}
	overflowed bool
}

func (o *overrideSet) computeFingerprint(position keyspace.Position, key []byte) fingerprint {
	result := fingerprint{position: position}
	binary.BigEndian.PutUint64(result.hash[:], maphash.Bytes(o.seed, key))
	return result
}

// arbitrateChange reports whether r may change key, whose sequence is saved or
// 0. It records key if r overrides the Sync.
func (o *overrideSet) arbitrateChange(r *request, position keyspace.Position, key []byte, saved Sequence) bool {
	if r.fromSync {
		_, isOverridden := o.keys[o.computeFingerprint(position, key)]
		return !isOverridden && saved <= o.start
	}
	if r.deleting || 0 < saved && saved <= o.start {
		if !o.overflowed {
			o.keys[o.computeFingerprint(position, key)] = struct{}{}
			o.overflowed = len(o.keys) > o.capacity
		}
	}
	return true
}

// checkCapacity returns an error if an override was not recorded, so that the Sync may change nothing more.
func (o *overrideSet) checkCapacity() error {
	if o.overflowed {
		return fmt.Errorf("%w: more than %d keys were removed or provided again during the sync", ErrOverloaded, o.capacity)
	}
	return nil
}
