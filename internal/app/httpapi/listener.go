package httpapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync"

	"github.com/keysweep/keysweep/internal/node"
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

// requestPool is a share of the connections for authorized requests.
type requestPool int

const (
	poolGeneral requestPool = iota
	poolReadOnly
	// poolRemoval serves removals and take-downs once poolGeneral is full.
	poolRemoval
)

// poolShares leaves an eighth of the connections evictable, so that a health check is always accepted.
var poolShares = [...]float64{poolGeneral: 11.0 / 16, poolReadOnly: 2.0 / 16, poolRemoval: 1.0 / 16}

var errTooManyRequests = fmt.Errorf("%w: too many requests are in progress", node.ErrOverloaded)

type connectionState struct {
	class connectionClass
	// pool applies to classAuthorized.
	pool requestPool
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
	// requestCounts counts the connections of classAuthorized in each pool.
	requestCounts [len(poolShares)]int
	sequence      uint64
	isClosed      bool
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
	l.setState(connection, connectionState{class: classAnonymous})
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
	if victim == nil || anonymousCount > l.limit/4 {
		victim = oldest[classAnonymous]
	}
	if victim == nil {
		return false
	}
	l.deleteConnection(victim)
	_ = getSocket(victim).Close() // A TLS alert could block.
	return true
}

func (l *boundedListener) setState(connection net.Conn, state connectionState) {
	l.deleteConnection(connection)
	l.sequence++
	state.sequence = l.sequence
	if l.connections[connection] = state; state.class == classAuthorized {
		l.requestCounts[state.pool]++
	}
}

func (l *boundedListener) deleteConnection(connection net.Conn) {
	if state := l.connections[connection]; state.class == classAuthorized {
		l.requestCounts[state.pool]--
	}
	delete(l.connections, connection)
}

// updateConnection is the http.Server's ConnState hook.
func (l *boundedListener) updateConnection(connection net.Conn, state http.ConnState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case state == http.StateClosed:
		l.deleteConnection(connection)
	case state == http.StateIdle && l.connections[connection].class == classAuthorized:
		l.setState(connection, connectionState{class: classIdle})
	}
	l.changed.Broadcast()
}

// connectionKey is the context key of a request's attachedConnection.
type connectionKey struct{}

type attachedConnection struct {
	listener   *boundedListener
	connection net.Conn
}

// attachConnection is the http.Server's ConnContext hook. It enables protectConnection and checkConnection.
func (l *boundedListener) attachConnection(ctx context.Context, connection net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, attachedConnection{l, connection})
}

// tryEnterPool gives the connection classAuthorized, unless pool is full or the connection has been evicted.
func (c attachedConnection) tryEnterPool(pool requestPool) bool {
	l := c.listener
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, isOpen := l.connections[c.connection]; !isOpen || float64(l.requestCounts[pool]) >= poolShares[pool]*float64(l.limit) {
		return false
	}
	l.setState(c.connection, connectionState{class: classAuthorized, pool: pool})
	return true
}

// protectConnection exempts the connection of r from eviction until its response is written. It fails if the pools of r are full.
func protectConnection(r *http.Request) error {
	attached, isAttached := r.Context().Value(connectionKey{}).(attachedConnection)
	if !isAttached || attached.tryEnterPool(perRole[requestPool]{poolGeneral, poolGeneral, poolReadOnly}.selectValue(r.Context())) {
		return nil
	}
	switch r.Pattern {
	case "GET /v1/stats", "GET /metrics", "POST /v1/sync/renew":
		// These end at once, so they run without the exemption.
		return nil
	case "POST /v1/deny", "POST /v1/remove", "DELETE /v1/dataset":
		if attached.tryEnterPool(poolRemoval) {
			return nil
		}
	}
	return errTooManyRequests
}
