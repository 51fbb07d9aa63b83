package catalog

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

const idsPerPage = 16

// rowAddress is the sequence of a datasetRow, and its position in the low 16 bits. It is 0 for no row.
type rowAddress uint64

func newRowAddress(sequence base.Sequence, position keyspace.Position) rowAddress {
	return rowAddress(sequence)<<16 | rowAddress(position-datasetRange.First)
}

func (a rowAddress) getSequence() base.Sequence { return base.Sequence(a >> 16) }

func (a rowAddress) getPosition() keyspace.Position {
	return datasetRange.First + keyspace.Position(uint16(a))
}

// idTable maps IDs to their newest datasetRow. IDs are given out in order, so pages need a fraction of the memory of
// a map's entries. That matters in a cluster, where each shard has every large dataset. The zero value is empty.
type idTable struct {
	pages map[ID]*[idsPerPage]rowAddress
	count int
}

func (t *idTable) findRow(id ID) rowAddress {
	if page := t.pages[id/idsPerPage]; page != nil {
		return page[id%idsPerPage]
	}
	return 0
}

// addRow keeps a newer row of id.
func (t *idTable) addRow(id ID, added rowAddress) {
	if t.pages == nil {
		t.pages = map[ID]*[idsPerPage]rowAddress{}
	}
	page := t.pages[id/idsPerPage]
	if page == nil {
		page = new([idsPerPage]rowAddress)
		t.pages[id/idsPerPage] = page
	}
	if page[id%idsPerPage] == 0 {
		t.count++
	}
	page[id%idsPerPage] = max(page[id%idsPerPage], added)
}

// deleteRow does nothing unless the row of id has sequence.
func (t *idTable) deleteRow(id ID, sequence base.Sequence) {
	if existing := t.findRow(id); existing == 0 || existing.getSequence() != sequence {
		return
	}
	page := t.pages[id/idsPerPage]
	if page[id%idsPerPage], t.count = 0, t.count-1; *page == [idsPerPage]rowAddress{} {
		delete(t.pages, id/idsPerPage)
	}
}
