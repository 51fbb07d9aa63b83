package batch

import (
	"bytes"
	"encoding/binary"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func (Progress) appendTo(buffer []byte) []byte { return append(buffer, byte(typeProgress)) }

func (Ready) appendTo(buffer []byte) []byte { return append(buffer, byte(typeReady)) }

func (m Begin) appendTo(buffer []byte) []byte {
	buffer = appendCount(append(buffer, byte(typeBegin)), int(m.KeepAlive.Milliseconds()))
	buffer = appendCount(buffer, len(m.Addrs))
	for _, addr := range m.Addrs {
		encoded := addr.Bytes()
		buffer = append(appendCount(buffer, len(encoded)), encoded...)
	}
	return buffer
}

func (m Update) appendTo(buffer []byte) []byte {
	return appendKeys(appendRanges(append(buffer, byte(typeUpdate)), m.Ranges), m.Keys)
}

func (m Updated) appendTo(buffer []byte) []byte {
	return appendCount(append(buffer, byte(typeUpdated)), m.StoredCount)
}

func (m Renew) appendTo(buffer []byte) []byte {
	buffer = appendCount(append(buffer, byte(typeRenew)), len(m.Prefixes))
	for _, prefix := range m.Prefixes {
		buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(prefix.Start)), prefix.Length)
	}
	return append(buffer, m.Digest[:]...)
}

func (m Renewed) appendTo(buffer []byte) []byte {
	if m.Matched {
		return append(buffer, byte(typeRenewed), 1)
	}
	return append(buffer, byte(typeRenewed), 0)
}

func (m Compare) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, byte(typeCompare)), m.Salt[:]...)
	buffer = appendRanges(buffer, m.Ranges)
	for _, fingerprint := range m.Fingerprints {
		buffer = append(buffer, fingerprint[:]...)
	}
	return buffer
}

func (m Compared) appendTo(buffer []byte) []byte {
	buffer = appendCount(append(buffer, byte(typeCompared)), len(m.Verdicts))
	for _, verdict := range m.Verdicts {
		buffer = append(buffer, byte(verdict))
	}
	return buffer
}

func (m Refusal) appendTo(buffer []byte) []byte {
	detail := m.Detail[:min(len(m.Detail), MaxDetailLength)]
	buffer = appendCount(append(buffer, byte(typeRefusal), byte(m.Reason)), m.StoredCount)
	return append(appendCount(buffer, len(detail)), detail...)
}

func appendCount(buffer []byte, count int) []byte { return binary.AppendUvarint(buffer, uint64(count)) }

// appendRanges encodes each range as its gap from the previous range and its span.
func appendRanges(buffer []byte, ranges []keyspace.Range) []byte {
	buffer = appendCount(buffer, len(ranges))
	var next keyspace.Position
	for _, keyRange := range ranges {
		buffer = binary.AppendUvarint(buffer, uint64(keyRange.First-next))
		buffer = binary.AppendUvarint(buffer, uint64(keyRange.Last-keyRange.First))
		next = keyRange.Last + 1
	}
	return buffer
}

// appendKeys encodes keys as runs that share a length and a header.
func appendKeys(buffer []byte, keys [][]byte) []byte {
	buffer = appendCount(buffer, len(keys))
	for len(keys) > 0 {
		keyLength := len(keys[0])
		header := keys[0][:getHeaderLength(keyLength)]
		runLength := 1
		for runLength < len(keys) && len(keys[runLength]) == keyLength && bytes.HasPrefix(keys[runLength], header) {
			runLength++
		}
		buffer = append(appendCount(appendCount(buffer, runLength), keyLength), header...)
		for _, key := range keys[:runLength] {
			buffer = append(buffer, key[len(header):]...)
		}
		keys = keys[runLength:]
	}
	return buffer
}

// getHeaderLength returns how many leading bytes the keys of a run share. In
// the common multihashes, two bytes are the function code and the digest length.
func getHeaderLength(keyLength int) int { return min(2, keyLength-1) }
