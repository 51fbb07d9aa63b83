package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// disconnectPollPeriod is how often the connection of a running request is checked.
const disconnectPollPeriod = 250 * time.Millisecond

var errClientDisconnected = fmt.Errorf("%w: the client has closed the connection", context.Canceled)

// cancelOnDisconnect keeps a write from taking effect once its client has left, and may have made a later call.
// net/http notices a closed connection only after the end of the body, and only in the background.
func cancelOnDisconnect(next handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if isReadOnly(r) {
			return next(w, r)
		}
		if err := checkConnection(r); err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		watched := r.WithContext(ctx)
		defer func() { r.Body = watched.Body }()
		// Most requests end before the first check, and so need no goroutine.
		defer time.AfterFunc(disconnectPollPeriod, func() {
			for ctx.Err() == nil && checkConnection(watched) == nil {
				time.Sleep(disconnectPollPeriod)
			}
			cancel()
		}).Stop()
		return next(w, watched)
	}
}

// checkConnection returns errClientDisconnected if the client of r has closed or reset its socket. It reads no data.
func checkConnection(r *http.Request) (err error) {
	attached, _ := r.Context().Value(connectionKey{}).(attachedConnection)
	socket, isSocket := getSocket(attached.connection).(syscall.Conn)
	if !isSocket {
		return nil
	}
	var isOpen bool
	if raw, err := socket.SyscallConn(); err == nil {
		// Control fails only for a socket that is closed.
		_ = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: pollPeerClosed}}
			_, _ = unix.Poll(polled, 0)
			isOpen = polled[0].Revents == 0
		})
	}
	if !isOpen {
		return errClientDisconnected
	}
	return nil
}
