package noisedial

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"

	"github.com/flynn/noise"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/crypto/chacha20poly1305"
)

const (
	// lengthSize is the size of the big-endian length that precedes each message.
	lengthSize       = 2
	maxPlaintextSize = noise.MaxMsgLen - chacha20poly1305.Overhead
)

var frameBuffers = sync.Pool{New: func() any { return new([lengthSize + noise.MaxMsgLen]byte) }}

// conn implements sec.SecureConn.
type conn struct {
	net.Conn
	localID, remoteID peer.ID
	remoteKey         crypto.PubKey
	state             network.ConnectionState

	writeMutex sync.Mutex
	sendCipher *noise.CipherState

	readMutex     sync.Mutex
	receiveCipher *noise.CipherState
	reader        *bufio.Reader
	// message is the memory of the last message, and unread the part of its plaintext that Read has not returned.
	message, unread []byte
	// decryptErr is permanent, because a message that fails authentication ends the session.
	decryptErr error
}

func newConn(socket net.Conn, localID, remoteID peer.ID) *conn {
	return &conn{Conn: socket, localID: localID, remoteID: remoteID, reader: bufio.NewReader(socket)}
}

func (c *conn) LocalPeer() peer.ID                 { return c.localID }
func (c *conn) RemotePeer() peer.ID                { return c.remoteID }
func (c *conn) RemotePublicKey() crypto.PubKey     { return c.remoteKey }
func (c *conn) ConnState() network.ConnectionState { return c.state }

func (c *conn) Read(buffer []byte) (int, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for len(c.unread) == 0 && len(buffer) > 0 {
		if c.decryptErr != nil {
			return 0, c.decryptErr
		}
		message, err := c.readFrame()
		if err != nil {
			return 0, err
		}
		if c.unread, err = c.receiveCipher.Decrypt(message[:0], nil, message); err != nil {
			c.decryptErr = fmt.Errorf("decrypt Noise message: %w", err)
			_ = c.Close() // The specification requires it once the nonces are exhausted.
			return 0, c.decryptErr
		}
	}
	count := copy(buffer, c.unread)
	c.unread = c.unread[count:]
	return count, nil
}

func (c *conn) Write(data []byte) (writtenCount int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	buffer := frameBuffers.Get().(*[lengthSize + noise.MaxMsgLen]byte)
	defer frameBuffers.Put(buffer)
	for plaintext := range slices.Chunk(data, maxPlaintextSize) {
		frame, err := c.sendCipher.Encrypt(buffer[:lengthSize], nil, plaintext)
		if err != nil {
			_ = c.Close() // As in Read.
			return writtenCount, fmt.Errorf("encrypt Noise message: %w", err)
		}
		if err := c.writeFrame(frame); err != nil {
			return writtenCount, err
		}
		writtenCount += len(plaintext)
	}
	return writtenCount, nil
}

// readFrame returns the next message, which is valid until the next call.
func (c *conn) readFrame() ([]byte, error) {
	c.message = slices.Grow(c.message[:0], lengthSize)[:lengthSize]
	if _, err := io.ReadFull(c.reader, c.message); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(c.message))
	c.message = slices.Grow(c.message[:0], size)[:size]
	_, err := io.ReadFull(c.reader, c.message)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return c.message, err
}

// writeFrame fills in the first lengthSize bytes of frame, and sends it.
func (c *conn) writeFrame(frame []byte) error {
	binary.BigEndian.PutUint16(frame, uint16(len(frame)-lengthSize))
	_, err := c.Conn.Write(frame)
	return err
}
