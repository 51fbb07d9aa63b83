package reconcile

import (
	"sync"
	"sync/atomic"
	"time"
)

// Phase names a step of a sync.
type Phase string

// The phases. A sync on a disk with little free space alternates between the first two.
const (
	Reading   Phase = "reading"
	Comparing Phase = "comparing"
	Adding    Phase = "adding"
	Removing  Phase = "removing"
)

// Progress describes a running sync.
type Progress struct {
	StartedAt time.Time
	Phase     Phase
	// PhaseShare is the finished share of Phase, 0 to 1. It is 0 while reading, because the input's length is unknown.
	PhaseShare float64
	// ListedKeys counts the keys read so far, repeats included.
	ListedKeys int64
}

// GetProgress returns the progress of the running sync, if there is one.
func (r *Reconciler) GetProgress() (progress Progress, isRunning bool) {
	plan := r.active.Load()
	if plan == nil {
		return progress, false
	}
	plan.progress.mutex.Lock()
	defer plan.progress.mutex.Unlock()
	progress = plan.progress.current
	progress.ListedKeys = plan.progress.listedKeys.Load()
	return progress, true
}

// sharedProgress is a Progress that is safe for concurrent use.
type sharedProgress struct {
	listedKeys atomic.Int64
	mutex      sync.Mutex
	current    Progress
}

func (p *sharedProgress) startPhase(phase Phase) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.Phase, p.current.PhaseShare = phase, 0
}

func (p *sharedProgress) addShare(share float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.current.PhaseShare = min(p.current.PhaseShare+share, 1)
}
