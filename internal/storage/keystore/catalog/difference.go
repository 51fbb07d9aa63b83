package catalog

import (
	"context"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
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
}

// startDifference reads the manifest of dataset. It returns nil if that does not identify every key, as after damage or in format 2.
func (c *Catalog) startDifference(ctx context.Context, dataset record) (*difference, error) {
	d := &difference{sorter: c.core.NewSorter()}
	if isExact, err := d.readManifest(ctx, c, dataset); err != nil || !isExact {
		d.discard()
		return nil, err
	}
	return d, nil
}

func (d *difference) readManifest(ctx context.Context, c *Catalog, dataset record) (isExact bool, err error) {
	var keys []keyID
	for chunkIndex := range dataset.chunkCount {
		rows, prefixSize, err := c.readChunk(dataset.manifest, chunkIndex)
		if err != nil || rows.Len() != 1 {
			return false, err
		}
		if keys, _ = appendChunkKeys(keys[:0], rows.Key(0)[prefixSize:]); keys[0].isPositionOnly {
			return false, nil
		}
		for _, key := range keys {
			if err := d.addValue(key.position, heldSuffixTag, key.suffix[:]); err != nil {
				return false, err
			}
		}
		if err := ctx.Err(); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (d *difference) addValue(position keyspace.Position, tag byte, content []byte) error {
	d.value = append(append(d.value[:0], tag), content...)
	return d.sorter.Add(position, d.value)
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
				held = append(held, suffix(value[1:]))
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

func (d *difference) discard() { d.sorter.Discard() }
