package keystore

import (
	"sync"
	"sync/atomic"
	"time"
)

// SyncPhase names a step of a sync.
type SyncPhase string

// The phases. A sync on a disk with little free space alternates between the first two.
const (
	SyncReading   SyncPhase = "reading"
	SyncComparing SyncPhase = "comparing"
	SyncAdding    SyncPhase = "adding"
	SyncRemoving  SyncPhase = "removing"
)

// SyncProgress describes a running sync.
type SyncProgress struct {
	StartedAt time.Time
	Phase     SyncPhase
	// PhaseShare is the finished share of Phase, 0 to 1. It is 0 while reading, because the input's length is unknown.
	PhaseShare float64
	// ListedKeys counts the keys read so far, repeats included.
	ListedKeys int64
}

// GetSyncProgress returns the progress of the running sync, if there is one.
func (s *Store) GetSyncProgress() (progress SyncProgress, isRunning bool) {
	plan := s.activeSync.Load()
	if plan == nil {
		return progress, false
	}
	plan.progress.mutex.Lock()
	defer plan.progress.mutex.Unlock()
	progress = plan.progress.current
	progress.ListedKeys = plan.progress.listedKeys.Load()
	return progress, true
}

// syncProgress is a SyncProgress that is safe for concurrent use.
type syncProgress struct {
	listedKeys atomic.Int64
	mutex      sync.Mutex
	current    SyncProgress
}

func (p *syncProgress) startPhase(phase SyncPhase) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.Phase, p.current.PhaseShare = phase, 0
}

func (p *syncProgress) addShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.PhaseShare = min(p.current.PhaseShare+share, 1)
}
