package wire

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// session implements transport.Session.
type session struct {
	network *Network
	target  peer.AddrInfo
	profile profile
	// endTurn lets the next shard visit target.
	endTurn func()
	// ctx ends when the context of a call does.
	ctx    context.Context
	cancel context.CancelFunc
	// conn is nil after a failed redial.
	conn *connpool.Conn
	// mayRedial is true if conn has done work, so that its loss is no sign that the peer is down.
	mayRedial bool
	// rtt is the time that the last query took, without its wait for the bandwidth limit.
	rtt time.Duration
	// isValueSession exempts the session from Config.CheckWrite.
	isValueSession bool
	hooks          transport.Hooks
	// predicted is nil unless conn has answered an audit that no call has asked for yet.
	predicted *predictedAudit
	// stockStream is accepted and has no outstanding reply. batchStream is unused while batchClient is nil. Either may be nil.
	stockStream, batchStream *stream
	// batchClient runs on batchStream. Its records carry batchAddrs, which a stream cannot change.
	batchClient *batch.Client
	batchAddrs  []multiaddr.Multiaddr
}

func (s *session) FindNode(ctx context.Context, key []byte) (transport.Reply, error) {
	return s.runQuery(ctx, findNode, key)
}

func (s *session) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	if predicted := s.predicted; predicted != nil && bytes.Equal(predicted.key, key) {
		s.predicted = nil
		return predicted.reply, nil
	}
	return s.runQuery(ctx, getProviders, key)
}

func (s *session) Close() {
	s.releaseConn()
	s.cancel()
	s.network.profiles.Add(s.target.ID, s.profile)
	s.endTurn()
}

// runCall runs work with s.ctx tied to ctx. It runs work again on a new
// connection if the peer closed one that had been working, as Kubo does.
func (s *session) runCall(ctx context.Context, operation string, work func() error) error {
	defer context.AfterFunc(ctx, s.cancel)()
	for ctx.Err() == nil {
		err := work()
		if err == nil {
			return nil
		}
		if s.mayRedial && s.isConnectionLost(err) {
			_ = s.conn.Close() // The pool must not hand it out again.
			s.releaseConn()
			s.mayRedial = false
			err = s.acquireConn(ctx, func(bool) {})
		}
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("%s %s: %w", operation, s.target.ID, err)
		}
	}
	return ctx.Err()
}

// acquireConn sets conn. The arguments are those of connpool.Pool.Acquire.
func (s *session) acquireConn(ctx context.Context, admitted func(dialing bool)) (err error) {
	pool, resolveAddrs := s.network.pool, s.network.policy.resolveAddrs
	if s.conn, err = pool.Acquire(ctx, s.target, s.hooks.RecordCount, resolveAddrs, admitted); errors.Is(err, transport.ErrTLSFailed) {
		s.conn, err = pool.Acquire(ctx, s.target, s.hooks.RecordCount, resolveAddrs, func(bool) {})
	}
	return err
}

func (s *session) isConnectionLost(err error) bool {
	// A QUIC stream fails just before its connection reports that it is closed.
	_, isConnErr := errors.AsType[*network.ConnError](err)
	return (isConnErr || s.conn.IsClosed()) && !errors.Is(err, transport.ErrLocal)
}

// isStreamFailure reports whether err ended only the stream, so that another stream may succeed.
func (s *session) isStreamFailure(err error) bool {
	return err != nil && s.ctx.Err() == nil && !s.isConnectionLost(err) &&
		!errors.Is(err, transport.ErrLocal) && !errors.Is(err, errInvalidReply) && !isUnsupportedProtocol(err)
}

// isRefusal reports whether the peer reset or closed the stream, and not the connection.
func (s *session) isRefusal(err error) bool { return s.isStreamFailure(err) && !isTimeout(err) }

func (s *session) releaseConn() {
	s.stockStream.release()
	s.closeBatchStream(nil)
	if s.conn != nil {
		s.conn.Release()
	}
	s.conn, s.stockStream, s.predicted = nil, nil, nil
}

func (s *session) runQuery(ctx context.Context, messageType pb.Message_MessageType, key []byte) (reply transport.Reply, err error) {
	err = s.runCall(ctx, "query", func() (err error) {
		// A peer admits few batch streams per provider, and verification runs many sessions that send no record.
		if messageType == findNode && !s.isValueSession {
			s.prepareBatchStream()
		}
		reply, err = s.sendQuery(messageType, key)
		if s.isRefusal(err) && !isSHA256Key(key) && string(key) != string(s.network.host.ID()) {
			// The peer may reject the hash function, in which case it holds no record of key.
			reply, err = s.sendQuery(findNode, findSubstituteKey(key))
			reply.IsKeyRejected = err == nil
		}
		s.mayRedial = s.mayRedial || err == nil
		return err
	})
	return reply, err
}

func (s *session) sendQuery(messageType pb.Message_MessageType, key []byte) (reply transport.Reply, err error) {
	reused := s.stockStream != nil
	if !reused {
		if s.stockStream, err = s.openStream(s.network.config.Protocol); err != nil {
			return reply, err
		}
	}
	frames, auditKey := encodeQuery(messageType, key), s.takePredictedAudit()
	if auditKey != nil {
		frames = append(frames, encodeQuery(getProviders, auditKey)...)
	}
	builder := s.newReplyBuilder()
	if err = s.stockStream.exchangeFrames(frames, messageType, builder.visitField); err == nil {
		if s.rtt = time.Since(s.stockStream.writtenAt); auditKey != nil {
			s.readPredictedAudit(auditKey)
		}
		return builder.Reply, nil
	}
	s.stockStream.closeWithError(err)
	s.stockStream = nil
	if (reused || auditKey != nil) && s.isRefusal(err) {
		return s.sendQuery(messageType, key) // The peer may read only one message per stream.
	}
	return reply, err
}

func (s *session) newReplyBuilder() replyBuilder {
	return replyBuilder{
		Reply: transport.Reply{ConnectionID: s.conn.ID()},
		self:  s.network.host.ID(), policy: s.network.policy, source: getScope(s.conn.RemoteMultiaddr()), hasAddrs: s.hooks.HasAddrs,
	}
}

// findSubstituteKey returns a sha2-256 multihash in the 16-bit prefix of key, which has
// the same closest peers in a network of well under a million peers.
func findSubstituteKey(key []byte) []byte { return keyspace.Locate(key).Prefix16().Prefix().FindKey() }
