package wire

import (
	"strings"
	"testing"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func TestReplyOmitsLongAddresses(t *testing.T) {
	entry := makePeerEntry(1, 1)
	entry.Addrs = append(entry.Addrs, multiaddr.StringCast(loopbackAddr+"/tls/sni/"+strings.Repeat("a", 400)+"/ws").Bytes())

	reply, err := parseReply(t, encodeFrame(&pb.Message{Type: getProviders, CloserPeers: []*pb.Message_Peer{entry}}))

	require.NoError(t, err)
	require.Len(t, reply.Closer, 1)
	require.Equal(t, parseAddrs(loopbackAddr), reply.Closer[0].Addrs)
}
