package batchserver

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/batch"
)

// streamLimiter bounds the open streams. The zero value is ready for use.
type streamLimiter struct {
	mutex sync.Mutex
	slots map[*streamSlot]bool
}

// streamSlot is an admitted stream. The limiter's mutex guards isBusy and idleSince.
type streamSlot struct {
	limiter   *streamLimiter
	provider  peer.ID
	stream    Stream
	isBusy    bool
	idleSince time.Time
}

// acquireSlot admits stream, or returns nil. At maxStreams it evicts the stream that has been idle longest.
func (l *streamLimiter) acquireSlot(provider peer.ID, stream Stream) *streamSlot {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var victim *streamSlot
	providerCount, oldest := 0, time.Now().Add(-minEvictionIdleTime)
	for slot := range l.slots {
		if slot.provider == provider {
			providerCount++
		}
		if !slot.isBusy && slot.idleSince.Before(oldest) {
			victim, oldest = slot, slot.idleSince
		}
	}
	isFull := len(l.slots) == maxStreams
	switch {
	case providerCount == maxStreamsPerProvider || isFull && victim == nil:
		return nil
	case isFull:
		delete(l.slots, victim)
		_ = victim.stream.SetReadDeadline(time.Now()) // Fails only if the stream has ended.
	case l.slots == nil:
		l.slots = map[*streamSlot]bool{}
	}
	slot := &streamSlot{limiter: l, provider: provider, stream: stream, idleSince: time.Now()}
	l.slots[slot] = true
	return slot
}

// extendReadDeadline allows another message, unless the stream was evicted or has exceeded requestTimeout.
func (s *streamSlot) extendReadDeadline() error {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	if idleTime := time.Since(s.idleSince); idleTime > requestTimeout || !s.limiter.slots[s] {
		return fmt.Errorf("no request for %v: %w", idleTime, os.ErrDeadlineExceeded)
	}
	return s.stream.SetReadDeadline(time.Now().Add(batch.IdleTimeout))
}

func (s *streamSlot) setBusy(isBusy bool) {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	s.isBusy, s.idleSince = isBusy, time.Now()
}

func (s *streamSlot) release() {
	s.limiter.mutex.Lock()
	defer s.limiter.mutex.Unlock()
	delete(s.limiter.slots, s)
}
