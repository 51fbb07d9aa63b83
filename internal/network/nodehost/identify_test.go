package nodehost

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/event"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/p2p/protocol/ping"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/multiformats/go-multistream"
	"github.com/stretchr/testify/require"
)

func startServer(t *testing.T, options ...libp2p.Option) host.Host {
	// The default limits admit two ping streams per peer, and count those of connections that the server has not yet seen close.
	server, err := libp2p.New(append(options, libp2p.DisableMetrics(), libp2p.ResourceManager(&network.NullResourceManager{}))...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = server.Close() })
	return server
}

func startDialer(t *testing.T) *nodeHost {
	h, err := startHost(t)
	require.NoError(t, err)
	return h.(*nodeHost)
}

// visitServer dials server and pings it, and reports whether that ran identify.
func visitServer(t *testing.T, h *nodeHost, server host.Host, expectedAgent string) (wasIdentified bool) {
	results, err := h.EventBus().Subscribe([]any{new(event.EvtPeerIdentificationCompleted), new(event.EvtPeerIdentificationFailed)})
	require.NoError(t, err)
	defer results.Close()
	h.Peerstore().RemovePeer(server.ID())
	previous, _ := h.identities.identities.Peek(server.ID())
	conn, err := h.DialAddr(t.Context(), server.ID(), server.Addrs()[0], 0, func() bool { return true })
	require.NoError(t, err)
	defer conn.Close()
	if _, wasIdentified = (<-results.Out()).(event.EvtPeerIdentificationCompleted); wasIdentified && len(expectedAgent) < maxIdentitySize {
		require.Eventually(t, func() bool {
			current, _ := h.identities.identities.Peek(server.ID())
			return current != previous
		}, time.Minute, time.Millisecond)
	}
	agent, _ := h.Peerstore().Get(server.ID(), "AgentVersion")
	require.Equal(t, expectedAgent, agent)
	protocols, _ := h.Peerstore().GetProtocols(server.ID())
	require.Contains(t, protocols, protocol.ID(ping.ID))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	require.NoError(t, (<-ping.Ping(ctx, h, server.ID())).Error)
	return wasIdentified
}

func TestTCPPeerIsIdentifiedOnFewDials(t *testing.T) {
	h, server := startDialer(t), startServer(t, libp2p.ListenAddrs(loopbackAddrs[0]), libp2p.UserAgent("server/1"))
	for index := range 2*maxIdentityReuses + 3 {
		require.Equal(t, index%(maxIdentityReuses+1) == 0, visitServer(t, h, server, "server/1"), "dial %d", index)
		require.Equal(t, acceptsNoise, h.identities.getSupport(server.ID()))
	}
}

func TestQUICPeerAndOversizedResultAreAlwaysIdentified(t *testing.T) {
	for index, agent := range []string{strings.Repeat("x", maxIdentitySize), "quic/1"} {
		h, server := startDialer(t), startServer(t, libp2p.ListenAddrs(loopbackAddrs[index]), libp2p.UserAgent(agent))
		for range 2 {
			require.True(t, visitServer(t, h, server, agent))
		}
	}
}

func TestPeerThatDropsNoiseIsReachedAndIdentifiedAgain(t *testing.T) {
	h, server := startDialer(t), startServer(t, libp2p.ListenAddrs(loopbackAddrs[0]), libp2p.UserAgent("server/1"))
	visitServer(t, h, server, "server/1")
	server = startServer(t, libp2p.ListenAddrs(loopbackAddrs[0]), libp2p.UserAgent("server/2"),
		libp2p.Identity(server.Peerstore().PrivKey(server.ID())), libp2p.Security(libp2ptls.ID, libp2ptls.New))
	_, err := h.DialAddr(t.Context(), server.ID(), server.Addrs()[0], 0, func() bool { return true })
	require.Error(t, err)
	require.True(t, visitServer(t, h, server, "server/2"))
	require.False(t, visitServer(t, h, server, "server/2"))
}

func TestOptimisticNegotiationChecksTheServersReply(t *testing.T) {
	for reply, isAccepted := range map[string]bool{noiseAcceptance + "x": true, "\x13/multistream/1.0.0\n\x03na\n": false} {
		local, remote := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		conn := &optimisticConn{Conn: local, acceptance: noiseAcceptance, unread: noiseAcceptance}
		require.NoError(t, multistream.SelectProtoOrFail(noise.ID, conn), "the negotiation must not wait for the server")
		go func() {
			for index := range len(reply) {
				_, _ = remote.Write([]byte{reply[index]})
			}
		}()
		buffer := make([]byte, 8)
		count, err := conn.Read(buffer)
		if isAccepted {
			require.Equal(t, "x", string(buffer[:count]))
		} else {
			require.ErrorContains(t, err, "negotiate security")
		}
		require.NoError(t, conn.Close())
	}
}
