package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// The bounds on an untrusted reply.
const (
	// maxFrameSize is what a Go peer may send for a key with many providers. A frame is never held in memory.
	maxFrameSize = network.MessageSizeMax
	// maxFieldSize is the size of the read buffer. Only this much of a longer field is parsed.
	maxFieldSize = 8 << 10
	// maxParsedPeers and maxParsedAddrs bound the entries that are validated, per reply and per peer.
	maxParsedPeers = 64
	maxParsedAddrs = 64
	// maxPeerIDLength and maxAddrLength are in bytes.
	maxPeerIDLength = 64
	maxAddrLength   = 300
	// maxCloserPeers and maxPeerAddrs bound the entries that are returned.
	maxCloserPeers = 20
	maxPeerAddrs   = 8
)

var errInvalidReply = errors.New("invalid reply")

// fieldVisitor receives a length-delimited field. value is valid only during the call.
type fieldVisitor func(number protowire.Number, value []byte)

func ignoreField(protowire.Number, []byte) {}

// readFrame reads one frame field by field, and returns its message type.
func readFrame(reader *bufio.Reader, visit fieldVisitor) (pb.Message_MessageType, error) {
	frameSize, err := binary.ReadUvarint(reader)
	if err != nil {
		return 0, err
	}
	if frameSize > maxFrameSize {
		return 0, fmt.Errorf("%w: frame has %d bytes, limit is %d", errInvalidReply, frameSize, maxFrameSize)
	}
	var messageType pb.Message_MessageType
	for remaining := int(frameSize); remaining > 0; {
		buffered, err := reader.Peek(min(remaining, 2*binary.MaxVarintLen64))
		if err != nil {
			return 0, err
		}
		field, valid := parseFieldHeader(buffered, remaining)
		if !valid {
			return 0, fmt.Errorf("%w: malformed field at offset %d", errInvalidReply, int(frameSize)-remaining)
		}
		if field.wireType == protowire.BytesType {
			if buffered, err = reader.Peek(min(field.size, reader.Size())); err != nil {
				return 0, err
			}
			visit(field.number, buffered[field.headerSize:])
		} else if field.number == typeField {
			messageType = pb.Message_MessageType(field.varint)
		}
		if _, err := reader.Discard(field.size); err != nil {
			return 0, err
		}
		remaining -= field.size
	}
	return messageType, nil
}

// fieldHeader is a protobuf field without the content of a length-delimited value.
type fieldHeader struct {
	number   protowire.Number
	wireType protowire.Type
	// varint is the value of a varint field, or the length of a length-delimited one.
	varint           uint64
	headerSize, size int
}

// parseFieldHeader parses the start of a field that must end within limit bytes.
func parseFieldHeader(encoded []byte, limit int) (field fieldHeader, valid bool) {
	var tagSize, valueSize int
	if field.number, field.wireType, tagSize = protowire.ConsumeTag(encoded); tagSize < 0 {
		return field, false
	}
	if field.wireType == protowire.BytesType || field.wireType == protowire.VarintType {
		field.varint, valueSize = protowire.ConsumeVarint(encoded[tagSize:])
	} else {
		valueSize = protowire.ConsumeFieldValue(field.number, field.wireType, encoded[tagSize:])
	}
	field.headerSize = tagSize + valueSize
	field.size = field.headerSize
	if field.wireType == protowire.BytesType {
		field.size += int(min(field.varint, uint64(limit)))
	}
	return field, valueSize >= 0 && field.size <= limit
}

// parsePeerEntry returns the fields of a pb.Message_Peer that precede the first malformed or truncated one. It appends the addresses to addrs.
func parsePeerEntry(entry []byte, addrs [][]byte) (id []byte, _ [][]byte) {
	for {
		field, valid := parseFieldHeader(entry, len(entry))
		if !valid {
			return id, addrs
		}
		value := entry[field.headerSize:field.size]
		if field.number == peerIDField {
			id = value
		} else if field.number == peerAddrsField && len(addrs) < maxParsedAddrs && len(value) <= maxAddrLength {
			addrs = append(addrs, value)
		}
		entry = entry[field.size:]
	}
}

// replyBuilder collects a transport.Reply from the fields of a frame.
type replyBuilder struct {
	transport.Reply
	self   peer.ID
	policy *addrPolicy
	// source is the scope of the connection that the reply arrived on.
	source scope
	// hasAddrs, unless nil, selects the peers that are returned without addresses.
	hasAddrs    func(peer.ID) bool
	parsedCount int
}

func (b *replyBuilder) visitField(number protowire.Number, entry []byte) {
	switch {
	case number == providerPeersField:
		if id, addrs := parsePeerEntry(entry, nil); !b.HasRecord && string(id) == string(b.self) {
			b.HasRecord, b.ProviderAddrs = true, decodeAddrs(addrs)
		}
	case number == closerPeersField && len(b.Closer) < maxCloserPeers && b.parsedCount < maxParsedPeers:
		b.parsedCount++
		var addrs [maxParsedAddrs][]byte
		b.addCloserPeer(parsePeerEntry(entry, addrs[:0]))
	}
}

func (b *replyBuilder) addCloserPeer(encodedID []byte, encodedAddrs [][]byte) {
	id, err := peer.IDFromBytes(encodedID)
	if err != nil || len(id) > maxPeerIDLength || id == b.self ||
		slices.ContainsFunc(b.Closer, func(other peer.AddrInfo) bool { return other.ID == id }) {
		return
	}
	added := peer.AddrInfo{ID: id}
	if b.hasAddrs == nil || !b.hasAddrs(id) {
		if added.Addrs = b.policy.filterLearnedAddrs(decodeAddrs(encodedAddrs), b.source); len(added.Addrs) == 0 {
			return
		}
	}
	b.Closer = append(slices.Grow(b.Closer, maxCloserPeers-len(b.Closer)), added)
}

// decodeAddrs returns the valid addresses among encodedAddrs.
func decodeAddrs(encodedAddrs [][]byte) []multiaddr.Multiaddr {
	addrs := make([]multiaddr.Multiaddr, 0, len(encodedAddrs))
	for _, encoded := range encodedAddrs {
		if addr, err := multiaddr.NewMultiaddrBytes(encoded); err == nil {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}
