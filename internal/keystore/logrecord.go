package keystore

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// logHeaderSize covers a log record's CRC-32C (4 bytes), sequence (8) and payload length (4).
const logHeaderSize = 16

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// encodeLogRecord returns the log record of the commit sequence, whose changes are in the order of their calls.
func encodeLogRecord(sequence Sequence, changes Page) []byte {
	record := make([]byte, logHeaderSize, logHeaderSize+5*changes.Len()+len(changes.data))
	for _, e := range changes.entries {
		record = append(record, byte(e.header))
		record = binary.BigEndian.AppendUint32(record, uint32(e.position))
		record = append(record, e.getKey(changes.data)...)
		if e.isDeletion() {
			record = binary.AppendUvarint(record, uint64(e.sequence()))
		}
	}
	return sealLogRecord(record, sequence)
}

// sealLogRecord fills in the header of record, whose payload follows it.
func sealLogRecord(record []byte, sequence Sequence) []byte {
	binary.BigEndian.PutUint64(record[4:], uint64(sequence))
	binary.BigEndian.PutUint32(record[12:], uint32(len(record)-logHeaderSize))
	binary.BigEndian.PutUint32(record, crc32.Checksum(record[4:], castagnoliTable))
	return record
}

// cutLogRecord splits content after its first record, if that is an intact record of the commit sequence.
func cutLogRecord(content []byte, sequence Sequence) (payload, rest []byte, intact bool) {
	if len(content) < logHeaderSize || Sequence(binary.BigEndian.Uint64(content[4:])) != sequence {
		return nil, content, false
	}
	end := logHeaderSize + int64(binary.BigEndian.Uint32(content[12:]))
	if end > int64(len(content)) || crc32.Checksum(content[4:end], castagnoliTable) != binary.BigEndian.Uint32(content) {
		return nil, content, false
	}
	return content[logHeaderSize:end], content[end:], true
}

// hasLaterLogRecord reports whether content holds an intact record of a commit
// above sequence at any offset. That distinguishes damage from a torn last write.
func hasLaterLogRecord(content []byte, sequence Sequence) bool {
	highest := sequence + Sequence(len(content)/logHeaderSize)
	for ; len(content) >= logHeaderSize; content = content[1:] {
		if candidate := Sequence(binary.BigEndian.Uint64(content[4:])); sequence < candidate && candidate <= highest {
			if _, _, intact := cutLogRecord(content, candidate); intact {
				return true
			}
		}
	}
	return false
}

// decodeLogPayload calls visit for each change of the commit sequence, and reports whether payload is well formed.
func decodeLogPayload(payload []byte, sequence Sequence, visit func(commit Sequence, e entry, key []byte)) bool {
	for len(payload) > 0 {
		keyEnd := 5 + int(payload[0]&maxKeyLength)
		if keyEnd > len(payload) {
			return false
		}
		deleted := payload[0]&deletedFlag != 0
		keySequence, sequenceSize := uint64(sequence), 0
		if deleted {
			if keySequence, sequenceSize = binary.Uvarint(payload[keyEnd:]); sequenceSize <= 0 {
				return false
			}
		}
		position := keyspace.Position(binary.BigEndian.Uint32(payload[1:]))
		visit(sequence, newEntry(position, Sequence(keySequence), deleted), payload[5:keyEnd])
		payload = payload[keyEnd+sequenceSize:]
	}
	return true
}
