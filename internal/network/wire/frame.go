package wire

import (
	"crypto/sha256"
	"slices"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/encoding/protowire"
)

// The field numbers of pb.Message and pb.Message_Peer.
const (
	typeField          protowire.Number = 1
	keyField           protowire.Number = 2
	closerPeersField   protowire.Number = 8
	providerPeersField protowire.Number = 9
	peerIDField        protowire.Number = 1
	peerAddrsField     protowire.Number = 2
)

const (
	addProvider  = pb.Message_ADD_PROVIDER
	getProviders = pb.Message_GET_PROVIDERS
	findNode     = pb.Message_FIND_NODE

	// sha256KeyLength is the length of a sha2-256 multihash.
	sha256KeyLength = 2 + sha256.Size
	// maxRecordSize is the size at which Go peers drop addresses. Rust peers refuse frames of twice this size.
	maxRecordSize = 8 << 10
	// maxRepeatedFrames keeps the source of a copy in the processor's first-level cache.
	maxRepeatedFrames = 64
)

// isSHA256Key reports whether key is of the one kind that every implementation accepts.
func isSHA256Key(key []byte) bool {
	return len(key) == sha256KeyLength && key[0] == multihash.SHA2_256
}

// recordTemplate is an ADD_PROVIDER frame without its key. It is immutable.
type recordTemplate struct {
	addrs     []multiaddr.Multiaddr
	createdAt time.Time
	// frame is the record of sha256KeyLength zero bytes. trailer is its end, which follows any key.
	frame, trailer []byte
	// recordSize is the size of the frame for a key of sha256KeyLength bytes.
	recordSize int
	// compact has one address. It is this template if that saves nothing.
	compact *recordTemplate
}

// newRecordTemplate returns the template for addrs. Its compact record has the shortest of ownAddrs, if that is shorter than the one of addrs.
func newRecordTemplate(provider peer.ID, addrs []multiaddr.Multiaddr, ownAddrs ...multiaddr.Multiaddr) *recordTemplate {
	entry := appendBytesField(nil, peerIDField, []byte(provider))
	for _, addr := range addrs {
		entry = appendBytesField(entry, peerAddrsField, addr.Bytes())
	}
	trailer := appendBytesField(nil, providerPeersField, entry)
	frame := slices.Concat(appendHeader(nil, addProvider, sha256KeyLength, len(trailer)), make([]byte, sha256KeyLength), trailer)
	template := &recordTemplate{addrs: addrs, createdAt: time.Now(), frame: frame, trailer: trailer, recordSize: len(frame)}
	if template.compact = template; len(addrs) > 1 {
		template.compact = newRecordTemplate(provider, []multiaddr.Multiaddr{selectCompactAddr(addrs)})
	}
	if len(ownAddrs) > 0 {
		if own := newRecordTemplate(provider, ownAddrs).compact; own.recordSize < template.compact.recordSize {
			template.compact = own
		}
	}
	return template
}

// appendRecord appends the frame for key.
func (t *recordTemplate) appendRecord(buffer, key []byte) []byte {
	return append(append(appendHeader(buffer, addProvider, len(key), len(t.trailer)), key...), t.trailer...)
}

// appendSHA256Records appends the frames for keys, which all have sha256KeyLength bytes. It repeats the frame in a few large copies, and then fills in the keys.
func (t *recordTemplate) appendSHA256Records(buffer []byte, keys [][]byte) []byte {
	start, size := len(buffer), len(keys)*t.recordSize
	buffer = slices.Grow(buffer, size)[:start+size]
	frames := buffer[start:]
	for filled := copy(frames, t.frame); filled < size; {
		filled += copy(frames[filled:], frames[:min(filled, maxRepeatedFrames*t.recordSize)])
	}
	offset := t.recordSize - len(t.trailer) - sha256KeyLength
	for _, key := range keys {
		// Arrays of up to 16 bytes are copied without a call.
		source, target := (*[sha256KeyLength]byte)(key), (*[sha256KeyLength]byte)(frames[offset:])
		*(*[2]byte)(target[:]), *(*[16]byte)(target[2:]), *(*[16]byte)(target[18:]) = [2]byte(source[:]), [16]byte(source[2:]), [16]byte(source[18:])
		offset += t.recordSize
	}
	return buffer
}

func encodeQuery(messageType pb.Message_MessageType, key []byte) []byte {
	return append(appendHeader(nil, messageType, len(key), 0), key...)
}

// appendHeader appends the part of a frame that precedes the key.
func appendHeader(buffer []byte, messageType pb.Message_MessageType, keyLength, trailerLength int) []byte {
	const fixedLength = 3 // The type's tag, the type and the key's tag.
	buffer = protowire.AppendVarint(buffer, uint64(fixedLength+protowire.SizeBytes(keyLength)+trailerLength))
	buffer = protowire.AppendTag(buffer, typeField, protowire.VarintType)
	buffer = protowire.AppendVarint(buffer, uint64(messageType))
	buffer = protowire.AppendTag(buffer, keyField, protowire.BytesType)
	return protowire.AppendVarint(buffer, uint64(keyLength))
}

func appendBytesField(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}
