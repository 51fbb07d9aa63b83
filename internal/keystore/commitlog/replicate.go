package commitlog

import (
	"errors"
	"slices"

	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/keystore/base"
)

// Seal returns the record that Append writes for the batch. It shares the batch's memory.
func (b *Batch) Seal(sequence base.Sequence) []byte { return base.SealRecord(b.record, sequence) }

// WriteSegment durably ends the closed log in directory with records, which start at the commit first.
func WriteSegment(directory durable.Directory, first base.Sequence, records []byte) error {
	return directory.WriteFile(segment{firstCommit: first}.name(), records)
}

// WriteSpareSegment is WriteSegment for a full disk. It takes a spare segment.
func WriteSpareSegment(directory durable.Directory, first base.Sequence, records []byte) error {
	file, err := New(directory, 0).takeSpare(segment{firstCommit: first}.name())
	if err != nil {
		return err
	}
	return errors.Join(durable.AppendAndSync(file, slices.Clone(records)), file.Close())
}
