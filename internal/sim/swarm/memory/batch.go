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

// runBatchClient connects the real batch client to the peer's real handler through a stream with the peer's RTT.
func (s *session) runBatchClient(ctx context.Context, use func(*batch.Client) error) error {
	if err := s.waitForPeer(ctx, 0); err != nil {
		return err
	}
	s.network.limiter.CountStream()
	requests, replies := make(chan packet, pipeCapacity), make(chan packet, pipeCapacity)
	serverCtx, stopServer := context.WithCancel(ctx)
	var server sync.WaitGroup
	server.Go(func() {
		defer close(replies)
		// The client receives the handler's error as a refusal or the end of the stream.
		_ = s.connection.Peer.ServeBatch(serverCtx, s.network.self, &pipeEnd{ctx: serverCtx, session: s, inbound: requests, outbound: replies})
	})
	defer server.Wait()
	defer stopServer()
	config := batch.ClientConfig{Addrs: nodeAddrs, RPCTimeout: s.network.config.RPCTimeout}
	return use(batch.NewClient(&pipeEnd{ctx: ctx, session: s, inbound: replies, outbound: requests, isNode: true}, config))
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
