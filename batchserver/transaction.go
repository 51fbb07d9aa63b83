package batchserver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
)

// maxWriteBatchSize is the bytes of deletions after which a transaction commits them, to bound its memory.
const maxWriteBatchSize = 256 << 10

// transaction has exclusive access to one owner's records. Each commit writes
// records, index entries and the providerState atomically. Reads see the
// records as they were when the transaction started.
type transaction struct {
	store *Store
	owner recordOwner
	usage *usageCounters
	// now is the time at which the transaction started.
	now   int64
	state providerState
	// committedCount is state.RecordCount as it is in the database.
	committedCount int64
	// reservedRecords and reservedProviders are this owner's share of usage.
	reservedRecords, reservedProviders int64
	// scannedCount counts the records that scanRecords has read.
	scannedCount int64

	writes   *pebble.Batch
	iterator *pebble.Iterator
	// isPositioned is set once seekRecord has moved iterator.
	isPositioned bool
	keyBuffer    []byte
}

// runTransaction calls body, and discards the writes that body did not commit.
// The caller is inside runOperation.
func (s *Store) runTransaction(owner recordOwner, body func(*transaction) error) error {
	lock := &s.ownerLocks[maphash.Comparable(s.lockSeed, owner)%uint64(len(s.ownerLocks))]
	lock.Lock()
	defer lock.Unlock()
	usage := s.getUsageCounters(owner.partition)
	s.transactionSlots <- struct{}{}
	defer func() { <-s.transactionSlots }()

	t := &transaction{store: s, owner: owner, usage: usage, now: s.now().UnixMilli()}
	t.state.NextExpiry = math.MaxInt64
	_, err := readValue(s.database, owner.appendPrefix(nil, tagProvider), t.state.decodeFrom)
	if err != nil {
		return err
	}
	t.committedCount = t.state.RecordCount
	t.reservedRecords, t.reservedProviders = t.committedCount, min(t.committedCount, 1)
	if t.iterator, err = s.database.NewIter(nil); err != nil {
		return err
	}
	t.writes = s.database.NewBatch()

	err = body(t)

	t.usage.records.Add(t.committedCount - t.reservedRecords)
	t.usage.providers.Add(min(t.committedCount, 1) - t.reservedProviders)
	return errors.Join(err, t.iterator.Close(), t.writes.Close())
}

// scanRecords calls visit for each record of keyRange, expired or not, in keyspace order.
func (t *transaction) scanRecords(keyRange keyspace.Range, visit func(key []byte, expiry int64) error) error {
	t.iterator.SetBounds(t.owner.appendRecordKey(nil, keyRange.First, nil), getPrefixEnd(t.owner.appendRecordKey(nil, keyRange.Last, nil)))
	defer t.iterator.SetBounds(nil, nil)
	return t.store.visitEntries(t.iterator, func(databaseKey, value []byte) (bool, error) {
		t.scannedCount++
		var stored record
		if err := stored.decodeFrom(value); err != nil {
			return false, err
		}
		_, suffix := splitOwner(databaseKey)
		position := keyspace.Position(binary.BigEndian.Uint32(suffix))
		return true, visit(suffix[keyspace.PositionBits/8:], t.state.leases.getExpiry(position, stored))
	})
}

// scanRanges is scanRecords for several ranges.
func (t *transaction) scanRanges(ranges []keyspace.Range, visit func(key []byte, expiry int64) error) error {
	for _, keyRange := range ranges {
		if err := t.scanRecords(keyRange, visit); err != nil {
			return err
		}
	}
	return nil
}

// putRecord stores key until expiry or its current expiry, whichever is later.
// Calls are in keyspace order, after all scans. If a quota is reached, the error is a batch.Refusal.
func (t *transaction) putRecord(key []byte, expiry int64) error {
	position := keyspace.Locate(key)
	t.keyBuffer = t.owner.appendRecordKey(t.keyBuffer[:0], position, key)
	var buffer [64]byte
	if t.seekRecord(t.keyBuffer) {
		var stored record
		if err := stored.decodeFrom(t.iterator.Value()); err != nil {
			return err
		}
		expiry = max(expiry, t.state.leases.getExpiry(position, stored))
	} else if err := t.iterator.Error(); err != nil {
		return err
	} else if err := t.reserveRecord(); err != nil {
		return err
	} else if err := t.writes.Set(t.owner.appendIndexKey(buffer[:0], key), nil, nil); err != nil {
		return err
	}
	t.state.NextExpiry = min(t.state.NextExpiry, expiry)
	return t.writes.Set(t.keyBuffer, record{expiry, t.state.Generation}.appendTo(buffer[:0]), nil)
}

