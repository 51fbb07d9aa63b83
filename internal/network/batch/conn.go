package batch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/multiformats/go-varint"
	"golang.org/x/time/rate"
)

// progressBurst is how many Progress messages may queue while the receiver is not reading.
const progressBurst = int(IdleTimeout / MinKeepAlive)

// Conn reads and writes length-prefixed messages on a stream, for either side.
// It is used by one goroutine.
type Conn struct {
	reader *bufio.Reader
	writer io.Writer
	// buffer holds the message that is being read or written.
	buffer []byte
	// progressRate bounds the received Progress messages, and so the CPU time that they cost.
	progressRate *rate.Limiter
}

// NewConn returns a Conn on stream, which applies its own deadlines.
func NewConn(stream io.ReadWriter) *Conn {
	return &Conn{reader: bufio.NewReaderSize(stream, 512), writer: stream, progressRate: rate.NewLimiter(rate.Every(MinKeepAlive/2), progressBurst)}
}

// ReadMessage returns the next message and its size on the stream. The error is
// io.EOF if the stream ends between messages, and wraps ErrMalformed or
// ErrTooLarge if the message is invalid.
func (c *Conn) ReadMessage() (Message, int, error) {
	size, err := varint.ReadUvarint(c.reader)
	switch {
	case errors.Is(err, varint.ErrOverflow), errors.Is(err, varint.ErrNotMinimal):
		return nil, 0, fmt.Errorf("%w: length prefix: %w", ErrMalformed, err)
	case err != nil:
		return nil, 0, err
	case size > MaxMessageSize:
		return nil, 0, fmt.Errorf("%w: message size is %d, the maximum is %d", ErrTooLarge, size, MaxMessageSize)
	}
	c.buffer = slices.Grow(c.buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(c.reader, c.buffer); errors.Is(err, io.EOF) {
		return nil, 0, io.ErrUnexpectedEOF
	} else if err != nil {
		return nil, 0, err
	}
	message, err := decodeMessage(c.buffer)
	if _, isProgress := message.(Progress); isProgress && !c.progressRate.Allow() {
		return nil, 0, fmt.Errorf("%w: more than one Progress message per %v", ErrMalformed, MinKeepAlive)
	}
	return message, varint.UvarintSize(size) + int(size), err
}

// WriteMessage sends message in one Write call.
func (c *Conn) WriteMessage(message Message) error {
	var prefixSpace [binary.MaxVarintLen32]byte
	c.buffer = message.appendTo(append(c.buffer[:0], prefixSpace[:]...))
	size := uint64(len(c.buffer) - len(prefixSpace))
	frame := c.buffer[len(prefixSpace)-varint.UvarintSize(size):]
	binary.PutUvarint(frame, size)
	_, err := c.writer.Write(frame)
	return err
}

// RunWithKeepAlive calls work, which must not use c, and sends Progress once
// per period until it returns.
func (c *Conn) RunWithKeepAlive(period time.Duration, work func() error) error {
	finished, writeResult := make(chan struct{}), make(chan error, 1)
	timer := time.AfterFunc(period, func() { writeResult <- c.sendProgress(period, finished) })
	err := work()
	close(finished)
	if timer.Stop() {
		return err
	}
	return errors.Join(err, <-writeResult)
}

func (c *Conn) sendProgress(period time.Duration, finished <-chan struct{}) error {
	for {
		if err := c.WriteMessage(Progress{}); err != nil {
			return err
		}
		select {
		case <-finished:
			return nil
		case <-time.After(period):
		}
	}
}
