//go:build !linux

package httpapi

import "golang.org/x/sys/unix"

// pollPeerClosed is the poll event of a socket that has received a FIN.
const pollPeerClosed = unix.POLLHUP
