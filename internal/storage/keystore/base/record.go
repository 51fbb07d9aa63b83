package base

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
)

// RecordHeaderSize covers a log record's CRC-32C (4 bytes), sequence (8) and payload length (4).
const RecordHeaderSize = 16

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// SealRecord fills in the header of record, whose payload follows it.
func SealRecord(record []byte, sequence Sequence) []byte {
	binary.BigEndian.PutUint64(record[4:], uint64(sequence))
	binary.BigEndian.PutUint32(record[12:], uint32(len(record)-RecordHeaderSize))
	binary.BigEndian.PutUint32(record, ComputeChecksum(record[4:]))
	return record
}

// CutRecord splits content after its first record, if that is an intact record of the commit sequence.
func CutRecord(content []byte, sequence Sequence) (payload, rest []byte, intact bool) {
	if len(content) < RecordHeaderSize || Sequence(binary.BigEndian.Uint64(content[4:])) != sequence {
		return nil, content, false
	}
	end := RecordHeaderSize + int64(binary.BigEndian.Uint32(content[12:]))
	if end > int64(len(content)) || ComputeChecksum(content[4:end]) != binary.BigEndian.Uint32(content) {
		return nil, content, false
	}
	return content[RecordHeaderSize:end], content[end:], true
}

// FindLaterRecord returns content from its first intact record of a commit above sequence,
// and that commit, or 0. Such a record distinguishes damage from a torn last write.
func FindLaterRecord(content []byte, sequence Sequence) ([]byte, Sequence) {
	highest := sequence + Sequence(len(content)/RecordHeaderSize)
	for ; len(content) >= RecordHeaderSize; content = content[1:] {
		if candidate := Sequence(binary.BigEndian.Uint64(content[4:])); sequence < candidate && candidate <= highest {
			if _, _, intact := CutRecord(content, candidate); intact {
				return content, candidate
			}
		}
	}
	return nil, 0
}

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoliTable) }

// EncodeRecord returns a record with a copy of payload.
func EncodeRecord(payload []byte, sequence Sequence) []byte {
	return SealRecord(slices.Concat(make([]byte, RecordHeaderSize), payload), sequence)
}
