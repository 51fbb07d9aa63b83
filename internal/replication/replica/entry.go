package replica

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// entryKind is the type of an entry of the bucket's log. Every entry also renews its writer's lease.
type entryKind string

const (
	// kindClaim starts a writer's ownership. It is never pruned, because it occupies the index at which the previous owner writes next.
	kindClaim entryKind = "claim"
	// kindSeal is a claim that ends the history.
	kindSeal entryKind = "seal"
	// kindSplit ends the log of a shard, which entry.Children continue.
	kindSplit entryKind = "split"
	// kindRelease lets another writer claim at once.
	kindRelease   entryKind = "release"
	kindHeartbeat entryKind = "heartbeat"
	// kindCommit has the keystore's next log record as its body.
	kindCommit entryKind = "commit"
	// kindLedger has state entries as its body. They take effect together with those of the kindLedgerPart entries before it.
	kindLedger     entryKind = "ledger"
	kindLedgerPart entryKind = "ledger-part"
)

// position identifies an entry, and what the log holds up to it.
type position struct {
	Index uint64 `json:"index"`
	// Nonce is random, so that a writer recognises its entry after a lost reply.
	Nonce  uint64            `json:"nonce"`
	Commit keystore.Sequence `json:"commit"`
	// LogBytes is the size of all bodies so far.
	LogBytes int64 `json:"log_bytes"`
}

type entry struct {
	position
	Kind entryKind `json:"kind"`
	// PreviousNonce is the nonce of the entry before.
	PreviousNonce uint64 `json:"previous_nonce"`
	// Writer is random for each process.
	Writer uint64        `json:"writer"`
	Lease  time.Duration `json:"lease"`
	// ContinuesTerm is set on a claim that follows its writer's own entries and starts no term.
	ContinuesTerm bool `json:"continues_term,omitempty"`
	// StaleVersion is set while the witness shows the writer's disk to be stale, and is the version of that disk.
	StaleVersion *ownership.Version `json:"stale_version,omitempty"`
	// HasFullDisk tells that the writer claimed the lease on a full disk and still lacks space, so a standby with space may take it.
	HasFullDisk bool           `json:"full_disk,omitempty"`
	Children    []childHistory `json:"children,omitempty"`
	body        []byte
}

func (e entry) startsTerm() bool { return e.Kind == kindClaim && !e.ContinuesTerm }

// getTerm returns the term that the claim e starts.
func (e entry) getTerm() keystore.Term { return keystore.Term{ID: e.Nonce, After: e.Commit} }

// encode returns a log record of the entry's index. Its payload is a line of JSON, and then the body.
func (e entry) encode() []byte {
	header, _ := json.Marshal(e) // The fields are numbers and strings.
	return base.SealRecord(slices.Concat(make([]byte, base.RecordHeaderSize), header, []byte{'\n'}, e.body), base.Sequence(e.Index))
}

func decodeEntry(content []byte, index uint64) (e entry, err error) {
	payload, _, isIntact := base.CutRecord(content, base.Sequence(index))
	header, body, _ := bytes.Cut(payload, []byte{'\n'})
	if !isIntact || json.Unmarshal(header, &e) != nil {
		return e, fmt.Errorf("%w: entry %d is damaged", errGap, index)
	}
	e.body = body
	return e, nil
}

// encodeLedger returns the compressed bodies for state entries. Each entry is a name and a value with varint
// lengths. A value's length is 0 for a deletion, and else one more than its size.
func encodeLedger(entries map[string][]byte, partBytes int) (bodies [][]byte) {
	if len(entries) == 0 {
		return nil
	}
	var body bytes.Buffer
	compressor, _ := flate.NewWriter(&body, flate.BestSpeed) // The level is valid, and a bytes.Buffer does not fail.
	var encoded []byte
	names := slices.Sorted(maps.Keys(entries))
	for index, name := range names {
		value, valueLength := entries[name], 0
		if value != nil {
			valueLength = len(value) + 1
		}
		encoded = append(binary.AppendUvarint(encoded, uint64(len(name))), name...)
		encoded = append(binary.AppendUvarint(encoded, uint64(valueLength)), value...)
		if len(encoded) >= partBytes || index == len(names)-1 {
			_, _ = compressor.Write(encoded)
			_ = compressor.Close()
			bodies, encoded = append(bodies, bytes.Clone(body.Bytes())), encoded[:0]
			body.Reset()
			compressor.Reset(&body)
		}
	}
	return bodies
}

// decodeLedger adds the state entries of body to entries.
func decodeLedger(body []byte, entries map[string][]byte) error {
	encoded, err := io.ReadAll(flate.NewReader(bytes.NewReader(body)))
	cutField := func(bias uint64) []byte {
		length, size := binary.Uvarint(encoded)
		if size <= 0 || length > uint64(len(encoded)-size)+bias {
			err = errors.New("truncated field")
			return nil
		}
		if encoded = encoded[size:]; length < bias {
			return nil
		}
		field := bytes.Clone(encoded[:length-bias])
		encoded = encoded[length-bias:]
		return field
	}
	for err == nil && len(encoded) > 0 {
		name := string(cutField(0))
		entries[name] = cutField(1)
	}
	if err != nil {
		return fmt.Errorf("%w: decode ledger: %w", errGap, err)
	}
	return nil
}
