package nodehost

import (
	"context"
	"net"
	"sync"

	pool "github.com/libp2p/go-buffer-pool"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
)

// tlsOverheadDivisor bounds what TLS adds to a write: 22 bytes for each record, and the first records of a connection have about 1,200.
const tlsOverheadDivisor = 48

// batchingTLS is a TLS transport whose outbound connections make one system call for each Write. crypto/tls makes one for each 16 KiB.
type batchingTLS struct {
	sec.SecureTransport
	// confirmPeer is called at the first data of a connection. In TLS 1.3 only that shows that the server has accepted the client's certificate.
	confirmPeer func(peer.ID)
}

func (t batchingTLS) SecureOutbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	batcher := &batchingSocket{Conn: socket}
	secured, err := t.SecureTransport.SecureOutbound(ctx, batcher, id)
	if err != nil {
		return nil, err
	}
	return &batchingConn{SecureConn: secured, socket: batcher, confirmPeer: sync.OnceFunc(func() { t.confirmPeer(id) })}, nil
}

type batchingConn struct {
	sec.SecureConn
	socket      *batchingSocket
	writeMutex  sync.Mutex
	confirmPeer func()
}

func (c *batchingConn) Read(buffer []byte) (int, error) {
	count, err := c.SecureConn.Read(buffer)
	if count > 0 {
		c.confirmPeer()
	}
	return count, err
}

func (c *batchingConn) Write(data []byte) (int, error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	buffer := pool.Get(len(data) + len(data)/tlsOverheadDivisor + 1)
	defer pool.Put(buffer)
	c.socket.startBatch(buffer[:0])
	count, err := c.SecureConn.Write(data)
	if flushErr := c.socket.flushBatch(); flushErr != nil {
		return 0, flushErr
	}
	return count, err
}

// Close interrupts a blocked Write, as that of crypto/tls does.
func (c *batchingConn) Close() error {
	if !c.writeMutex.TryLock() {
		return c.socket.Close()
	}
	defer c.writeMutex.Unlock()
	return c.SecureConn.Close()
}

// batchingSocket collects writes between startBatch and flushBatch. TLS also writes when it reads or closes, and the order of all writes is kept.
type batchingSocket struct {
	net.Conn
	mutex sync.Mutex
	// batch is nil outside a batch.
	batch []byte
}

func (s *batchingSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.batch == nil {
		return s.Conn.Write(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

func (s *batchingSocket) startBatch(buffer []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.batch = buffer
}

func (s *batchingSocket) flushBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.Conn.Write(s.batch)
	s.batch = nil
	return err
}
