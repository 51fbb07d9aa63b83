package reachability

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/p2p/host/autonat"
	"github.com/libp2p/go-libp2p/p2p/host/autonat/pb"
	"github.com/libp2p/go-msgio/pbio"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func startHost(t *testing.T, options ...libp2p.Option) host.Host {
	if len(options) == 0 {
		options = append(options, libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"))
	}
	h, err := libp2p.New(append(options, libp2p.DisableRelay())...)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.Close()) })
	return h
}

// connectToServer connects h to a new AutoNAT server that always replies with status.
func connectToServer(t *testing.T, h host.Host, status pb.Message_ResponseStatus) {
	server := startHost(t)
	server.SetStreamHandler(autonat.AutoNATProto, func(stream network.Stream) {
		defer stream.Close()
		_ = pbio.NewDelimitedReader(stream, 4096).ReadMsg(&pb.Message{})
		_ = pbio.NewDelimitedWriter(stream).WriteMsg(&pb.Message{
			Type: pb.Message_DIAL_RESPONSE.Enum(), DialResponse: &pb.Message_DialResponse{Status: status.Enum()},
		})
	})
	// The server's identify service learns of the handler asynchronously.
	require.Eventually(t, func() bool {
		_ = h.Network().ClosePeer(server.ID())
		err := h.Connect(t.Context(), *host.InfoFromHost(server))
		supported, _ := h.Peerstore().FirstSupportedProtocol(server.ID(), autonat.AutoNATProto)
		return err == nil && supported != ""
	}, time.Minute, time.Millisecond)
}

func TestDistinctDialErrorsMakeHostUndialableUntilAnInboundConnection(t *testing.T) {
	h := startHost(t)
	monitor := NewMonitor(h)
	defer monitor.Close()
	for _, status := range []pb.Message_ResponseStatus{pb.Message_E_DIAL_ERROR, pb.Message_E_DIAL_REFUSED, pb.Message_OK, pb.Message_E_DIAL_ERROR} {
		connectToServer(t, h, status)
		monitor.Check(t.Context())
		monitor.Check(t.Context())
		require.Equal(t, Unknown, monitor.GetStatus())
	}
	connectToServer(t, h, pb.Message_E_DIAL_ERROR)
	monitor.Check(t.Context())
	require.Equal(t, DialBackFailed, monitor.GetStatus())

	require.NoError(t, startHost(t).Connect(t.Context(), *host.InfoFromHost(h)))
	require.Eventually(t, func() bool { return monitor.GetStatus() == Dialable }, time.Minute, time.Millisecond)
}

func TestHostWithoutSuitableAddressIsUndialable(t *testing.T) {
	require.Equal(t, NoListenAddr, NewMonitor(startHost(t, libp2p.NoListenAddrs)).GetStatus())

	monitor := NewMonitor(startHost(t))
	monitor.recordConnection(network.DirOutbound, multiaddr.StringCast("/ip4/1.2.3.4/tcp/4001")) // Never dialled.
	monitor.recordConnection(network.DirInbound, multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001"))
	require.Equal(t, NoPublicAddr, monitor.GetStatus())
	require.Equal(t, Unknown, monitor.status)
}
