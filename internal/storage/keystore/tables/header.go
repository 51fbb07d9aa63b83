package tables

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/pebbledb"
)

// Header describes what a partition's tables hold. Each flush writes it atomically with its rows.
type Header struct {
	FlushedCommit base.Sequence
	// LogStart is the oldest commit that recovery needed, in any partition, after this flush.
	LogStart base.Sequence
	// DeletedRows counts the rows deleted since the partition's last full compaction.
	DeletedRows int64
	// Earlier releases describe their Bloom filter here.
	_        [2]int64
	Prefixes [base.PrefixesPerPartition]Prefix16Totals
}

// Prefix16Totals is the key count of a 16-bit prefix, and the last commit that saved a key in it.
type Prefix16Totals struct {
	Count  int64
	Latest base.Sequence
}

// CountKeys returns the partition's key count.
func (h *Header) CountKeys() (count int64) {
	for _, totals := range &h.Prefixes {
		count += totals.Count
	}
	return count
}

// ReadHeader returns the zero header for a partition that was never flushed.
func (t *Store) ReadHeader(index base.Partition) (*Header, error) {
	header := new(Header)
	err := t.read(func(db *pebbledb.DB) error {
		value, closer, err := db.Get([]byte{byte(index), headerTag})
		if err == nil {
			defer closer.Close()
			_, err = binary.Decode(value, binary.BigEndian, header)
		}
		return err
	})
	if damage := pebble.ExtractDataCorruptionInfo(err); damage != nil {
		return nil, fmt.Errorf("%s is damaged: %w", damage.Path, damage.Details)
	} else if err != nil && !errors.Is(err, pebble.ErrNotFound) {
		return nil, fmt.Errorf("read header of partition %d: %w", index, err)
	}
	return header, nil
}
