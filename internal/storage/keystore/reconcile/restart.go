package reconcile

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// Attempt identifies a sync across the replicas of a keystore.
type Attempt struct {
	// ID is unique to the sync. A sync without one cannot start again.
	ID string
	// IsRestart tells that an earlier attempt with ID has started.
	IsRestart bool
	// RequestedAt, unless zero, makes the calls of RecordCall win that were committed after it. If those are not all known, the sync fails with ErrStartLost.
	RequestedAt time.Time
}

// restartMarker is the replicated ID of the last sync, for as long as no Put, Delete or Deny has been confirmed
// since its start. Overrides are not replicated, so only that sync can start again without undoing a call.
type restartMarker struct {
	replicas Replicas
	// isAbsent saves a Put or Delete the lock. It is false until the marker is read.
	isAbsent atomic.Bool
	// lock guards the other fields, and is taken before the keystore's locks. Unlike a mutex, it lets virtual time advance during a wait.
	lock     chan struct{}
	id       string
	isLoaded bool
}

func (m *restartMarker) acquireLock() (release func()) {
	m.lock <- struct{}{}
	return func() { <-m.lock }
}

// startAttempt is startPlan that checks and replaces the marker.
func (r *Reconciler) startAttempt(attempt Attempt) (*Plan, error) {
	if !r.config.IsReplicated && !attempt.IsRestart {
		plan, _, err := r.startPlan(attempt.RequestedAt)
		return plan, err
	}
	marker := &r.marker
	defer marker.acquireLock()()
	if err := marker.load(); err != nil {
		return nil, err
	}
	if attempt.IsRestart && (!r.config.IsReplicated || attempt.ID == "" || attempt.ID != marker.id) {
		return nil, ErrStartLost
	}
	// From here on, a call that overrides the plan waits for the lock before it is confirmed.
	marker.isAbsent.Store(false)
	if attempt.IsRestart {
		attempt.RequestedAt = time.Time{} // The marker shows that no call has followed.
	}
	plan, isOverridden, err := r.startPlan(attempt.RequestedAt)
	if err != nil {
		return nil, err
	} else if isOverridden {
		attempt.ID = "" // A restart would undo those calls.
	}
	if err := marker.save(attempt.ID); err != nil {
		plan.Close()
		return nil, err
	}
	return plan, nil
}

// ForbidRestart deletes the marker. It is called between the commit and the confirmation of a Put, Delete or Deny.
func (r *Reconciler) ForbidRestart() error {
	marker := &r.marker
	if !r.config.IsReplicated || marker.isAbsent.Load() {
		return nil
	}
	defer marker.acquireLock()()
	_ = marker.load() // An unread marker is deleted whether or not it exists.
	err := marker.save("")
	if errors.Is(err, tables.ErrClosed) {
		// ErrClosed would tell the caller that nothing was saved.
		err = fmt.Errorf("%w: the keystore is closed", base.ErrNotOwner)
	}
	marker.isAbsent.Store(err == nil)
	return err
}

func (m *restartMarker) load() (err error) {
	if !m.isLoaded {
		m.id, err = m.replicas.ReadSyncMarker()
		m.isLoaded = err == nil
	}
	return err
}

// save replaces the marker by id, or deletes it if id is empty.
func (m *restartMarker) save(id string) error {
	if m.isLoaded && m.id == id {
		return nil
	}
	// After a disk error the other replicas have the marker, and the next owner gets it from them.
	if err := m.replicas.WriteSyncMarker(id); errors.Is(err, base.ErrNotOwner) || errors.Is(err, tables.ErrClosed) {
		return err
	}
	m.id, m.isLoaded = id, true
	return nil
}
