package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/extsort"
)

// The first byte of a value in the sorter of a difference. The values of a position are sorted, so its held keys come first.
const (
	heldSuffixTag = iota
	listedKeyTag
)

// difference compares the manifest of a dataset with the input that replaces it. It reads none of the dataset's keys or holds.
type difference struct {
	sorter *extsort.Sorter
	value  []byte
	// hasManifest tells that the sorter has all held keys. Without them every key counts as new, and needs a new holder.
	hasManifest bool
}

// addManifest adds the keys of dataset, and sets hasManifest unless its manifest is of format 2 or damage may have outdated it.
func (d *difference) addManifest(ctx context.Context, c *Catalog, dataset record) error {
	// Damage since the holder's first key may have lost a key or a hold that the manifest lists.
	isUndamaged := func() bool { return dataset.startCommit >= c.core.GetStatus().DamageCommit }
	var keys []keyID
	for chunkIndex := uint64(0); chunkIndex < dataset.chunkCount && isUndamaged(); chunkIndex++ {
		rows, prefixSize, err := c.readChunk(dataset.manifest, chunkIndex)
		if err = cmp.Or(err, ctx.Err()); err != nil || rows.Len() != 1 {
			return err
		}
		if keys, _ = appendChunkKeys(keys[:0], rows.Key(0)[prefixSize:]); len(keys) > 0 && keys[0].isPositionOnly {
			return nil
		}
		for _, key := range keys {
			if err := d.addValue(key.position, heldSuffixTag, key.suffix[:]); err != nil {
				return err
			}
		}
	}
	d.hasManifest = isUndamaged()
	return nil
}

func (d *difference) addValue(position keyspace.Position, tag byte, content []byte) error {
	d.value = append(append(d.value[:0], tag), content...)
	err := d.sorter.Add(position, d.value)
	if durable.IsFull(err) {
		return fmt.Errorf("%w: %w", base.ErrDiskFull, err)
	}
	return err
}

// addKey adds a key of the input, which may repeat.
func (d *difference) addKey(position keyspace.Position, key []byte) error {
	return d.addValue(position, listedKeyTag, key)
}

// visitChanges visits each distinct key of the input and of the manifest, in the order of their positions. key is nil if the input lacks it.
func (d *difference) visitChanges(visit func(id keyID, key []byte, wasHeld bool) error) error {
	values := d.sorter.Iterate()
	defer values.Close()
	var held []suffix
	for ; values.IsValid(); values.Next() {
		held = held[:0]
		for _, value := range values.Values {
			if value[0] == heldSuffixTag {
				if d.hasManifest {
					held = append(held, suffix(value[1:]))
				}
				continue
			}
			id := keyID{position: values.Position, suffix: computeSuffix(value[1:])}
			index := slices.Index(held, id.suffix)
			if index >= 0 {
				held = slices.Delete(held, index, index+1)
			}
			if err := visit(id, value[1:], index >= 0); err != nil {
				return err
			}
		}
		for _, unlisted := range held {
			if err := visit(keyID{position: values.Position, suffix: unlisted}, nil, true); err != nil {
				return err
			}
		}
	}
	return values.Err()
}
