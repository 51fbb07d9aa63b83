// Package connpool owns the connection cap, the dial rate and the bandwidth
// limit. Limiter enforces them independently of libp2p. Pool applies them to a
// libp2p host: it dials, shares, reuses and evicts connections.
package connpool

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/network/permits"
	"github.com/keysweep/keysweep/internal/network/transport"
)

const (
	// dialWindow is the time over which MaxDialRate dials are spread. Its excess
	// over one second covers pacerSlack and the jitter between a dial's
	// admission and its arrival at the peer.
	dialWindow = 1100 * time.Millisecond
	// writeRound is the longest wait for bandwidth when every connection writes MaxWriteSize bytes at a time.
	writeRound = 2 * time.Second
)

// Limits configures a Limiter.
type Limits struct {
	// MaxConnections caps open connections, dials in progress included. It is at least 1.
	MaxConnections int
	// MaxDialRate caps the peers dialled in any one-second window. It is positive.
	MaxDialRate float64
	// MaxBandwidth caps the bytes sent per second. 0 is unlimited.
	MaxBandwidth int64
	// YieldDial is called before a dial that had to wait for MaxDialRate. It may block briefly, and may be nil.
	YieldDial func()
}

// Limiter enforces Limits and counts their use. Waiters are served in FIFO
// order. It starts no goroutine and is safe for concurrent use.
type Limiter struct {
	limits         atomic.Pointer[Limits]
	permits        *permits.Semaphore
	dialPacer      *pacer
	bandwidthPacer *pacer

	dials, streams, bytesSent, bytesReceived, overheadBytes atomic.Uint64
}

// NewLimiter returns a Limiter with no open connection.
func NewLimiter(limits Limits) *Limiter {
	l := &Limiter{permits: permits.NewSemaphore(0)}
	l.dialPacer = newPacer(func(dialCount int) time.Duration { return time.Duration(dialCount) * l.getLimits().getDialSpacing() }, limits.YieldDial)
	l.bandwidthPacer = newPacer(func(byteCount int) time.Duration { return l.getLimits().getWriteTime(byteCount) }, nil)
	l.SetLimits(limits)
	return l
}

// SetLimits replaces the limits, except YieldDial. Calls must not overlap.
func (l *Limiter) SetLimits(limits Limits) {
	l.storeLimits(limits)
	l.permits.SetLimit(limits.MaxConnections)
}

// storeLimits replaces the limits, and applies their rates to the calls that wait.
func (l *Limiter) storeLimits(limits Limits) {
	l.limits.Store(&limits)
	l.dialPacer.notifyRateChange()
	l.bandwidthPacer.notifyRateChange()
}

func (l *Limiter) getLimits() *Limits { return l.limits.Load() }

func (l *Limits) getDialSpacing() time.Duration {
	dialRate := l.MaxDialRate
	if dialRate > 1 {
		dialRate = math.Floor(dialRate)
	}
	return time.Duration(float64(dialWindow) / dialRate)
}

func (l *Limits) getWriteTime(byteCount int) time.Duration {
	if l.MaxBandwidth == 0 {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(l.MaxBandwidth) * float64(time.Second))
}

// AcquireConnection waits for a permit under the cap. After a nil result the
// caller must call ReleaseConnection once.
func (l *Limiter) AcquireConnection(ctx context.Context) error { return l.permits.Acquire(ctx, 1) }

// ReleaseConnection returns a permit. The connection must be closed by then.
func (l *Limiter) ReleaseConnection() { l.permits.Release(1) }

// WaitForDial waits until the dial rate admits one dial, and counts it. The
// caller already holds a permit and dials at once.
func (l *Limiter) WaitForDial(ctx context.Context) error {
	if err := l.dialPacer.waitForTurn(ctx, 1); err != nil {
		return err
	}
	l.dials.Add(1)
	return nil
}

// WaitForBandwidth waits until the bandwidth limit admits byteCount bytes, and counts them.
func (l *Limiter) WaitForBandwidth(ctx context.Context, byteCount int) error {
	if l.getLimits().MaxBandwidth > 0 {
		if err := l.bandwidthPacer.waitForTurn(ctx, byteCount); err != nil {
			return err
		}
	}
	l.bytesSent.Add(uint64(byteCount))
	l.overheadBytes.Add(writeOverheadSize)
	return nil
}

// MaxWriteSize returns the most bytes to pass to one WaitForBandwidth call, so
// that no other stream waits long enough for its peer's idle timeout.
func (l *Limiter) MaxWriteSize() int {
	limits := l.getLimits()
	if limits.MaxBandwidth == 0 {
		return math.MaxInt32
	}
	share := float64(limits.MaxBandwidth) * writeRound.Seconds() / float64(limits.MaxConnections)
	return int(min(max(share, 1), math.MaxInt32))
}

// MaxBandwidth returns the current Limits.MaxBandwidth.
func (l *Limiter) MaxBandwidth() int64 { return l.getLimits().MaxBandwidth }

// CountStream counts an opened stream.
func (l *Limiter) CountStream() {
	l.streams.Add(1)
	l.overheadBytes.Add(streamOverheadSize)
}

// CountOverhead counts bytes that are not part of a message.
func (l *Limiter) CountOverhead(byteCount int) { l.overheadBytes.Add(uint64(byteCount)) }

// CountReceived counts message bytes that were read from a stream.
func (l *Limiter) CountReceived(byteCount int) { l.bytesReceived.Add(uint64(byteCount)) }

// Usage returns the counters. MaxSessions is the cap, and RecordSize is left to the caller.
func (l *Limiter) Usage() transport.Usage {
	limits, connections := l.getLimits(), l.permits.Usage()
	return transport.Usage{
		Connections:       connections.Held,
		PeakConnections:   connections.Peak,
		MaxConnections:    limits.MaxConnections,
		CapSource:         transport.CapConfigured,
		MaxBandwidth:      limits.MaxBandwidth,
		MaxSessions:       limits.MaxConnections,
		DialRate:          1 / max(limits.getDialSpacing(), 1).Seconds(),
		Dials:             l.dials.Load(),
		Streams:           l.streams.Load(),
		BytesSent:         l.bytesSent.Load(),
		BytesReceived:     l.bytesReceived.Load(),
		OverheadBytes:     l.overheadBytes.Load(),
		ConnectionWaiters: connections.Waiters,
		DialWaiters:       int(l.dialPacer.waiters.Load()),
		BandwidthWaiters:  int(l.bandwidthPacer.waiters.Load()),
	}
}
