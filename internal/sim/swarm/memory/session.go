package memory

import (
	"context"
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
	"github.com/keysweep/keysweep/internal/transport"
)

// session implements transport.Session.
type session struct {
	network *Network
	target  peer.AddrInfo
	// connection is nil after a failed redial. stream is nil until the peer has accepted one.
	connection *connection
	stream     *model.Stream
	// batchStream is nil until a transfer uses the batch protocol.
	batchStream *batchStream
	// mayRedial is true if connection has done work, so that its loss is no sign that the peer is down.
	mayRedial bool
}

func (s *session) FindNode(ctx context.Context, key []byte) (reply transport.Reply, err error) {
	err = s.runWithRedial(ctx, func() error {
		if err := s.waitForBandwidth(ctx, querySize+len(key)); err != nil {
			return err
		}
		return s.runRoundTrip(ctx)
	})
	if err != nil {
		return reply, err
	}
	s.countQuery(key)
	return transport.Reply{Closer: s.connection.Peer.FindCloser(key)}, nil
}

func (s *session) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	reply, err := s.FindNode(ctx, key)
	if err == nil {
		reply.ProviderAddrs, reply.HasRecord, err = s.connection.Peer.FindProvider(s.network.self, s.network.self, key)
	}
	return reply, err
}

func (s *session) CanRenew() bool { return s.connection.Peer.Spec.Batch }

func (s *session) Close() {
	s.closeBatchStream()
	if s.connection != nil {
		s.connection.release()
	}
	s.connection, s.stream, s.mayRedial = nil, nil, false
}

// runWithRedial runs work again on a new connection if the peer closed one that had been working.
func (s *session) runWithRedial(ctx context.Context, work func() error) error {
	for {
		err := work()
		if !s.mayRedial || !errors.Is(err, errClosed) {
			s.mayRedial = true
			return err
		}
		s.Close()
		if s.connection, err = s.network.acquireConnection(ctx, s.target, func(bool) {}); err != nil {
			return err
		}
	}
}

// runRoundTrip waits for one exchange on the session's stream, which it opens if necessary.
func (s *session) runRoundTrip(ctx context.Context) error {
	remote, startedAt := s.connection.Peer, time.Now()
	err := s.waitForPeer(ctx, remote.GetRTT())
	if err == nil && s.stream == nil {
		s.network.limiter.CountStream()
		s.stream = remote.OpenStream(s.network.self, startedAt.Add(remote.GetRTT()/2))
	}
	return err
}

// waitForPeer waits for something that takes delay on a working connection.
func (s *session) waitForPeer(ctx context.Context, delay time.Duration) error {
	timeout := s.network.config.RPCTimeout
	if err := s.sleepWhileOpen(ctx, min(delay, timeout)); err != nil || delay <= timeout && !s.connection.IsSilenced() {
		return err
	}
	if err := s.sleepWhileOpen(ctx, timeout-delay); err != nil {
		return err
	}
	return errTimeout
}

func (s *session) sleepWhileOpen(ctx context.Context, delay time.Duration) error {
	if delay > 0 {
		select {
		case <-ctx.Done():
		case <-s.connection.closed:
		case <-time.After(delay):
		}
	}
	return s.getError(ctx)
}

// getError returns why the session cannot continue, or nil.
func (s *session) getError(ctx context.Context) error {
	if ctx.Err() == nil && s.connection.isClosed() {
		return errClosed
	}
	return ctx.Err()
}

func (s *session) waitForBandwidth(ctx context.Context, size int) (err error) {
	limiter := s.network.limiter
	for remaining := size; remaining > 0 && err == nil; remaining -= limiter.MaxWriteSize() {
		err = limiter.WaitForBandwidth(ctx, min(remaining, limiter.MaxWriteSize()))
	}
	return err
}

func (s *session) countQuery(key []byte) {
	s.stream.CountQuery(querySize + len(key))
	s.countBytes(querySize + len(key) + replySize)
	s.network.limiter.CountReceived(replySize)
}

func (s *session) countBytes(size int) {
	s.connection.Peer.AddCounters(s.network.self, swarm.Counters{Bytes: int64(size)})
}
