package batch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-varint"

	"github.com/keysweep/keysweep/internal/keyspace"
)

var (
	// ErrMalformed wraps a violation of the encoding or of the order of messages.
	ErrMalformed = errors.New("malformed batch message")
	// ErrTooLarge wraps a violation of a size limit.
	ErrTooLarge = errors.New("batch message exceeds a limit")
)

// decoder consumes one message. After the first error, reads return zero values.
type decoder struct {
	input []byte
	err   error
}

// decodeMessage parses and validates a type byte and a body. The result does not alias input.
func decodeMessage(input []byte) (Message, error) {
	d := decoder{input: input}
	message := d.readMessage()
	if len(d.input) > 0 {
		d.setError(ErrMalformed, "%d bytes follow the body", len(d.input))
	}
	if d.err != nil {
		return nil, d.err
	}
	return message, nil
}

func (d *decoder) readMessage() Message {
	switch code := messageType(d.readUint8()); code {
	case typeProgress:
		return Progress{}
	case typeReady:
		return Ready{}
	case typeBegin:
		return Begin{KeepAlive: d.readKeepAlive(), Addrs: d.readAddrs()}
	case typeUpdate:
		return Update{Ranges: d.readRanges(), Keys: d.readKeys()}
	case typeUpdated:
		return Updated{StoredCount: d.readCount("stored count", 0, MaxKeys)}
	case typeRenew:
		return Renew{Prefixes: d.readPrefixes(), Digest: Digest(d.readBytes(len(Digest{})))}
	case typeRenewed:
		return Renewed{Matched: d.readEnum("matched", 1) == 1}
	case typeCompare:
		return d.readCompare()
	case typeCompared:
		return Compared{Verdicts: d.readVerdicts()}
	case typeRefusal:
		return Refusal{
			Reason:      Reason(d.readUint8()),
			StoredCount: d.readCount("stored count", 0, MaxKeys),
			Detail:      string(d.readBytes(d.readCount("detail length", 0, MaxDetailLength))),
		}
	default:
		d.setError(ErrMalformed, "unknown type 0x%02x", byte(code))
		return nil
	}
}

func (d *decoder) setError(kind error, format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", kind, fmt.Sprintf(format, arguments...))
	}
	d.input = nil
}

func (d *decoder) readBytes(length int) []byte {
	if length > len(d.input) {
		d.setError(ErrMalformed, "body is truncated")
		return make([]byte, length)
	}
	field := d.input[:length]
	d.input = d.input[length:]
	return field
}

func (d *decoder) readUint8() uint8 { return d.readBytes(1)[0] }

func (d *decoder) readEnum(name string, maximum uint8) uint8 {
	value := d.readUint8()
	if value > maximum {
		d.setError(ErrMalformed, "%s is %d, the maximum is %d", name, value, maximum)
		return 0
	}
	return value
}

// readVarint returns a value below 2^63.
func (d *decoder) readVarint() uint64 {
	value, length, err := varint.FromUvarint(d.input)
	if err != nil {
		d.setError(ErrMalformed, "%v", err)
		return 0
	}
	d.input = d.input[length:]
	return value
}

// readCount returns a value from minimum to maximum, also after an error.
func (d *decoder) readCount(name string, minimum, maximum int) int {
	switch value := d.readVarint(); {
	case value > uint64(maximum):
		d.setError(ErrTooLarge, "%s is %d, the maximum is %d", name, value, maximum)
	case value < uint64(minimum):
		d.setError(ErrMalformed, "%s is %d, the minimum is %d", name, value, minimum)
	default:
		return int(value)
	}
	return minimum
}

func (d *decoder) readKeepAlive() time.Duration {
	milliseconds := d.readCount("keep-alive period in ms", int(MinKeepAlive.Milliseconds()), int(MaxKeepAlive.Milliseconds()))
	return time.Duration(milliseconds) * time.Millisecond
}