// seekRecord reports whether databaseKey exists. It seeks only if the iterator
// is before it, so consecutive new keys cost one seek in all.
func (t *transaction) seekRecord(databaseKey []byte) bool {
	if !t.isPositioned {
		t.isPositioned = true
		t.iterator.SetBounds(databaseKey, getPrefixEnd(t.owner.appendPrefix(nil, tagRecord)))
		t.iterator.SeekGE(databaseKey)
	} else if t.iterator.Valid() && bytes.Compare(t.iterator.Key(), databaseKey) < 0 {
		t.iterator.SeekGE(databaseKey)
	}
	return t.iterator.Valid() && bytes.Equal(t.iterator.Key(), databaseKey)
}

// reserveRecord counts one more record, or returns the batch.Refusal of the quota that it would exceed.
func (t *transaction) reserveRecord() error {
	config := &t.store.config
	if t.state.RecordCount >= config.MaxRecordsPerProvider {
		return t.refuseByQuota(batch.ReasonProviderQuota, config.MaxRecordsPerProvider, "records per provider")
	}
	if !reserveQuota(&t.usage.providers, &t.reservedProviders, 1, config.MaxProviders) {
		return t.refuseByQuota(batch.ReasonTotalQuota, config.MaxProviders, "providers")
	}
	if !reserveQuota(&t.usage.records, &t.reservedRecords, t.state.RecordCount+1, config.MaxRecords) {
		return t.refuseByQuota(batch.ReasonTotalQuota, config.MaxRecords, "records")
	}
	t.state.RecordCount++
	return nil
}

// reserveQuota raises reserved, a share of total, to required, and reports whether limit allowed it.
func reserveQuota(total *atomic.Int64, reserved *int64, required, limit int64) bool {
	for *reserved < required {
		if current := total.Load(); current >= limit {
			return false
		} else if total.CompareAndSwap(current, current+1) {
			*reserved++
		}
	}
	return true
}

// refuseByQuota returns the batch.Refusal for a quota, and warns the operator.
func (t *transaction) refuseByQuota(reason batch.Reason, limit int64, unit string) error {
	detail := fmt.Sprintf("the limit of %d %s is reached", limit, unit)
	t.store.quotaWarning.Do(func() { t.store.config.Logger.Warn("refusing records", "provider", t.state.info.ID, "cause", detail) })
	return batch.Refusal{Reason: reason, Detail: detail}
}

// deleteRecord deletes the record of key, which exists.
func (t *transaction) deleteRecord(key []byte) error {
	t.state.RecordCount--
	err := errors.Join(
		t.writes.Delete(t.owner.appendRecordKey(nil, keyspace.Locate(key), key), nil),
		t.writes.Delete(t.owner.appendIndexKey(nil, key), nil),
	)
	if err != nil || t.writes.Len() < maxWriteBatchSize {
		return err
	}
	return t.commitWrites(pebble.NoSync)
}

func (t *transaction) commitWrites(options *pebble.WriteOptions) error {
	if err := t.writeState(); err != nil {
		return err
	}
	if err := t.store.commitBatch(t.writes, options); err != nil {
		return err
	}
	t.committedCount = t.state.RecordCount
	t.writes.Reset()
	return nil
}

func (t *transaction) writeState() error {
	databaseKey := t.owner.appendPrefix(nil, tagProvider)
	if t.state.RecordCount == 0 {
		return t.writes.Delete(databaseKey, nil)
	}
	value, err := t.state.encodeValue()
	if err != nil {
		return err
	}
	return t.writes.Set(databaseKey, value, nil)
}
