package httpapi

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// connectionClass orders connections for eviction, the lowest first.
type connectionClass int

const (
	// classAnonymous has not sent an authorized request yet.
	classAnonymous connectionClass = iota
	// classIdle has, and is between two of them.
	classIdle
	// classAuthorized is in an authorized request, and is never evicted.
	classAuthorized
)

type connectionState struct {
	class connectionClass
	// sequence orders the connections by their last change of class.
	sequence uint64
}

// boundedListener keeps at most limit connections open, plus one that waits in Accept.
// At the limit a new connection evicts the oldest of the lowest class, so clients without
// the token cannot lock out those that have it.
type boundedListener struct {
	net.Listener
	limit int

	mutex       sync.Mutex
	changed     sync.Cond
	connections map[net.Conn]connectionState
	sequence    uint64
	isClosed    bool
}

func newBoundedListener(listener net.Listener, limit int) *boundedListener {
	l := &boundedListener{Listener: listener, limit: max(limit, 1), connections: map[net.Conn]connectionState{}}
	l.changed.L = &l.mutex
	return l
}

func (l *boundedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for !l.isClosed && len(l.connections) >= l.limit && !l.evictConnection() {
		l.changed.Wait()
	}
	if l.isClosed {
		_ = connection.Close()
		return nil, net.ErrClosed
	}
	l.setClass(connection, classAnonymous)
	return connection, nil
}

func (l *boundedListener) Close() error {
	l.mutex.Lock()
	l.isClosed = true
	l.changed.Broadcast()
	l.mutex.Unlock()
	return l.Listener.Close()
}

// evictConnection closes a connection, unless all are in authorized requests. The caller holds the mutex.
func (l *boundedListener) evictConnection() bool {
	// A connection is anonymous until its header is read. With few anonymous ones, the oldest may have just arrived.
	anonymousCount := 0
	var oldest [classAuthorized + 1]net.Conn
	for connection, state := range l.connections {
		if state.class == classAnonymous {
			anonymousCount++
		}
		if oldest[state.class] == nil || state.sequence < l.connections[oldest[state.class]].sequence {
			oldest[state.class] = connection
		}
	}
	victim := oldest[classIdle]
	if anonymousCount > l.limit/4 {
		victim = oldest[classAnonymous]
	}
	if victim == nil {
		return false
	}
	delete(l.connections, victim)
	_ = victim.Close()
	return true
}

func (l *boundedListener) setClass(connection net.Conn, class connectionClass) {
	l.sequence++
	l.connections[connection] = connectionState{class, l.sequence}
}

// updateConnection is the http.Server's ConnState hook.
func (l *boundedListener) updateConnection(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case state == http.StateClosed:
		delete(l.connections, connection)
	case state == http.StateIdle && l.connections[connection].class == classAuthorized:
		l.setClass(connection, classIdle)
	}
	l.changed.Broadcast()
}

type protectConnectionKey struct{}

// attachConnection is the http.Server's ConnContext hook. It enables protectConnection.
func (l *boundedListener) attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, protectConnectionKey{}, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if _, isOpen := l.connections[connection]; isOpen {
			l.setClass(connection, classAuthorized)
		}
	})
}

// protectConnection exempts the connection of r from eviction until its response is written.
func protectConnection(r *http.Request) {
	if protect, ok := r.Context().Value(protectConnectionKey{}).(func()); ok {
		protect()
	}
}
