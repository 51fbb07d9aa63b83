package catalog

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// copySet tells which of DenialRanges have the row of a denial. They differ only after damage.
type copySet [len(DenialRanges)]bool

var bothCopies = copySet{true, true}

// denialCopies reconciles the two stored copies of the denials with their index. Its methods run between commits.
type denialCopies struct {
	core  Core
	index *denialIndex
}

func (c *Catalog) getDenialCopies() denialCopies { return denialCopies{c.core, c.denials} }

// readRows yields the denials that have a readable row in view, and returns the error of each copy. It indexes the rows of the log index.
func (d denialCopies) readRows(view *memtable.View) (found iter.Seq2[denial, copySet], errs [len(DenialRanges)]error) {
	// The positions in copies are relative to their ranges, so both rows of a denial are equal.
	var copies [len(DenialRanges)]memtable.SortedRun
	var readers sync.WaitGroup
	for index, keyRange := range DenialRanges {
		readers.Go(func() {
			var rows memtable.SortedRun
			errs[index] = d.core.ScanCatalog(view.GetPartition(keyRange.First), keyRange, nil, func(row base.Row) bool {
				if row.Key[1] == logIndexRow {
					d.index.applyLogIndex(decodeLogIndex(row), false)
				} else if row.Position -= keyRange.First; IsDenialRow(row) {
					rows.AppendRow(row, false)
				}
				return true
			})
			copies[index] = rows.SortDistinct()
		})
	}
	readers.Wait()
	return func(yield func(denial, copySet) bool) {
		for rest := copies; rest[0].Len()+rest[1].Len() > 0; {
			present := copySet{rest[0].Len() > 0, rest[1].Len() > 0}
			if present == bothCopies {
				a, b := rest[0].GetRow(0), rest[1].GetRow(0)
				order := cmp.Or(cmp.Compare(a.Position, b.Position), bytes.Compare(a.Key, b.Key), cmp.Compare(a.Sequence, b.Sequence))
				present = copySet{order <= 0, order >= 0}
			}
			var row base.Row
			for index := range rest {
				if present[index] {
					row, rest[index].Entries = rest[index].GetRow(0), rest[index].Entries[1:]
				}
			}
			if !yield(decodeDenial(row), present) {
				return
			}
		}
	}, errs
}

// loadIndex fills the index at its first success. It also does so if it returns the I/O error of only one copy.
func (d denialCopies) loadIndex() error {
	view, damage := d.core.GetView(), d.core.GetStatus().Damage
	found, errs := d.readRows(view)
	if index := slices.IndexFunc(errs[:], tables.IsDamage); index >= 0 {
		return errs[index]
	} else if !slices.Contains(errs[:], nil) {
		return errs[0]
	}
	var doubtful []denial
	for candidate, copies := range found {
		if copies != bothCopies || len(damage) > 0 && containsDamage(damage, candidate.locateKey()) {
			doubtful = append(doubtful, candidate)
		}
	}
	d.index.needsCheck.Store(len(doubtful) > 0 || len(damage) > 0)
	if !d.index.isLoaded.Load() {
		savedBy, err := d.findSavedKeys(view, doubtful)
		if err != nil {
			return err
		}
		for candidate, copies := range found {
			// Only an Allow lets a commit after the denial save its key.
			isAllowed := savedBy[candidate.key] > candidate.sequence || cmp.Or(errs[:]...) == nil && candidate.isRevived(copies, damage)
			if !isAllowed {
				d.index.applyDenial(candidate, false)
			}
		}
		d.index.isLoaded.Store(true)
	}
	return cmp.Or(errs[:]...)
}

// isRevived reports whether d is only in a damaged copy, while the other copy is intact.
func (d denial) isRevived(copies copySet, damage []base.Damage) bool {
	if copies == bothCopies {
		return false
	}
	// An entry for the whole keyspace may have lost either copy. Only a later entry for the log then tells them apart.
	var located []base.Damage
	isUnlocated := false
	for _, entry := range damage {
		if (keyspace.Range{First: entry.First, Last: entry.Last}) == keyspace.FullRange() {
			located, isUnlocated = nil, true
		} else if !isUnlocated || entry.Cause == base.LogDamageCause {
			located = append(located, entry)
		}
	}
	rows := d.encodeRows(d.locateKey())
	return copies == copySet{containsDamage(located, rows[0].Position), containsDamage(located, rows[1].Position)}
}

// findSavedKeys returns the sequences of those keys of denials that are saved in view.
func (d denialCopies) findSavedKeys(view *memtable.View, denials []denial) (map[string]base.Sequence, error) {
	var keys memtable.SortedRun
	for _, candidate := range denials {
		keys.AppendKey(memtable.Entry{Position: candidate.locateKey()}, []byte(candidate.key))
	}
	keys = keys.SortDistinct()
	if err := d.core.LookUpKeys(view, keys); err != nil {
		return nil, err
	}
	savedBy := map[string]base.Sequence{}
	for index, e := range keys.Entries {
		if sequence := view.GetPartition(e.Position).ResolveSequence(e, keys.Key(index)); sequence > 0 {
			savedBy[string(keys.Key(index))] = sequence
		}
	}
	return savedBy, nil
}

// appendRepairs makes both copies equal the index, and removes the denied keys that damage has revived.
func (d denialCopies) appendRepairs(commit Commit) error {
	rows, errs := d.readRows(commit.View)
	found, damage := maps.Collect(rows), d.core.GetStatus().Damage
	var incomplete, inDamage []denial
	for position, current := range d.index.listAll() {
		if containsDamage(damage, position) {
			inDamage = append(inDamage, current)
		}
		if found[current] == bothCopies {
			delete(found, current)
		} else {
			incomplete = append(incomplete, current)
			commit.appendDenial(current, position, true)
		}
	}
	// A flush applies the last deletion of a row, so those of the stored sequences come last.
	for stored, copies := range found {
		for index, row := range stored.encodeRows(stored.locateKey()) {
			if copies[index] {
				commit.deleteRow(row)
			}
		}
	}
	for _, current := range incomplete {
		for _, row := range current.encodeRows(current.locateKey()) {
			commit.putRow(row)
		}
	}
	savedBy, err := d.findSavedKeys(commit.View, inDamage)
	for key, sequence := range savedBy {
		commit.deleteRow(base.Row{Position: keyspace.Locate([]byte(key)), Sequence: sequence, Key: []byte(key)})
	}
	return cmp.Or(errs[0], errs[1], err)
}
