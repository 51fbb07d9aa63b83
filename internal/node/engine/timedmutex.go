package engine

import (
	"sync"
	"sync/atomic"
	"time"
)

// timedMutex is a mutex that records its longest hold.
type timedMutex struct {
	mutex sync.Mutex
	// readClock returns the time since any fixed instant.
	readClock func() time.Duration
	lockedAt  time.Duration
	maxHold   atomic.Int64
}

func (m *timedMutex) Lock() {
	m.mutex.Lock()
	m.lockedAt = m.readClock()
}

func (m *timedMutex) Unlock() {
	if hold := int64(m.readClock() - m.lockedAt); hold > m.maxHold.Load() {
		m.maxHold.Store(hold)
	}
	m.mutex.Unlock()
}

// GetMaxLockHold returns the longest time since Start for which one event kept all others from the planner.
func (e *Engine) GetMaxLockHold() time.Duration { return time.Duration(e.mutex.maxHold.Load()) }
