package memory

import (
	"bytes"
	"context"
	"os"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// packet is the data of one write, or else the error that ends the stream.
type packet struct {
	data      []byte
	err       error
	arrivesAt time.Time
}

// pipeEnd is one end of a stream with the peer's RTT. Writes never block, because the senders bound their unacknowledged data.
type pipeEnd struct {
	// ctx ends when the stream is reset.
	ctx      context.Context
	remote   *model.Connection
	opposite *pipeEnd
	// changed wakes the reader after a change of the fields below.
	changed chan struct{}
	// unread and timer belong to the reader.
	unread []byte
	timer  *time.Timer

	mutex        sync.Mutex
	inbound      []packet
	readDeadline time.Time
}

func newPipe(ctx context.Context, remote *model.Connection) *pipeEnd {
	first := &pipeEnd{ctx: ctx, remote: remote, changed: make(chan struct{}, 1)}
	first.opposite = &pipeEnd{ctx: ctx, remote: remote, changed: make(chan struct{}, 1), opposite: first}
	return first
}

func (e *pipeEnd) Write(data []byte) (int, error) {
	if e.ctx.Err() != nil {
		return 0, context.Cause(e.ctx)
	}
	e.sendPacket(packet{data: bytes.Clone(data)})
	return len(data), nil
}

func (e *pipeEnd) sendEnd(err error) { e.sendPacket(packet{err: err}) }

func (e *pipeEnd) sendPacket(sent packet) {
	if e.remote.IsSilenced() || e.ctx.Err() != nil {
		return
	}
	e.remote.Peer.AddCounters(e.remote.Node, swarm.Counters{Bytes: int64(len(sent.data))})
	sent.arrivesAt = time.Now().Add(e.remote.Peer.GetRTT() / 2)
	e.opposite.updateState(func() { e.opposite.inbound = append(e.opposite.inbound, sent) })
}

func (e *pipeEnd) updateState(change func()) {
	e.mutex.Lock()
	change()
	e.mutex.Unlock()
	select {
	case e.changed <- struct{}{}:
	default:
	}
}

func (e *pipeEnd) Read(buffer []byte) (count int, err error) {
	if len(e.unread) == 0 && len(buffer) > 0 {
		e.unread, err = e.receivePacket()
	}
	count = copy(buffer, e.unread)
	e.unread = e.unread[count:]
	return count, err
}

// receivePacket waits for the next packet's arrival.
func (e *pipeEnd) receivePacket() ([]byte, error) {
	for e.ctx.Err() == nil {
		arrived, wakeAt := e.takePacket(time.Now())
		if arrived != nil {
			return arrived.data, arrived.err
		}
		var wake <-chan time.Time
		if !wakeAt.IsZero() {
			if e.timer == nil {
				e.timer = time.NewTimer(0)
			}
			e.timer.Reset(time.Until(wakeAt))
			wake = e.timer.C
		}
		select {
		case <-wake:
		case <-e.changed:
		case <-e.ctx.Done():
		}
	}
	return nil, context.Cause(e.ctx)
}

// takePacket returns the result of a read, or else the time at which there will be one, if that is known.
func (e *pipeEnd) takePacket(now time.Time) (arrived *packet, wakeAt time.Time) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if wakeAt = e.readDeadline; len(e.inbound) > 0 && !e.remote.IsSilenced() {
		if first := e.inbound[0]; !first.arrivesAt.After(now) {
			if first.err == nil {
				e.inbound[0], e.inbound = packet{}, e.inbound[1:]
			}
			return &first, now
		} else if wakeAt.IsZero() || first.arrivesAt.Before(wakeAt) {
			wakeAt = first.arrivesAt
		}
	}
	if !wakeAt.IsZero() && !wakeAt.After(now) {
		return &packet{err: os.ErrDeadlineExceeded}, now
	}
	return nil, wakeAt
}

func (e *pipeEnd) SetReadDeadline(deadline time.Time) error {
	e.updateState(func() { e.readDeadline = deadline })
	return nil
}

func (e *pipeEnd) SetDeadline(deadline time.Time) error { return e.SetReadDeadline(deadline) }
func (e *pipeEnd) SetWriteDeadline(time.Time) error     { return nil }
