package priority

import (
	"errors"
	"os"
)

// pollWaiter detects the runtime's network polls with a pipe to itself. It is not safe for concurrent use.
type pollWaiter struct {
	reader, writer *os.File
	buffer         [1]byte
}

func newPollWaiter() (*pollWaiter, error) {
	reader, writer, err := os.Pipe()
	return &pollWaiter{reader: reader, writer: writer}, err
}

// waitForPoll blocks until the runtime has polled the network. It fails where pipes cannot be polled, as on Windows.
func (w *pollWaiter) waitForPoll() error {
	raw, err := w.reader.SyscallConn()
	if err != nil {
		return err
	}
	// A plain Read would find the byte and return. RawConn.Read waits for the poller whenever its callback returns false.
	var isWritten bool
	var writeErr error
	err = raw.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, writeErr = w.writer.Write(w.buffer[:])
		isWritten = true
		return writeErr != nil
	})
	if err = errors.Join(err, writeErr); err == nil {
		_, err = w.reader.Read(w.buffer[:])
	}
	return err
}

// close ignores errors, because the pipe holds no data.
func (w *pollWaiter) close() { _, _ = w.reader.Close(), w.writer.Close() }
