package wire

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	"github.com/libp2p/go-libp2p/p2p/security/noise"
	libp2ptls "github.com/libp2p/go-libp2p/p2p/security/tls"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// rejectingTLS is a server that offers TLS and closes each such connection.
type rejectingTLS struct {
	sec.SecureTransport
	completesHandshake bool
	rejectedCount      atomic.Int32
}

func (r *rejectingTLS) SecureInbound(ctx context.Context, socket net.Conn, id peer.ID) (sec.SecureConn, error) {
	r.rejectedCount.Add(1)
	if r.completesHandshake {
		_, _ = r.SecureTransport.SecureInbound(ctx, socket, id)
	}
	return nil, errors.New("certificate is not yet valid")
}

func TestLargeTransferReachesPeerThatRejectsTLS(t *testing.T) {
	for name, completesHandshake := range map[string]bool{"during the handshake": false, "after the handshake": true} {
		t.Run(name, func(t *testing.T) {
			channel := &rejectingTLS{completesHandshake: completesHandshake}
			newChannel := func(id protocol.ID, key crypto.PrivKey, muxers []upgrader.StreamMuxer) (_ *rejectingTLS, err error) {
				channel.SecureTransport, err = libp2ptls.New(id, key, muxers)
				return channel, err
			}
			server := startMock(t, &mockServer{Host: newPlainHost(t, loopbackTCP, libp2p.Security(libp2ptls.ID, newChannel), libp2p.Security(noise.ID, noise.New))})
			n, source := newNetwork(t, server), newSource(100)

			opened, err := n.Open(t.Context(), *host.InfoFromHost(server), transport.Hooks{RecordCount: 1 << 20})
			require.NoError(t, err)
			defer opened.Close()
			_, err = opened.FindNode(t.Context(), source.keys[0])
			require.NoError(t, err)
			require.NoError(t, opened.Announce(t.Context(), source))
			server.requireDelivered(t, source)
			require.EqualValues(t, 1, channel.rejectedCount.Load())
			require.EqualValues(t, 2, n.Usage().Dials)
		})
	}
}
