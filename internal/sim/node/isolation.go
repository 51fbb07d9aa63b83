package node

import (
	"context"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/rpc"
)

// isolatedDialTimeout is how long a dial to an unreachable member waits.
const isolatedDialTimeout = 2 * time.Second

// isolator silently discards the traffic of the connections that a member has dialled to unreachable members.
// Those do the same with theirs. It is safe for concurrent use.
type isolator struct {
	dial rpc.DialFunc

	mutex       sync.Mutex
	unreachable []string
	// broken is the connections that have lost bytes.
	broken map[net.Conn]bool
}

// setUnreachable replaces the unreachable addresses, and closes the connections that have lost bytes.
func (i *isolator) setUnreachable(addresses []string) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if slices.Equal(i.unreachable, addresses) {
		return
	}
	for connection := range i.broken {
		connection.Close()
	}
	i.unreachable, i.broken = addresses, make(map[net.Conn]bool)
}

// discardsBytes reports whether address is unreachable, and if so marks connection as broken unless it is nil.
func (i *isolator) discardsBytes(address string, connection net.Conn) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	isUnreachable := slices.Contains(i.unreachable, address)
	if isUnreachable && connection != nil {
		i.broken[connection] = true
	}
	return isUnreachable
}

func (i *isolator) dialMember(ctx context.Context, network, address string) (net.Conn, error) {
	if i.discardsBytes(address, nil) {
		ctx, cancel := context.WithTimeout(ctx, isolatedDialTimeout)
		defer cancel()
		<-ctx.Done()
		return nil, &net.OpError{Op: "dial", Net: network, Err: os.ErrDeadlineExceeded}
	}
	connection, err := i.dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return isolatedConn{connection, i, address}, nil
}

type isolatedConn struct {
	net.Conn
	isolator *isolator
	address  string
}

func (c isolatedConn) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if !c.isolator.discardsBytes(c.address, c.Conn) {
			return count, err
		} else if err != nil {
			return 0, err
		}
	}
}

func (c isolatedConn) Write(buffer []byte) (int, error) {
	if c.isolator.discardsBytes(c.address, c.Conn) {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}
