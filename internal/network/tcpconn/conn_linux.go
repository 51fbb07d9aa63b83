package tcpconn

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawConn reads and writes a non-blocking socket without telling Go's scheduler of the system call.
// An ordinary call wakes the runtime's monitor thread, which then polls every 20 µs and
// moves the processor of any longer call to another thread. These calls never block.
type rawConn struct {
	net.Conn
	raw syscall.RawConn
}

func wrapSocket(socket *net.TCPConn) net.Conn {
	raw, _ := socket.SyscallConn() // Fails only for a nil socket.
	return rawConn{socket, raw}
}

func (r rawConn) Read(buffer []byte) (count int, err error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	var errno syscall.Errno
	err = r.raw.Read(func(descriptor uintptr) (isDone bool) {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	if err = r.wrapError("read", err, errno); err == nil && count == 0 {
		return 0, io.EOF
	}
	return count, err
}

func (r rawConn) Write(data []byte) (writtenCount int, err error) {
	var errno syscall.Errno
	err = r.raw.Write(func(descriptor uintptr) (isDone bool) {
		for errno = 0; errno == 0 && writtenCount < len(data); {
			var count int
			count, errno = transferBytes(syscall.SYS_WRITE, descriptor, data[writtenCount:])
			writtenCount += count
		}
		return errno != syscall.EAGAIN
	})
	return writtenCount, r.wrapError("write", err, errno)
}

// wrapError returns pollErr, or else errno in the form that package net uses.
func (r rawConn) wrapError(operation string, pollErr error, errno syscall.Errno) error {
	if pollErr != nil || errno == 0 {
		return pollErr
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: r.LocalAddr(), Addr: r.RemoteAddr(), Err: os.NewSyscallError(operation, errno)}
}

// transferBytes makes the system call trap, which is read or write, with a buffer that is not empty.
func transferBytes(trap, descriptor uintptr, buffer []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		if errno == 0 {
			return int(count), 0
		} else if errno != syscall.EINTR {
			return 0, errno
		}
	}
}
