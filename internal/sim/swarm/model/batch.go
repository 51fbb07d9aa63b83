package model

import (
	"context"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/batchserver"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// ServeBatch runs the real batch handler on stream. ctx ends the delays of a slow peer.
func (p *Peer) ServeBatch(ctx context.Context, node peer.ID, stream batchserver.Stream) error {
	return p.batchServer.Load().ServeStream(node, throttledStream{stream, ctx, p})
}

// observeBatchStream is called before the handler tells the node that it accepted the stream.
func (p *Peer) observeBatchStream(node peer.ID) batchserver.StreamObserver {
	stream := p.OpenStream(node, time.Now())
	var observer batchserver.StreamObserver
	if p.shard.config.LogReceipts {
		observer.OnRenew = stream.logReceipt
	}
	observer.OnMessage = func(size int) { p.AddCounters(node, swarm.Counters{Messages: 1, AnnounceBytes: int64(size)}) }
	observer.OnStore = func(key []byte) {
		p.AddCounters(node, swarm.Counters{Records: 1})
		p.undelayedRecords.Add(1)
		if p.shard.config.LogReceipts {
			stream.logReceipt(key)
		}
	}
	return observer
}

// throttledStream applies a peer's slowdown and record rate by delaying its
// replies, because the handler holds locks while it calls the observer.
type throttledStream struct {
	batchserver.Stream
	ctx  context.Context
	peer *Peer
}

func (s throttledStream) Write(data []byte) (int, error) {
	if err := swarm.SleepFor(s.ctx, s.peer.reserveRecords(int(s.peer.undelayedRecords.Swap(0)))); err != nil {
		return 0, err
	}
	return s.Stream.Write(data)
}
