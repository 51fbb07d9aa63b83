package commitlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Kind is the type of an operation. docs/storage.md lists the assigned values.
type Kind byte

const (
	// Put saves a key. Its body is the position and the key.
	Put Kind = 1
	// Delete removes a key. Its body is the position, the sequence that saved the key, and the key.
	Delete Kind = 2
	// RequireFormat3 has no body. Builds of format 2 refuse a log that has it.
	RequireFormat3 Kind = 3
)

const (
	// typedPayloadMarker starts a payload of format 2. One of format 1 starts with a key's length, which is never 0.
	typedPayloadMarker = 0
	format1DeleteFlag  = 0x80
	positionSize       = 4
)

var errMalformed = errors.New("malformed operation")

// Visitor receives each operation of a commit. row.Key is valid only during the call.
type Visitor func(commit base.Sequence, kind Kind, row base.Row)

// Batch is the operations of one commit, in order. Its use starts with Reset.
type Batch struct{ record []byte }

// Reset empties b, and makes room for keyCount keys of keyBytes bytes in all.
func (b *Batch) Reset(keyCount, keyBytes int) {
	b.record = slices.Grow(b.record[:0], base.RecordHeaderSize+1+(2+positionSize)*keyCount+keyBytes)
	b.record = append(b.record[:base.RecordHeaderSize], typedPayloadMarker)
}

// Add appends an operation.
func (b *Batch) Add(kind Kind, row base.Row) {
	prefix := binary.BigEndian.AppendUint32(make([]byte, 0, positionSize+binary.MaxVarintLen64), uint32(row.Position))
	if kind == Delete {
		prefix = binary.AppendUvarint(prefix, uint64(row.Sequence))
	}
	b.record = binary.AppendUvarint(append(b.record, byte(kind)), uint64(len(prefix)+len(row.Key)))
	b.record = append(append(b.record, prefix...), row.Key...)
}

// RequireFormat3 appends that operation.
func (b *Batch) RequireFormat3() { b.record = append(b.record, byte(RequireFormat3), 0) }

// decodePayload calls visit for each operation of commit.
func decodePayload(payload []byte, commit base.Sequence, visit Visitor) error {
	payload, isTyped := bytes.CutPrefix(payload, []byte{typedPayloadMarker})
	cutOperation := cutFormat1Operation
	if isTyped {
		cutOperation = cutTypedOperation
	}
	for len(payload) > 0 {
		kind, body, rest := cutOperation(payload)
		if kind == RequireFormat3 {
			visit(commit, kind, base.Row{})
			payload = rest
			continue
		} else if kind != Put && kind != Delete {
			return fmt.Errorf("operation has the unknown kind %d", kind)
		} else if len(body) <= positionSize {
			return errMalformed
		}
		row := base.Row{Position: keyspace.Position(binary.BigEndian.Uint32(body)), Sequence: commit, Key: body[positionSize:]}
		if kind == Delete {
			savedBy, size := binary.Uvarint(row.Key)
			if size <= 0 {
				return errMalformed
			}
			row.Sequence, row.Key = base.Sequence(savedBy), row.Key[size:]
		}
		visit(commit, kind, row)
		payload = rest
	}
	return nil
}

// cutTypedOperation splits payload after its first operation. body is nil if that is incomplete.
func cutTypedOperation(payload []byte) (kind Kind, body, rest []byte) {
	kind, rest = Kind(payload[0]), payload[1:]
	length, size := binary.Uvarint(rest)
	if size <= 0 || length > uint64(len(rest)-size) {
		return kind, nil, nil
	}
	return kind, rest[size:][:length], rest[size:][length:]
}

// cutFormat1Operation is cutTypedOperation for format 1, in which the sequence of a deletion follows its key.
func cutFormat1Operation(payload []byte) (kind Kind, body, rest []byte) {
	keyEnd := 1 + positionSize + int(payload[0]&^format1DeleteFlag)
	if keyEnd > len(payload) {
		return Put, nil, nil
	}
	body, rest = payload[1:keyEnd], payload[keyEnd:]
	if payload[0]&format1DeleteFlag == 0 {
		return Put, body, rest
	}
	_, size := binary.Uvarint(rest)
	if size <= 0 {
		return Delete, nil, nil
	}
	return Delete, slices.Concat(body[:positionSize], rest[:size], body[positionSize:]), rest[size:]
}
