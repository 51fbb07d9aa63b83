package commitlog

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Seal returns the record that Append writes for the batch. It shares the batch's memory.
func (b *Batch) Seal(sequence base.Sequence) []byte { return base.SealRecord(b.record, sequence) }

// DecodeRecord is the inverse of Seal, and calls visit for each operation. The batch shares the memory of record.
func DecodeRecord(record []byte, sequence base.Sequence, visit Visitor) (*Batch, error) {
	payload, rest, isIntact := base.CutRecord(record, sequence)
	if !isIntact || len(rest) > 0 {
		return nil, fmt.Errorf("the record of %d bytes is not that of commit %d", len(record), sequence)
	} else if err := decodePayload(payload, sequence, visit); err != nil {
		return nil, fmt.Errorf("decode commit %d: %w", sequence, err)
	}
	return &Batch{record}, nil
}

// AppendSegment writes the sealed records of the commits from first on as a segment of their own, with one sync.
// It renames a complete file, because Replay takes a torn record that intact ones follow for damage.
func (l *Log) AppendSegment(first base.Sequence, records [][]byte) error {
	content := slices.Concat(records...)
	if err := l.startSegment(first, func(name string) (vfs.File, error) { return nil, l.directory.WriteFile(name, content) }); err != nil {
		return err
	}
	l.segments[len(l.segments)-1].size = int64(len(content))
	l.size.Add(int64(len(content)))
	l.marker.writeCommit(first + base.Sequence(len(records)) - 1)
	return nil
}

// KeepReservedFiles makes Prepare and Append fail on a full disk, until the result is called.
func (l *Log) KeepReservedFiles() (restore func()) {
	l.keepsReservedFiles = true
	return func() { l.keepsReservedFiles = false }
}
