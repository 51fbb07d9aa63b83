// Package socketowner finds the user at the other end of a TCP connection within one machine.
package socketowner

import "errors"

// ErrNotFound means that no process of this network namespace has the client's socket open.
var ErrNotFound = errors.New("no local process has the client's socket")
