package sockets

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p-kad-dht/amino"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/peerstore"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

const (
	// maxKeySize and streamIdleTimeout are those of a stock server.
	maxKeySize        = 80
	streamIdleTimeout = time.Minute
	// readBufferSize also bounds a frame.
	readBufferSize = 64 << 10
	// maxPendingRecords bounds the records that are stored together, and so the bursts of a rate-limited peer.
	maxPendingRecords = 256
)

var (
	errInvalidRequest = errors.New("invalid request")
	errRateLimited    = errors.New("record rate exceeded")

	// recordHeader is the type ADD_PROVIDER and the tag of the key.
	recordHeader = []byte{0x08, byte(pb.Message_ADD_PROVIDER), 0x12}

	readerPool = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferSize) }}
)

// lightweightStream serves the stock protocol on one stream, with the answers
// of a stock server. It decodes a record only if the frame differs from the
// previous one in more than the key.
type lightweightStream struct {
	recordThrottle
	stream   network.Stream
	node     peer.ID
	peers    peerstore.AddrBook
	observer *model.Stream
	// recordTrailer is the bytes after the key in the last record that was decoded.
	recordTrailer []byte
	// pendingKeys point into the read buffer, and their frames have pendingSize bytes.
	pendingKeys [][]byte
	pendingSize int
}

func serveLightweight(e *endpoint, peers peerstore.AddrBook, stream network.Stream) {
	node := stream.Conn().RemotePeer()
	s := &lightweightStream{recordThrottle: recordThrottle{endpoint: e}, stream: stream, node: node, peers: peers, observer: e.peer.OpenStream(node, stream.Stat().Opened)}
	reader := readerPool.Get().(*bufio.Reader)
	defer readerPool.Put(reader)
	reader.Reset(stream)
	if errors.Is(s.readFrames(reader), io.EOF) {
		stream.Close()
	} else {
		_ = stream.Reset()
	}
}

func (s *lightweightStream) readFrames(reader *bufio.Reader) error {
	for {
		if err := s.stream.SetDeadline(time.Now().Add(streamIdleTimeout)); err != nil {
			return err
		}
		if _, err := reader.Peek(reader.Buffered() + 1); err != nil {
			return err
		}
		// Peek and Discard cannot fail for buffered bytes.
		data, _ := reader.Peek(reader.Buffered())
		consumed, err := s.handleFrames(data)
		if err = errors.Join(s.storePending(), err); err != nil {
			return err
		}
		_, _ = reader.Discard(consumed)
	}
}

// handleFrames handles the complete frames at the start of data, and returns their size.
func (s *lightweightStream) handleFrames(data []byte) (consumed int, err error) {
	for err == nil {
		length, prefixSize := binary.Uvarint(data[consumed:])
		if prefixSize < 0 || length > readBufferSize {
			return consumed, errInvalidRequest
		}
		size := prefixSize + int(length)
		if prefixSize == 0 || consumed+size > len(data) {
			break
		}
		body := data[consumed+prefixSize : consumed+size]
		consumed += size
		if key, trailer := splitRecord(body); len(trailer) > 0 && bytes.Equal(trailer, s.recordTrailer) {
			err = s.addPending(key, size)
		} else {
			err = s.handleMessage(body, size)
		}
	}
	return consumed, err
}

// splitRecord returns the key and what follows it, if body starts like a canonically encoded record with a valid key.
func splitRecord(body []byte) (key, trailer []byte) {
	rest, found := bytes.CutPrefix(body, recordHeader)
	if !found || len(rest) == 0 || rest[0] == 0 || rest[0] > maxKeySize || int(rest[0]) >= len(rest) {
		return nil, nil
	}
	return rest[1 : 1+rest[0]], rest[1+rest[0]:]
}

func (s *lightweightStream) handleMessage(body []byte, size int) error {
	var request pb.Message
	if err := proto.Unmarshal(body, &request); err != nil {
		return err
	}
	if len(request.Key) == 0 || len(request.Key) > maxKeySize && request.Type != pb.Message_FIND_NODE {
		return errInvalidRequest
	}
	switch request.Type {
	case pb.Message_ADD_PROVIDER:
		return s.handleRecord(&request, body, size)
	case pb.Message_FIND_NODE, pb.Message_GET_PROVIDERS:
		if err := s.storePending(); err != nil {
			return err
		}
		s.observer.CountQuery(size)
		return s.answerQuery(&request)
	case pb.Message_GET_VALUE, pb.Message_PUT_VALUE:
		return s.answerValueRequest(&request)
	default:
		return errInvalidRequest
	}
}

func (s *lightweightStream) handleRecord(request *pb.Message, body []byte, size int) error {
	shard := s.endpoint.shard
	if s.endpoint.peer.Spec.Class.NeverReads {
		return errors.Join(swarm.SleepFor(shard.ctx, streamIdleTimeout), os.ErrDeadlineExceeded)
	}
	index := slices.IndexFunc(request.ProviderPeers, func(provider *pb.Message_Peer) bool { return peer.ID(provider.Id) == s.node })
	if index < 0 {
		return errInvalidRequest
	}
	addrs := request.ProviderPeers[index].Addresses()
	if len(addrs) == 0 {
		return errInvalidRequest
	}
	s.peers.AddAddrs(s.node, addrs, shard.config.Compress(amino.DefaultProviderAddrTTL))
	if key, trailer := splitRecord(body); bytes.Equal(key, request.Key) {
		s.recordTrailer = append(s.recordTrailer[:0], trailer...)
	}
	return s.addPending(request.Key, size)
}

func (s *lightweightStream) addPending(key []byte, size int) error {
	s.pendingKeys, s.pendingSize = append(s.pendingKeys, key), s.pendingSize+size
	if len(s.pendingKeys) < maxPendingRecords {
		return nil
	}
	return s.storePending()
}

func (s *lightweightStream) storePending() error {
	keys, size := s.pendingKeys, s.pendingSize
	if len(keys) == 0 {
		return nil
	}
	s.pendingKeys, s.pendingSize = keys[:0], 0
	admitted := s.waitForRecords(len(keys))
	s.observer.CountRecords(size*admitted/len(keys), keys[:admitted]...)
	if err := s.endpoint.peer.StoreRecords(s.node, keys[:admitted]); err != nil || admitted == len(keys) {
		return err
	}
	return errRateLimited
}

func (s *lightweightStream) answerQuery(request *pb.Message) error {
	reply, closer := &pb.Message{Type: request.Type}, s.endpoint.peer.FindCloser(request.Key)
	if request.Type == pb.Message_GET_PROVIDERS {
		providers, err := s.endpoint.peer.ListProviders(request.Key)
		if err != nil {
			return err
		}
		if s.endpoint.shard.config.HidesRecords {
			providers = nil
		}
		for index, provider := range providers {
			if len(provider.Addrs) == 0 {
				providers[index].Addrs = s.peers.Addrs(provider.ID)
			}
		}
		reply.Key, reply.ProviderPeers = request.Key, pb.RawPeerInfosToPBPeers(providers)
	} else if addrs := s.peers.Addrs(peer.ID(request.Key)); len(addrs) > 0 {
		closer = slices.Insert(closer, 0, peer.AddrInfo{ID: peer.ID(request.Key), Addrs: addrs})
	}
	reply.CloserPeers = pb.RawPeerInfosToPBPeers(closer)
	body, err := proto.Marshal(reply)
	if err == nil {
		_, err = s.stream.Write(protowire.AppendBytes(nil, body))
	}
	return err
}
