package keystore

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

// syncMarkerName is the state entry of the syncMarker. Its namespace is that of no network.
const syncMarkerName = "/sync\x00restartable"

// ErrSyncStartLost is returned for a sync that could undo a call that was confirmed since its start.
var ErrSyncStartLost = errors.New("the node cannot tell which keys were provided or removed since the sync started")

// SyncAttempt identifies a sync across the replicas of a store.
type SyncAttempt struct {
	// ID is unique to the sync. A sync without one cannot start again.
	ID string
	// IsRestart tells that an earlier attempt with ID has started.
	IsRestart bool
}

// syncMarker is the replicated ID of the last sync, for as long as no Put, Delete or Deny has been confirmed
// since its start. Overrides are not replicated, so only that sync can start again without undoing a call.
type syncMarker struct {
	// isAbsent saves a Put or Delete the lock. It is false until the state entry is read.
	isAbsent atomic.Bool
	// lock guards the other fields, and is taken before Store.commitLock and stateLog.lock.
	lock     lock
	lockOnce sync.Once
	id       string
	isLoaded bool
}

func (m *syncMarker) acquireLock() {
	m.lockOnce.Do(func() { m.lock = newLock() })
	m.lock.acquire()
}

// startSyncAttempt is startSync that checks and replaces the marker.
func (s *Store) startSyncAttempt(attempt SyncAttempt) (*SyncPlan, error) {
	if s.replicator == nil && !attempt.IsRestart {
		return s.startSync()
	}
	marker := &s.syncMarker
	marker.acquireLock()
	defer marker.lock.release()
	if err := s.loadSyncMarker(); err != nil {
		return nil, err
	}
	if attempt.IsRestart && (s.replicator == nil || attempt.ID == "" || attempt.ID != marker.id) {
		return nil, ErrSyncStartLost
	}
	// From here on, a call that overrides the plan waits for the lock before it is confirmed.
	marker.isAbsent.Store(false)
	plan, err := s.startSync()
	if err != nil {
		return nil, err
	}
	if err := s.saveSyncMarker(attempt.ID); err != nil {
		plan.Close()
		return nil, err
	}
	return plan, nil
}

// forbidSyncRestart deletes the marker. It is called between the commit and the confirmation of a Put, Delete or Deny.
func (s *Store) forbidSyncRestart() error {
	marker := &s.syncMarker
	if s.replicator == nil || marker.isAbsent.Load() {
		return nil
	}
	marker.acquireLock()
	defer marker.lock.release()
	_ = s.loadSyncMarker() // An unread marker is deleted whether or not it exists.
	err := s.saveSyncMarker("")
	if errors.Is(err, ErrClosed) {
		// ErrClosed would tell the caller that nothing was saved.
		err = fmt.Errorf("%w: the keystore is closed", ErrNotOwner)
	}
	marker.isAbsent.Store(err == nil)
	return err
}

func (s *Store) loadSyncMarker() error {
	if s.syncMarker.isLoaded {
		return nil
	}
	entries, err := s.collectState()
	s.syncMarker.id, s.syncMarker.isLoaded = string(entries[syncMarkerName]), err == nil
	return err
}

// saveSyncMarker replaces the marker by id, or deletes it if id is empty.
func (s *Store) saveSyncMarker(id string) error {
	if s.syncMarker.isLoaded && s.syncMarker.id == id {
		return nil
	}
	var value []byte
	if id != "" {
		value = []byte(id)
	}
	// After a disk error the Replicator has the entry, from which the next owner gets it.
	if err := s.WriteState(map[string][]byte{syncMarkerName: value}); errors.Is(err, ErrNotOwner) || errors.Is(err, ErrClosed) {
		return err
	}
	s.syncMarker.id, s.syncMarker.isLoaded = id, true
	return nil
}
