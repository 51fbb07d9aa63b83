package memory

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/batch"
)

// pipeCapacity is the number of writes that one direction of a stream buffers.
const pipeCapacity = 16

// batchStream connects the real batch client to the peer's real handler, with the peer's RTT.
type batchStream struct {
	client *batch.Client
	// reset fails the reads and writes of both ends.
	reset  context.CancelFunc
	server sync.WaitGroup
}

// runBatchClient passes the session's batch client to use, and ends its stream after an error.
func (s *session) runBatchClient(ctx context.Context, use func(*batch.Client) error) error {
	err := s.waitForPeer(ctx, 0)
	if err == nil {
		if s.batchStream == nil {
			s.batchStream = s.openBatchStream()
		}
		defer context.AfterFunc(ctx, s.batchStream.reset)()
		err = use(s.batchStream.client)
	}
	if err != nil {
		s.closeBatchStream()
		return cmp.Or(ctx.Err(), err)
	}
	return nil
}

func (s *session) openBatchStream() *batchStream {
	s.network.limiter.CountStream()
	requests, replies := make(chan packet, pipeCapacity), make(chan packet, pipeCapacity)
	ctx, reset := context.WithCancel(context.Background())
	nodeEnd := &pipeEnd{ctx: ctx, session: s, inbound: replies, outbound: requests, isNode: true}
	opened := &batchStream{reset: reset, client: batch.NewClient(nodeEnd, batch.ClientConfig{Addrs: s.network.Addrs(), RPCTimeout: s.network.config.RPCTimeout})}
	opened.server.Go(func() {
		defer close(replies)
		// The client receives the handler's error as a refusal or the end of the stream.
		_ = s.connection.Peer.ServeBatch(ctx, s.network.self, &pipeEnd{ctx: ctx, session: s, inbound: requests, outbound: replies})
	})
	return opened
}

// closeBatchStream ends the batch stream, if any, and waits for its handler, which uses s.connection.
func (s *session) closeBatchStream() {
	if s.batchStream != nil {
		s.batchStream.reset()
		s.batchStream.server.Wait()
		s.batchStream = nil
	}
}

type packet struct {
	data      []byte
	arrivesAt time.Time
}

// pipeEnd is one end of a stream. The node's end applies the bandwidth limit and
// the RPC timeout. The peer's end ignores deadlines, because it ends with the node's.
type pipeEnd struct {
	ctx      context.Context
	session  *session
	inbound  <-chan packet
	outbound chan<- packet
	isNode   bool
	unread   []byte
}

func (e *pipeEnd) Read(buffer []byte) (int, error) {
	for len(e.unread) == 0 {
		select {
		case next, isOpen := <-e.inbound:
			if !isOpen {
				return 0, cmp.Or(e.session.getError(e.ctx), io.EOF)
			}
			if err := e.session.waitForPeer(e.ctx, max(0, time.Until(next.arrivesAt))); err != nil {
				return 0, err
			}
			e.unread = next.data
			e.session.countBytes(len(next.data))
		case <-e.startTimeout():
			return 0, errTimeout
		case <-e.ctx.Done():
			return 0, e.ctx.Err()
		case <-e.session.connection.closed:
			return 0, errClosed
		}
	}
	count := copy(buffer, e.unread)
	e.unread = e.unread[count:]
	return count, nil
}

func (e *pipeEnd) Write(data []byte) (int, error) {
	if e.isNode {
		if err := e.session.waitForBandwidth(e.ctx, len(data)); err != nil {
			return 0, err
		}
	}
	select {
	case e.outbound <- packet{bytes.Clone(data), time.Now().Add(e.session.connection.Peer.GetRTT() / 2)}:
		return len(data), nil
	case <-e.startTimeout():
	case <-e.ctx.Done():
	case <-e.session.connection.closed:
	}
	return 0, cmp.Or(e.session.getError(e.ctx), errTimeout)
}

func (e *pipeEnd) startTimeout() <-chan time.Time {
	if !e.isNode {
		return nil
	}
	return time.After(e.session.network.config.RPCTimeout)
}

func (e *pipeEnd) SetReadDeadline(time.Time) error { return nil }

func (e *pipeEnd) SetWriteDeadline(time.Time) error { return nil }
