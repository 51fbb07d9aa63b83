package connpool_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	manet "github.com/multiformats/go-multiaddr/net"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/connpool"
)

// socketCounter counts a node's TCP sockets among the descriptors of the process.
type socketCounter struct {
	listenPort  int
	remotePorts []int
}

func getPort(addr multiaddr.Multiaddr) int {
	netAddr, _ := manet.ToNetAddr(addr)
	return netAddr.(*net.TCPAddr).Port
}

// listSockets returns the descriptor, the local port and the remote port of each socket of the node.
func (c *socketCounter) listSockets() (sockets [][3]int) {
	entries, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		localAddr, _ := syscall.Getsockname(descriptor)
		remoteAddr, _ := syscall.Getpeername(descriptor)
		local, isBound := localAddr.(*syscall.SockaddrInet4)
		remote, isConnected := remoteAddr.(*syscall.SockaddrInet4)
		if isBound && isConnected && (local.Port == c.listenPort || slices.Contains(c.remotePorts, remote.Port)) {
			sockets = append(sockets, [3]int{descriptor, local.Port, remote.Port})
		}
	}
	return sockets
}

// measurePeak samples until ctx ends. Sockets that appear in two consecutive scans were open at the same time.
func (c *socketCounter) measurePeak(ctx context.Context) (peak int) {
	for ctx.Err() == nil {
		first, second := c.listSockets(), c.listSockets()
		peak = max(peak, len(slices.DeleteFunc(first, func(socket [3]int) bool { return !slices.Contains(second, socket) })))
		time.Sleep(2 * time.Millisecond)
	}
	return peak
}

func TestCapHoldsAtTheSocketLevel(t *testing.T) {
	t.Parallel()
	for _, maxConnections := range []int{1, 2, 6} {
		t.Run(fmt.Sprint(maxConnections), func(t *testing.T) {
			t.Parallel()
			h := newDedicatedHost(t, maxConnections)
			pool := newPool(t, h, maxConnections, func(config *connpool.Config) { config.DialTimeout = time.Second })
			listenAddr := findListenAddr(h, multiaddr.P_TCP)
			counter := socketCounter{listenPort: getPort(listenAddr)}
			var targets []peer.AddrInfo
			for index := range 10 {
				server := newPlainHost(t)
				addrs := append((&deadListeners{hangs: index == 0}).listenOnAddrs(t, 1), server.Addrs()...)
				targets = append(targets, peer.AddrInfo{ID: server.ID(), Addrs: addrs})
				counter.remotePorts = append(counter.remotePorts, getPort(addrs[0]), getPort(addrs[1]))
			}
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var peak int
			var sampler sync.WaitGroup
			sampler.Go(func() { peak = counter.measurePeak(ctx) })
			openSilentSockets(t, listenAddr, 20)

			var group errgroup.Group
			for _, target := range slices.Repeat(targets, 3) {
				group.Go(func() error { _, err := visitPeer(ctx, pool, target); return err })
			}
			require.NoError(t, group.Wait())

			cancel()
			sampler.Wait()
			require.LessOrEqual(t, peak, maxConnections)
			require.Greater(t, peak, maxConnections/2, "the sampler sees the sockets")
		})
	}
}

func openSilentSockets(t *testing.T, addr multiaddr.Multiaddr, count int) {
	for range count {
		conn, err := manet.Dial(addr)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
	}
}

func TestIdleConnectionsShutOutNeitherDirection(t *testing.T) {
	t.Parallel()
	for _, protocolCodes := range [][]int{{multiaddr.P_TCP, multiaddr.P_UDP}, {multiaddr.P_UDP, multiaddr.P_TCP}} {
		t.Run(fmt.Sprint(protocolCodes), func(t *testing.T) {
			t.Parallel()
			h, server := newDedicatedHost(t, 1), newPlainHost(t)
			pool := newPool(t, h, 1, withShortIdleTimeout)
			pool.Retain([]peer.ID{server.ID()})
			openSilentSockets(t, findListenAddr(h, multiaddr.P_TCP), 3)
			requireVisit(t, pool, server, true)

			var client host.Host
			for _, code := range protocolCodes {
				client = newPlainHost(t)
				target := peer.AddrInfo{ID: h.ID(), Addrs: []multiaddr.Multiaddr{findListenAddr(h, code)}}
				require.NoError(t, client.Connect(t.Context(), target))
			}

			// The swarm lists a connection after its handshake has ended for the client, and until after its socket has closed.
			require.Eventually(t, func() bool {
				conns := h.Network().Conns()
				return len(conns) == 1 && conns[0].RemotePeer() == client.ID()
			}, time.Minute, time.Millisecond)
		})
	}
}
