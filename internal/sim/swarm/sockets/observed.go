package sockets

import (
	"bufio"
	"io"
	"runtime"
	"sync"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

const (
	// stockBufferSize bounds the frames that a stock server handles before they are counted and its goroutine yields.
	stockBufferSize = 16 << 10
	// minBulkReadSize is the size from which a read needs one of Shard.bulkPermits. A query is far smaller.
	minBulkReadSize = stockBufferSize / 4
)

var stockReaderPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, stockBufferSize) }}

// observedHost gives a stock server streams that carry an observer.
type observedHost struct {
	host.Host
	endpoint *endpoint
}

func (h observedHost) SetStreamHandler(id protocol.ID, handler network.StreamHandler) {
	h.Host.SetStreamHandler(id, func(stream network.Stream) {
		observer := h.endpoint.peer.OpenStream(stream.Conn().RemotePeer(), stream.Stat().Opened)
		observed := &observedStream{Stream: stream, observer: observer, throttle: recordThrottle{endpoint: h.endpoint}}
		defer observed.countPending()
		defer observed.releasePermit()
		observed.reader = readerFunc(observed.readStream)
		// A throttled peer has no buffer, because it would still handle the buffered frames long after a reset.
		if class := h.endpoint.peer.Spec.Class; class.Slowdown <= 1 && class.RecordRate == 0 {
			buffered := stockReaderPool.Get().(*bufio.Reader)
			defer stockReaderPool.Put(buffered)
			buffered.Reset(observed.reader)
			defer buffered.Reset(nil)
			observed.reader, observed.isBuffered = buffered, true
		}
		handler(observed)
	})
}

type readerFunc func([]byte) (int, error)

func (read readerFunc) Read(buffer []byte) (int, error) { return read(buffer) }

// observedStream counts records once per read of the stream, because all peers of a process share the counters' lock.
type observedStream struct {
	network.Stream
	reader   io.Reader
	observer *model.Stream
	throttle recordThrottle
	// frameSize is the bytes that the server has read since its previous request.
	frameSize int
	// pendingKeys is the records that are not counted yet. Their frames have pendingSize bytes.
	pendingKeys [][]byte
	pendingSize int
	// isBuffered is false for a throttled peer, which sleeps while it handles records.
	isBuffered bool
	// hasRecords is true once the stream has carried a record.
	hasRecords bool
	// hasPermit is true while the stream holds one of Shard.bulkPermits.
	hasPermit bool
}

func (s *observedStream) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	s.frameSize += count
	return count, err
}

// readStream counts the pending records and releases the permit first, because the read can block.
// A read that continues a transfer needs a permit at any size, because nodes shrink their windows when this process is saturated.
func (s *observedStream) readStream(buffer []byte) (int, error) {
	s.countPending()
	s.releasePermit()
	count, err := s.Stream.Read(buffer)
	if s.hasPermit = count >= minBulkReadSize || count > 0 && s.isBuffered && s.hasRecords; s.hasPermit {
		s.throttle.endpoint.shard.bulkPermits <- struct{}{}
		runtime.Gosched() // A goroutine that a channel wakes would run before all that are already runnable.
	}
	return count, err
}

func (s *observedStream) Write(data []byte) (int, error) {
	s.releasePermit()
	return s.Stream.Write(data)
}

func (s *observedStream) releasePermit() {
	if s.hasPermit {
		s.hasPermit = false
		<-s.throttle.endpoint.shard.bulkPermits
	}
}

func (s *observedStream) countPending() {
	if len(s.pendingKeys) > 0 {
		s.observer.CountRecords(s.pendingSize, s.pendingKeys...)
		s.pendingKeys, s.pendingSize, s.hasRecords = s.pendingKeys[:0], 0, true
	}
}