func (d *decoder) readAddrs() []multiaddr.Multiaddr {
	addrs := make([]multiaddr.Multiaddr, d.readCount("address count", 1, MaxAddrs))
	totalSize := 0
	for index := range addrs {
		size := d.readCount("address length", 1, MaxAddrBytes)
		if totalSize += size; totalSize > MaxAddrBytes {
			d.setError(ErrTooLarge, "addresses have more than %d bytes", MaxAddrBytes)
		}
		addr, err := multiaddr.NewMultiaddrBytes(bytes.Clone(d.readBytes(size)))
		if err != nil {
			d.setError(ErrMalformed, "address %d is not a multiaddr", index)
		}
		addrs[index] = addr
	}
	return addrs
}

func (d *decoder) readRanges() []keyspace.Range {
	ranges := make([]keyspace.Range, d.readCount("range count", 0, MaxRanges))
	var next uint64
	for index := range ranges {
		first := next + d.readVarint()
		last := first + d.readVarint()
		if first > math.MaxUint32 || last > math.MaxUint32 {
			d.setError(ErrMalformed, "range %d ends beyond the keyspace", index)
			return nil
		}
		ranges[index] = keyspace.Range{First: keyspace.Position(first), Last: keyspace.Position(last)}
		next = last + 1
	}
	return ranges
}

func (d *decoder) readKeys() [][]byte {
	keyCount := d.readCount("key count", 0, MaxKeys)
	keys := make([][]byte, 0, keyCount)
	arena := make([]byte, 0, len(d.input)+keyCount*getHeaderLength(MaxKeyLength))
	for len(keys) < keyCount && d.err == nil {
		runLength := d.readCount("run length", 1, keyCount-len(keys))
		keyLength := d.readCount("key length", 1, MaxKeyLength)
		header := d.readBytes(getHeaderLength(keyLength))
		for ; runLength > 0 && d.err == nil; runLength-- {
			arena = append(append(arena, header...), d.readBytes(keyLength-len(header))...)
			keys = append(keys, arena[len(arena)-keyLength:len(arena):len(arena)])
		}
	}
	d.checkKeyOrder(keys)
	return keys
}

func (d *decoder) checkKeyOrder(keys [][]byte) {
	var previous keyspace.Position
	for index, key := range keys {
		position := keyspace.Locate(key)
		if index > 0 && cmp.Or(cmp.Compare(previous, position), bytes.Compare(keys[index-1], key)) >= 0 {
			d.setError(ErrMalformed, "key %d does not follow key %d in keyspace order", index, index-1)
			return
		}
		previous = position
	}
}

func (d *decoder) readPrefixes() []keyspace.Prefix {
	prefixes := make([]keyspace.Prefix, d.readCount("prefix count", 1, MaxPrefixes))
	for index := range prefixes {
		start := keyspace.Position(binary.BigEndian.Uint32(d.readBytes(4)))
		prefixes[index] = keyspace.NewPrefix(start, d.readEnum("prefix length", keyspace.PositionBits))
		if prefixes[index].Start != start {
			d.setError(ErrMalformed, "prefix %d has bits set beyond its length", index)
		}
		if index > 0 && start <= prefixes[index-1].Range().Last {
			d.setError(ErrMalformed, "prefix %d does not start after prefix %d", index, index-1)
		}
	}
	return prefixes
}

func (d *decoder) readCompare() Compare {
	message := Compare{Salt: Salt(d.readBytes(len(Salt{}))), Ranges: d.readRanges()}
	message.Fingerprints = make([]Fingerprint, len(message.Ranges))
	for index := range message.Fingerprints {
		message.Fingerprints[index] = Fingerprint(d.readBytes(len(Fingerprint{})))
	}
	return message
}

func (d *decoder) readVerdicts() []Verdict {
	verdicts := make([]Verdict, d.readCount("verdict count", 0, MaxRanges))
	for index := range verdicts {
		verdicts[index] = Verdict(d.readEnum("verdict", byte(VerdictEmpty)))
	}
	return verdicts
}
