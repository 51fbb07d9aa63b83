package sockets

import (
	"bytes"
	"context"
	"net"
	"time"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// delayQueueCapacity bounds the writes in flight. A peer sends only replies and flow control.
const delayQueueCapacity = 128

// delayQueue adds the whole RTT to what a peer sends, and keeps its order.
type delayQueue struct {
	ctx       context.Context
	delay     time.Duration
	notBefore time.Time
	packets   chan *packet
}

type packet struct {
	data        []byte
	destination net.Addr
	dueAt       time.Time
}

func newDelayQueue(ctx context.Context, delay time.Duration) *delayQueue {
	return &delayQueue{ctx: ctx, delay: delay, packets: make(chan *packet, delayQueueCapacity)}
}

func (q *delayQueue) enqueuePacket(data []byte, destination net.Addr) (int, error) {
	select {
	case q.packets <- &packet{bytes.Clone(data), destination, time.Now().Add(max(q.delay, time.Until(q.notBefore)))}:
		return len(data), nil
	case <-q.ctx.Done():
		return 0, net.ErrClosed
	}
}

// forwardPackets calls send for each packet when it is due, until the context ends.
func (q *delayQueue) forwardPackets(send func(packet)) {
	for {
		select {
		case next := <-q.packets:
			if swarm.SleepFor(q.ctx, time.Until(next.dueAt)) == nil {
				send(*next)
			}
		case <-q.ctx.Done():
			return
		}
	}
}

// recordThrottle applies a peer's slowdown and record rate to one stream.
type recordThrottle struct {
	endpoint *endpoint
	// pendingDelay collects delays that are too short for a timer.
	pendingDelay time.Duration
}

// waitForRecords returns how many of count records the peer handles before it resets the stream, once it has taken its time for them.
func (t *recordThrottle) waitForRecords(count int) int {
	admitted, delay := t.endpoint.peer.AdmitRecords(count)
	if t.pendingDelay += delay; t.pendingDelay >= time.Millisecond {
		_ = swarm.SleepFor(t.endpoint.shard.ctx, t.pendingDelay) // The stream fails next if the shard is closing.
		t.pendingDelay = 0
	}
	return admitted
}
