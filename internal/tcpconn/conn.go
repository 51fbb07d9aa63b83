// Package tcpconn owns the daemon's outbound TCP sockets, which carry many small messages in a short life.
//
// The muxer writes each frame by itself, and a visit has over a dozen frames of under 100 bytes. A
// system call and a packet for each cost more CPU time than the handshake's cryptography, on both ends.
package tcpconn

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// flushDelay is the longest time for which a write waits for further ones.
	flushDelay = time.Millisecond
	// maxPendingSize is the bytes from which a packet is worth its cost.
	maxPendingSize = 4 << 10
	// directWriteCount covers the protocol proposal and the first handshake message, after each of which the dialer waits for a reply.
	directWriteCount = 2
	// closeTimeout bounds the last flush.
	closeTimeout = 50 * time.Millisecond
)

// Dial connects to address within timeout, unless that is 0. network is "tcp", "tcp4" or "tcp6".
func Dial(ctx context.Context, network, address string, timeout time.Duration) (net.Conn, error) {
	// The muxer has keep-alives of its own.
	dialed, err := (&net.Dialer{Timeout: timeout, KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	socket, isTCP := dialed.(*net.TCPConn)
	if !isTCP {
		_ = dialed.Close()
		return nil, fmt.Errorf("dial %s: network is %q, must be TCP", address, network)
	}
	// As in go-libp2p, a closed socket skips TIME_WAIT. After an error the handshake fails too.
	_ = socket.SetLinger(0)
	return newConn(socket, newSocketIO(socket)), nil
}

// conn is a socket whose small writes are sent together after flushDelay. If such a write fails, the
// socket is closed, because its caller may only wait for a reply.
type conn struct {
	net.Conn
	io          io.ReadWriter
	closeSocket func() error

	// mutex guards the fields below, and is held during a write to io.
	mutex      sync.Mutex
	writeCount int
	pending    []byte
	flushTimer *time.Timer
	// writeErr is the first error of a write to io, after which the stream is incomplete.
	writeErr error
}

func newConn(socket net.Conn, socketIO io.ReadWriter) *conn {
	return &conn{Conn: socket, io: socketIO, closeSocket: sync.OnceValue(socket.Close)}
}

func (c *conn) Read(buffer []byte) (int, error) { return c.io.Read(buffer) }

func (c *conn) Write(data []byte) (count int, _ error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writeCount++; c.writeErr == nil && c.writeCount > directWriteCount && len(c.pending)+len(data) <= maxPendingSize {
		if len(c.pending) == 0 {
			c.startFlushTimer()
		}
		c.pending = append(c.pending, data...)
		return len(data), nil
	}
	if c.flushPending(); c.writeErr == nil {
		count, c.writeErr = c.io.Write(data)
	}
	return count, c.writeErr
}

// Close sends the pending bytes, and returns once the socket is closed. It interrupts a write after closeTimeout.
func (c *conn) Close() error {
	defer time.AfterFunc(closeTimeout, func() { _ = c.closeSocket() }).Stop()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.flushPending()
	c.writeErr = net.ErrClosed
	return c.closeSocket()
}

func (c *conn) handleFlushTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.flushPending(); c.writeErr != nil {
		_ = c.closeSocket()
	}
}

// The methods below require c.mutex.

func (c *conn) startFlushTimer() {
	if c.flushTimer == nil {
		c.flushTimer = time.AfterFunc(flushDelay, c.handleFlushTimer)
	} else {
		c.flushTimer.Reset(flushDelay)
	}
}

func (c *conn) flushPending() {
	if len(c.pending) > 0 {
		c.flushTimer.Stop()
		_, c.writeErr = c.io.Write(c.pending)
		c.pending = c.pending[:0]
	}
}
