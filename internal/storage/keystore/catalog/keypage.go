package catalog

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// KeyPage is the saved keys of a range, with their holders. The next ReadKeyPage reuses its memory.
type KeyPage struct {
	// Range is the positions that the page covers.
	Range keyspace.Range
	Keys  memtable.SortedRun
	// FlushedCommit is that of the partition before the read.
	FlushedCommit base.Sequence

	// holders has those of each key, or is empty if no key has rows.
	holders []Holders
	buffer  memtable.SortedRun
}

// GetHolders returns the holders of the key at index.
func (p *KeyPage) GetHolders(index int) Holders {
	if len(p.holders) == 0 {
		return Holders{}
	}
	return p.holders[index]
}

// ReadKeyPage fills page with a bounded number of keys from the start of keyRange, which is within one partition.
func (c *Catalog) ReadKeyPage(keyRange keyspace.Range, page *KeyPage) error {
	var rows memtable.SortedRun
	err := c.core.RetryAfterSalvage(func() (err error) {
		for isConsistent := false; !isConsistent && err == nil; {
			state := c.core.GetView().GetPartition(keyRange.First)
			page.Range.First, page.FlushedCommit = keyRange.First, state.FlushedCommit
			rows, page.Range.Last, err = c.core.ReadRows(state, keyRange, &page.buffer)
			// After a flush of later commits, the keys and the holders may be those of different commits.
			isConsistent = !c.HasHolders() || c.core.GetView().GetPartition(keyRange.First).FrozenCommit() <= state.LastCommit()
		}
		return err
	})
	page.Keys, page.holders = rows.SelectLatest(0, memtable.CatalogFlag), page.holders[:0]
	if err != nil || page.Keys.Len() == rows.Len() {
		return err
	}
	hasDamage, start := len(c.core.GetStatus().Damage) > 0, 0
	for keyIndex, e := range page.Keys.Entries {
		for rows.Position(start) < e.Position {
			start++
		}
		page.holders = append(page.holders, c.collectHolders(rows.Slice(start, rows.Len()), page.Keys.Key(keyIndex), hasDamage))
	}
	return nil
}

// collectHolders returns the holders of key. rows starts with those of its position.
func (c *Catalog) collectHolders(rows memtable.SortedRun, key []byte, hasDamage bool) (found Holders) {
	for index := 0; index < rows.Len() && rows.Position(index) == rows.Position(0); index++ {
		if !isHolderRow(rows.Key(index)) {
			continue
		} else if !found.isRead {
			found.suffix, found.isRead = computeSuffix(key), true
		}
		if held, holder := decodeHolder(rows.Key(index)); held == found.suffix {
			found.addRow(holder, plainHolder, rows.Sequence(index))
			found.hasIntact = found.hasIntact || holder != plainHolder && (!hasDamage || !c.records.isOrphan(holder))
		}
	}
	return found
}
