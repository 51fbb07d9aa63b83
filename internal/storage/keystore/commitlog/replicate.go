package commitlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// Seal returns the record that Append writes for the batch. It shares the batch's memory.
func (b *Batch) Seal(sequence base.Sequence) []byte { return base.SealRecord(b.record, sequence) }

// WriteSegment durably ends the closed log in directory with records, which start at the commit first.
func WriteSegment(directory durable.Directory, first base.Sequence, records []byte) error {
	return directory.WriteFile(segment{firstCommit: first}.name(), records)
}

// WriteReservedSegment is WriteSegment for a full disk. It continues the reserved segment in use, or else takes one.
func WriteReservedSegment(directory durable.Directory, first base.Sequence, records []byte) error {
	l := New(directory, 0)
	if l.hasUsedReservedFile() && l.extendLastSegment(first, records) == nil {
		return nil
	}
	// The new segment voids what a failed extension has written.
	file, err := l.takeReservedFile(segment{firstCommit: first}.name())
	if err != nil {
		return err
	}
	return errors.Join(durable.AppendAndSync(file, slices.Clone(records)), file.Close())
}

// extendLastSegment appends records to the closed log, if that ends just before the commit first.
func (l *Log) extendLastSegment(first base.Sequence, records []byte) error {
	if last, err := l.Replay(first, End{}, func(base.Sequence, Kind, base.Row) {}); err != nil {
		return err
	} else if last+1 != first {
		return fmt.Errorf("the log ends at commit %d, expected %d", last, first-1)
	}
	if err := l.resumeSegment(); err != nil {
		return err
	}
	defer l.CloseSegment()
	return durable.AppendAndSync(l.file, slices.Clone(records))
}
