package batchserver

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/proto"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// formatVersion identifies this layout. Times are Unix milliseconds.
//
//	"v"                                    formatVersion
//	"p" partition provider                 providerState
//	"r" partition provider position key    record
//	"i" partition keyHash provider         empty: the index for GET_PROVIDERS
const formatVersion = "batchserver/1"

const (
	tagVersion  = 'v'
	tagProvider = 'p'
	tagRecord   = 'r'
	tagIndex    = 'i'

	keyHashLength = 16
)

var errCorrupt = errors.New("corrupt record store")

type (
	// partitionID is the truncated SHA-256 of a Server's peer ID.
	partitionID [8]byte
	// providerID is the truncated SHA-256 of a provider's peer ID.
	providerID [16]byte
)

func hashPeerID(id peer.ID) []byte {
	digest := sha256.Sum256([]byte(id))
	return digest[:]
}

// recordOwner identifies one provider's records in one partition.
type recordOwner struct {
	partition partitionID
	provider  providerID
}

func (o recordOwner) appendPrefix(buffer []byte, tag byte) []byte {
	return append(append(append(buffer, tag), o.partition[:]...), o.provider[:]...)
}

func (o recordOwner) appendRecordKey(buffer []byte, position keyspace.Position, key []byte) []byte {
	return append(binary.BigEndian.AppendUint32(o.appendPrefix(buffer, tagRecord), uint32(position)), key...)
}

func (o recordOwner) appendIndexKey(buffer, key []byte) []byte {
	return append(appendIndexPrefix(buffer, o.partition, key), o.provider[:]...)
}

func appendIndexPrefix(buffer []byte, partition partitionID, key []byte) []byte {
	digest := sha256.Sum256(key)
	return append(append(append(buffer, tagIndex), partition[:]...), digest[:keyHashLength]...)
}

// splitOwner parses the database key of a provider or a record, and returns the bytes after the owner.
func splitOwner(databaseKey []byte) (owner recordOwner, suffix []byte) {
	suffix = databaseKey[1:]
	suffix = suffix[copy(owner.partition[:], suffix):]
	suffix = suffix[copy(owner.provider[:], suffix):]
	return owner, suffix
}

// getPrefixEnd returns the first database key after all that start with prefix, which starts with a tag.
func getPrefixEnd(prefix []byte) []byte {
	for prefix[len(prefix)-1] == 0xff {
		prefix = prefix[:len(prefix)-1]
	}
	end := slices.Clone(prefix)
	end[len(end)-1]++
	return end
}

// record is the value of a (provider, key) pair. A lease may extend it: see leaseList.
type record struct {
	expiry int64
	// generation is the provider's renewal count when the record was written.
	generation uint64
}

func (r record) appendTo(buffer []byte) []byte {
	return binary.AppendUvarint(binary.AppendVarint(buffer, r.expiry), r.generation)
}

func (r *record) decodeFrom(value []byte) error {
	var length int
	if r.expiry, length = binary.Varint(value); length > 0 {
		r.generation, length = binary.Uvarint(value[length:])
	}
	if length <= 0 {
		return fmt.Errorf("%w: record value is %x", errCorrupt, value)
	}
	return nil
}

// providerState exists while a provider has records. It is encoded as the
// header, the leases, and info as a Kademlia protobuf peer.
type providerState struct {
	providerHeader
	leases leaseList
	info   peer.AddrInfo
}

type providerHeader struct {
	RecordCount int64
	// NextExpiry is a lower bound of the records' expiries.
	NextExpiry int64
	// Generation counts renewals.
	Generation uint64
	LeaseCount uint16
}

func (s *providerState) encodeValue() ([]byte, error) {
	s.LeaseCount = uint16(len(s.leases))
	value, headerErr := binary.Append(nil, binary.BigEndian, s.providerHeader)
	value, leasesErr := binary.Append(value, binary.BigEndian, s.leases)
	value, infoErr := proto.MarshalOptions{}.MarshalAppend(value, pb.RawPeerInfosToPBPeers([]peer.AddrInfo{s.info})[0])
	return value, errors.Join(headerErr, leasesErr, infoErr)
}

func (s *providerState) decodeFrom(value []byte) error {
	headerSize, headerErr := binary.Decode(value, binary.BigEndian, &s.providerHeader)
	s.leases = make(leaseList, s.LeaseCount)
	leasesSize, leasesErr := binary.Decode(value[headerSize:], binary.BigEndian, s.leases)
	var info pb.Message_Peer
	if err := errors.Join(headerErr, leasesErr, proto.Unmarshal(value[headerSize+leasesSize:], &info)); err != nil {
		return fmt.Errorf("%w: provider state: %w", errCorrupt, err)
	}
	s.info = pb.PBPeerToPeerInfo(&info)
	return nil
}

// readValue passes the value of databaseKey to decode, and reports whether it exists.
func readValue(database pebble.Reader, databaseKey []byte, decode func(value []byte) error) (bool, error) {
	value, closer, err := database.Get(databaseKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(decode(value), closer.Close())
}
