package wire

import (
	"bufio"
	"bytes"
	"fmt"
	"testing"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// selfIndex is the index of the node's own entry.
const selfIndex = 0

func makePeerEntry(index, addrCount int) *pb.Message_Peer {
	entry := &pb.Message_Peer{Id: makeKey(multihash.SHA2_256, index)}
	for port := range addrCount {
		entry.Addrs = append(entry.Addrs, multiaddr.StringCast(fmt.Sprintf("/ip4/127.0.0.1/tcp/%d", port+1)).Bytes())
	}
	return entry
}

func encodeFrame(message *pb.Message) []byte {
	encoded, _ := proto.Marshal(message)
	return protowire.AppendBytes(nil, encoded)
}

func parseReply(t testing.TB, frame []byte) (transport.Reply, error) {
	builder := replyBuilder{self: peer.ID(makePeerEntry(selfIndex, 0).Id), policy: newOfflinePolicy(t, loopbackAddr), source: loopbackScope}
	_, err := readFrame(bufio.NewReaderSize(bytes.NewReader(frame), maxFieldSize), builder.visitField)
	return builder.Reply, err
}

func TestReplyIsBoundedInFanOut(t *testing.T) {
	message := &pb.Message{Type: getProviders, CloserPeers: []*pb.Message_Peer{
		makePeerEntry(selfIndex, 1), {Id: []byte("not a peer ID"), Addrs: makePeerEntry(1, 1).Addrs}, makePeerEntry(9999, 0), makePeerEntry(1, 5000),
	}}
	for index := range 5000 {
		message.CloserPeers = append(message.CloserPeers, makePeerEntry(index+1, 10))
		message.ProviderPeers = append(message.ProviderPeers, makePeerEntry(4999-index, 1))
	}

	reply, err := parseReply(t, encodeFrame(message))

	require.NoError(t, err)
	require.True(t, reply.HasRecord)
	require.Len(t, reply.Closer, 20)
	for index, closer := range reply.Closer {
		require.EqualValues(t, makePeerEntry(index+1, 0).Id, closer.ID)
		require.Len(t, closer.Addrs, 8)
	}
}

func TestInvalidFramesAreRefused(t *testing.T) {
	for name, frame := range map[string][]byte{
		"over the size limit":  protowire.AppendVarint(nil, maxFrameSize+1),
		"field past the frame": {3, 0x42, 5, 0, 0, 0, 0, 0},
		"overflowing length":   protowire.AppendVarint([]byte{11, 0x42}, 1<<64-1),
	} {
		_, err := parseReply(t, frame)
		require.ErrorIs(t, err, errInvalidReply, name)
	}
}

func TestRecordMatchesTheReferenceEncoding(t *testing.T) {
	provider := makePeerEntry(selfIndex, 1)
	template := newRecordTemplate(peer.ID(provider.Id), provider.Addresses())
	for length := 1; length <= 80; length++ {
		key := bytes.Repeat([]byte{7}, length)
		require.Equal(t, encodeFrame(&pb.Message{Type: addProvider, Key: key, ProviderPeers: []*pb.Message_Peer{provider}}), template.appendRecord(nil, key))
	}
}

func TestRepeatedRecordsMatchSingleRecords(t *testing.T) {
	provider := makePeerEntry(selfIndex, 1)
	template := newRecordTemplate(peer.ID(provider.Id), provider.Addresses())
	keys, expected := newSource(3*maxRepeatedFrames+1).keys, []byte("prefix")
	for count, key := range keys {
		require.Equal(t, expected, template.appendSHA256Records([]byte("prefix"), keys[:count]))
		expected = template.appendRecord(expected, key)
	}
}

func FuzzReadFrame(f *testing.F) {
	f.Add(encodeFrame(&pb.Message{Type: findNode, CloserPeers: []*pb.Message_Peer{makePeerEntry(1, 2)}}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		reply, _ := parseReply(t, frame)
		require.LessOrEqual(t, len(reply.Closer), maxCloserPeers)
		for _, closer := range reply.Closer {
			require.NotEmpty(t, closer.Addrs)
		}
	})
}

func TestReplyOmitsOnlyTheAddressesOfKnownPeers(t *testing.T) {
	known, unknown := makePeerEntry(1, 2), makePeerEntry(2, 2)
	builder := replyBuilder{policy: newOfflinePolicy(t, loopbackAddr), source: loopbackScope, hasAddrs: func(id peer.ID) bool { return id == peer.ID(known.Id) }}
	for _, entry := range []*pb.Message_Peer{known, unknown, known} {
		builder.addCloserPeer(entry.Id, entry.Addrs)
	}
	require.Equal(t, []peer.AddrInfo{{ID: peer.ID(known.Id)}, {ID: peer.ID(unknown.Id), Addrs: decodeAddrs(unknown.Addrs)}}, builder.Closer)
}

// BenchmarkReply decodes 20 peers with ten addresses each.
func BenchmarkReply(b *testing.B) {
	message := &pb.Message{Type: findNode}
	for index := range maxCloserPeers {
		message.CloserPeers = append(message.CloserPeers, makePeerEntry(index+1, 10))
	}
	frame, policy, reader := encodeFrame(message), newOfflinePolicy(b, loopbackAddr), bufio.NewReaderSize(nil, maxFieldSize)
	for _, isKnown := range []bool{false, true} {
		b.Run(fmt.Sprint("known=", isKnown), func(b *testing.B) {
			for b.Loop() {
				builder := replyBuilder{policy: policy, source: loopbackScope, hasAddrs: func(peer.ID) bool { return isKnown }}
				reader.Reset(bytes.NewReader(frame))
				_, err := readFrame(reader, builder.visitField)
				require.NoError(b, err)
			}
		})
	}
}
