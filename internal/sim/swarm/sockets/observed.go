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

// stockBufferSize bounds the frames that a stock server handles before they are counted and its goroutine yields.
const stockBufferSize = 16 << 10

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
		observed.reader = readerFunc(observed.readStream)
		// A throttled peer has no buffer, because it would still handle the buffered frames long after a reset.
		if class := h.endpoint.peer.Spec.Class; class.Slowdown <= 1 && class.RecordRate == 0 {
			buffered := stockReaderPool.Get().(*bufio.Reader)
			defer stockReaderPool.Put(buffered)
			buffered.Reset(observed.reader)
			defer buffered.Reset(nil)
			observed.reader = buffered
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
}

func (s *observedStream) Read(buffer []byte) (int, error) {
	count, err := s.reader.Read(buffer)
	s.frameSize += count
	return count, err
}

// readStream counts the pending records first, because the read can block.
func (s *observedStream) readStream(buffer []byte) (int, error) {
	isBusy := s.pendingSize > stockBufferSize/2
	s.countPending()
	if isBusy {
		runtime.Gosched() // Thousands of busy streams would delay timers, churn and other peers by seconds.
	}
	return s.Stream.Read(buffer)
}

func (s *observedStream) countPending() {
	if len(s.pendingKeys) > 0 {
		s.observer.CountRecords(s.pendingSize, s.pendingKeys...)
		s.pendingKeys, s.pendingSize = s.pendingKeys[:0], 0
	}
}
