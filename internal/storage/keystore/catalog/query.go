package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// ErrDatasetChanged ends a listing of the keys of a dataset that was replaced or removed meanwhile.
var ErrDatasetChanged = errors.New("the dataset was replaced or removed during the listing")

// errStopped ends a listing whose consumer has stopped.
var errStopped = errors.New("stopped")

// Dataset describes a named set of keys.
type Dataset struct {
	Name, Version string
	// Keys counts its distinct keys, denied ones included.
	Keys int64
	// IsDamaged tells that the store has lost data since the dataset was created or last rewritten.
	IsDamaged bool
}

func (r record) describe(status Status) Dataset {
	return Dataset{r.name, r.version, int64(r.keyCount), len(status.Damage) > 0 && r.startCommit < status.DamageCommit}
}

// newListing returns the elements that list emits, and then its error. The catalog is loaded first. emit fails once the consumer has stopped.
func newListing[T any](c *Catalog, list func(emit func(T) error) error) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		err := cmp.Or(c.core.CheckOpen(), c.Load())
		if err == nil {
			err = list(func(element T) error {
				if !yield(element, nil) {
					return errStopped
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errStopped) {
			yield(*new(T), err)
		}
	}
}

// readDatasets returns the newest record of each name among the rows that start with prefix.
func readDatasets(reader Reader, keyRange keyspace.Range, prefix []byte) (map[string]record, error) {
	rows, err := readRows(reader, keyRange, prefix)
	rows.SortBySequence()
	newest := map[string]record{}
	for index := range rows.Len() {
		found := decodeRecord(rows.GetRow(index))
		newest[found.name] = found
	}
	return newest, err
}

// ListDatasets yields the datasets in no order, in bounded memory. One that is created or removed meanwhile may or may not appear.
func (c *Catalog) ListDatasets() iter.Seq2[Dataset, error] {
	const positionsPerRead = 256
	return newListing(c, func(emit func(Dataset) error) error {
		for first := datasetRange.First; first < datasetRange.Last && c.HasHolders(); first += positionsPerRead {
			newest, err := readDatasets(c.core, keyspace.Range{First: first, Last: first + positionsPerRead - 1}, []byte{0, datasetRow})
			if err != nil {
				return err
			}
			status := c.core.GetStatus()
			for _, found := range newest {
				if err := emit(found.describe(status)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// GetDataset returns the dataset name, or ErrNoDataset.
func (c *Catalog) GetDataset(name string) (Dataset, error) {
	found, err := readDataset(c.core, name)
	return found.describe(c.core.GetStatus()), err
}

func readDataset(core Core, name string) (record, error) {
	if err := core.CheckOpen(); err != nil {
		return record{}, err
	}
	position, prefix := locateName(datasetRow, name)
	newest, err := readDatasets(core, selectPosition(position), prefix)
	found, isFound := newest[name]
	if err == nil && !isFound {
		err = fmt.Errorf("%w: %q", ErrNoDataset, name)
	}
	return found, err
}

// ListDatasetKeys yields once, in no order and in bounded memory, each key that the dataset name has at the start, denied ones included.
// The consumer may retain them. It ends with an error if the list is incomplete, because of damage or of ErrDatasetChanged.
func (c *Catalog) ListDatasetKeys(name string) iter.Seq2[[]byte, error] {
	return newListing(c, func(emit func([]byte) error) error {
		dataset, err := readDataset(c.core, name)
		if err != nil {
			return err
		}
		listing := keyListing{catalog: c, dataset: dataset, emit: emit, listedTwice: map[keyID]struct{}{}}
		if err := listing.listKeys(); err != nil || listing.keyCount >= dataset.keyCount {
			return err
		}
		current, err := readDataset(c.core, name)
		if errors.Is(err, ErrNoDataset) || err == nil && current.manifest != dataset.manifest {
			return ErrDatasetChanged
		}
		return cmp.Or(err, fmt.Errorf("the disk has lost %d of the %d keys of dataset %q; replace it", dataset.keyCount-listing.keyCount, dataset.keyCount, name))
	})
}

// keyListing is one call of ListDatasetKeys.
type keyListing struct {
	catalog  *Catalog
	dataset  record
	emit     func([]byte) error
	keyCount uint64
	// listedTwice has the emitted keys that share their position. A manifest of format 2 names such a position once for each key.
	listedTwice map[keyID]struct{}
}

func (l *keyListing) listKeys() error {
	var entries []keyID
	for chunkIndex := range l.dataset.chunkCount {
		rows, prefixSize, err := l.catalog.readChunk(l.dataset.manifest, chunkIndex)
		for index := range rows.Len() {
			entries, _ = appendChunkKeys(entries, rows.Key(index)[prefixSize:])
		}
		if err == nil && (len(entries) >= l.catalog.config.BatchKeys || chunkIndex == l.dataset.chunkCount-1) {
			err, entries = l.emitKeys(entries), entries[:0]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *keyListing) emitKeys(entries []keyID) error {
	core, parts := l.catalog.core, splitKeyIDs(l.catalog.config.Layout, entries)
	keys, reads := make([]memtable.SortedRun, len(parts)), make([]func() error, len(parts))
	for index, part := range parts {
		reads[index] = func() error {
			return core.RetryAfterSalvage(func() (err error) {
				keys[index], err = l.readKeys(part)
				return err
			})
		}
	}
	if err := cmp.Or(core.CheckOpen(), runReads(reads)); err != nil {
		return err
	}
	for partIndex, part := range keys {
		hasPositionsOnly := hasPositionOnly(parts[partIndex])
		for index, e := range part.Entries {
			sharesPosition := index > 0 && part.Position(index-1) == e.Position || index+1 < part.Len() && part.Position(index+1) == e.Position
			if sharesPosition && (hasPositionsOnly || len(l.listedTwice) > 0) {
				id := keyID{position: e.Position, suffix: computeSuffix(part.Key(index))}
				if _, isEmitted := l.listedTwice[id]; isEmitted {
					continue
				}
				l.listedTwice[id] = struct{}{}
			}
			l.keyCount++
			if err := l.emit(part.Key(index)); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasPositionOnly(entries []keyID) bool {
	for _, entry := range entries {
		if entry.isPositionOnly {
			return true
		}
	}
	return false
}

// readKeys returns the keys of the sorted entries of one partition.
func (l *keyListing) readKeys(entries []keyID) (keys memtable.SortedRun, err error) {
	c := l.catalog
	for attempt, isComplete := 0, false; attempt < 2 && !isComplete && err == nil; attempt++ {
		keys.Reset()
		isComplete = true
		state := c.core.GetView().GetPartition(entries[0].position)
		_, err = keyResolver{c.core, c.denials, l.dataset.holder}.visitHeldKeys(state, entries, func(held heldKey) {
			if held.own > l.dataset.sequence {
				return // A later addition shares the position of an entry of format 2.
			} else if held.saved.Sequence > 0 {
				keys.AppendRow(held.saved, false)
				return
			}
			for _, denied := range c.denials.listAt(held.position) {
				if key := []byte(denied.key); computeSuffix(key) == held.keyID.suffix {
					keys.AppendKey(memtable.Entry{Position: held.position}, key)
					return
				}
			}
			isComplete = false
		})
		if !isComplete {
			// A commit that denies or allows the key may be between its rows and the index.
			c.core.RunBetweenCommits(func() {})
		}
	}
	return keys, err
}

// FindDatasets yields the names of the datasets that hold key, in no order.
func (c *Catalog) FindDatasets(key []byte) iter.Seq2[string, error] {
	return newListing(c, func(emit func(string) error) error {
		if !c.HasHolders() {
			return nil
		}
		holds, err := readRows(c.core, selectPosition(keyspace.Locate(key)), appendHolderPrefix(nil, computeSuffix(key)))
		for index := 0; index < holds.Len() && err == nil; index++ {
			var name string
			if name, err = c.findDatasetName(holds.GetRow(index)); err == nil && name != "" {
				err = emit(name)
			}
		}
		return err
	})
}

// findDatasetName returns the name of the dataset that has the holderRow hold, or "".
func (c *Catalog) findDatasetName(hold base.Row) (string, error) {
	_, holder := decodeHolder(hold.Key)
	position, isFound := c.records.findDataset(holder)
	if !isFound {
		return "", nil
	}
	newest, err := readDatasets(c.core, selectPosition(position), []byte{0, datasetRow})
	for name, dataset := range newest {
		// A hold that is newer than the dataset's row is only staged.
		if dataset.holder == holder && hold.Sequence <= dataset.sequence {
			return name, err
		}
	}
	return "", err
}
