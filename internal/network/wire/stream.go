package wire

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// The bounds on one write, in bytes. maxChunkSize fits one yamux frame in one Noise message.
const (
	minChunkSize = 128
	maxChunkSize = 63 << 10
)

// streamReaders holds *bufio.Reader values of maxFieldSize bytes.
var streamReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, maxFieldSize) }}

// stream is a libp2p stream under the bandwidth limit and the progress
// deadline. Its protocol negotiation travels with the first write.
type stream struct {
	raw        network.Stream
	negotiated multistream.LazyConn
	reader     *bufio.Reader
	limiter    *connpool.Limiter
	timeout    time.Duration
	checkWrite func() error
	// observeWait is that of the session.
	observeWait func(isWaiting bool)
	// ctx is the session's. It ends when a call is cancelled, which resets the stream.
	ctx       context.Context
	stopWatch func() bool
	// bandwidthWait is the total time that writes have waited for the bandwidth limit.
	bandwidthWait time.Duration
	// writtenAt is the time of the last write, or else of opening the stream.
	writtenAt time.Time
}

func (s *session) openStream(protocolID protocol.ID) (*stream, error) {
	timeout := s.network.config.RPCTimeout
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	raw, err := s.conn.NewStream(ctx)
	if err == nil {
		if err = raw.SetProtocol(protocolID); err != nil {
			_ = raw.Reset()
		}
	}
	if errors.Is(err, network.ErrResourceLimitExceeded) {
		err = fmt.Errorf("%w: %w", transport.ErrLocal, err)
	}
	if err != nil {
		return nil, fmt.Errorf("open stream: %w", err)
	}
	s.network.pool.CountStream()
	negotiated := multistream.NewMSSelect(raw, protocolID)
	reader := streamReaders.Get().(*bufio.Reader)
	reader.Reset(countingReader{negotiated, s.network.pool.Limiter})
	return &stream{
		raw: raw, negotiated: negotiated, reader: reader,
		limiter: s.network.pool.Limiter, timeout: timeout, checkWrite: s.checkWrite, observeWait: s.hooks.ObserveWait, writtenAt: time.Now(),
		ctx: s.ctx, stopWatch: context.AfterFunc(s.ctx, func() { _ = raw.Reset() }),
	}, nil
}

type countingReader struct {
	io.Reader
	limiter *connpool.Limiter
}

func (r countingReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	r.limiter.CountReceived(count)
	return count, err
}

// openAcceptedStream returns a stock stream that the peer has accepted, so that keys may be read for it.
func (s *session) openAcceptedStream() (*stream, error) {
	opened, err := s.openStream(s.network.config.Protocol)
	if err != nil {
		return nil, err
	}
	if err := opened.waitUntilAccepted(); err != nil {
		opened.closeWithError(err)
		return nil, err
	}
	return opened, nil
}

// startNegotiation proposes the protocol without waiting for the answer.
func (s *stream) startNegotiation() error {
	_ = s.raw.SetDeadline(time.Now().Add(s.timeout))
	return s.negotiated.Flush()
}

func (s *stream) waitUntilAccepted() error {
	if err := s.startNegotiation(); err != nil {
		return err
	}
	_, err := s.negotiated.Read(nil)
	return err
}

// Write fails if the peer does not take a chunk within the timeout. The wait for bandwidth does not count.
func (s *stream) Write(data []byte) (writtenCount int, err error) {
	for chunk := range slices.Chunk(data, s.getChunkSize()) {
		waitStart := time.Now()
		if err := s.waitForBandwidth(len(chunk)); err != nil {
			return writtenCount, err
		}
		if err := s.checkWrite(); err != nil {
			return writtenCount, err
		}
		s.writtenAt = time.Now()
		s.bandwidthWait += s.writtenAt.Sub(waitStart)
		s.extendWriteDeadline()
		count, err := s.negotiated.Write(chunk)
		if writtenCount += count; err != nil {
			return writtenCount, err
		}
	}
	return writtenCount, nil
}

func (s *stream) waitForBandwidth(byteCount int) error {
	if s.observeWait != nil && s.limiter.MaxBandwidth() > 0 {
		s.observeWait(true)
		defer s.observeWait(false)
	}
	return s.limiter.WaitForBandwidth(s.ctx, byteCount)
}

func (s *stream) getChunkSize() int {
	return min(max(s.limiter.MaxWriteSize(), minChunkSize), maxChunkSize)
}

// Read fails if the peer sends nothing for the timeout.
func (s *stream) Read(buffer []byte) (int, error) {
	s.extendReadDeadline()
	return s.reader.Read(buffer)
}

func (s *stream) extendReadDeadline()  { _ = s.raw.SetReadDeadline(time.Now().Add(s.timeout)) }
func (s *stream) extendWriteDeadline() { _ = s.raw.SetWriteDeadline(time.Now().Add(s.timeout)) }

// exchangeFrames writes frames that end with a query, and reads the whole reply within the timeout.
func (s *stream) exchangeFrames(frames []byte, replyType pb.Message_MessageType, visit fieldVisitor) error {
	if _, err := s.Write(frames); err != nil {
		return err
	}
	s.extendReadDeadline()
	return s.readReply(replyType, len(frames)/sha256KeyLength, visit)
}

// readReply reads a reply that follows at most maxEchoes echoed ADD_PROVIDER frames.
func (s *stream) readReply(replyType pb.Message_MessageType, maxEchoes int, visit fieldVisitor) error {
	for echoCount := 0; ; echoCount++ {
		messageType, err := readFrame(s.reader, visit)
		if err != nil || messageType == replyType {
			return err
		}
		if messageType != addProvider || echoCount == maxEchoes {
			return fmt.Errorf("%w: type is %v, expected %v", errInvalidReply, messageType, replyType)
		}
	}
}

// closeWithError closes the stream if err is nil, and resets it otherwise. The stream may be nil.
func (s *stream) closeWithError(err error) {
	if s == nil {
		return
	}
	s.stopWatch()
	if err != nil || s.raw.Close() != nil {
		_ = s.raw.Reset()
	}
}

// release closes a stream that no goroutine reads, and lets another one reuse its buffer. The stream may be nil.
func (s *stream) release() {
	if s.closeWithError(nil); s != nil {
		s.reader.Reset(nil)
		streamReaders.Put(s.reader)
		s.reader = nil
	}
}

func isTimeout(err error) bool {
	netErr, isNetErr := errors.AsType[net.Error](err)
	return isNetErr && netErr.Timeout()
}
