package keystore

import (
	"cmp"
	"context"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// denialCopies tells which of denialRanges have the row of a denial. They differ only after damage.
type denialCopies [len(denialRanges)]bool

var bothCopies = denialCopies{true, true}

// readDenialRows returns the denials that have a readable row in current, and the error of each copy.
func (s *Store) readDenialRows(current *memtable.View) (found map[denial]denialCopies, errs [len(denialRanges)]error) {
	found = map[denial]denialCopies{}
	for index, keyRange := range denialRanges {
		state, _ := current.ClipToPartition(keyRange)
		errs[index] = s.scanCatalog(state, keyRange, []byte{0, denialRow}, func(row base.Row) bool {
			decoded := decodeDenial(row)
			copies := found[decoded]
			copies[index] = true
			found[decoded] = copies
			return true
		})
	}
	return found, errs
}

// loadDenials fills catalog.denials at its first success. It also does so if it returns the I/O error of only one copy.
func (s *Store) loadDenials() error {
	current, damage := s.view.Load(), s.ListDamage()
	found, errs := s.readDenialRows(current)
	if index := slices.IndexFunc(errs[:], tables.IsDamage); index >= 0 {
		return errs[index]
	} else if !slices.Contains(errs[:], nil) {
		return errs[0]
	}
	var doubtful []denial
	for candidate, copies := range found {
		if copies != bothCopies || len(damage) > 0 && isDamaged(damage, candidate.locateKey()) {
			doubtful = append(doubtful, candidate)
		}
	}
	s.catalog.needsDenialCheck.Store(len(doubtful) > 0 || len(damage) > 0)
	if !s.catalog.hasDenials.Load() {
		savedBy, err := s.lookUpDeniedKeys(current, doubtful)
		if err != nil {
			return err
		}
		for candidate, copies := range found {
			// Only an Allow lets a commit after the denial save its key.
			isAllowed := savedBy[candidate.key] > candidate.sequence || cmp.Or(errs[:]...) == nil && candidate.isRevived(copies, damage)
			if !isAllowed {
				s.catalog.applyDenial(candidate, false)
			}
		}
		s.catalog.hasDenials.Store(true)
	}
	return cmp.Or(errs[:]...)
}

func (d denial) locateKey() keyspace.Position { return keyspace.Locate([]byte(d.key)) }

// isRevived reports whether d is only in a damaged copy, while the other copy is intact.
func (d denial) isRevived(copies denialCopies, damage []Damage) bool {
	if copies == bothCopies {
		return false
	}
	// An entry for the whole keyspace may have lost either copy. Only a later entry for the log then tells them apart.
	var located []Damage
	isUnlocated := false
	for _, entry := range damage {
		if (keyspace.Range{First: entry.First, Last: entry.Last}) == keyspace.FullRange() {
			located, isUnlocated = nil, true
		} else if !isUnlocated || entry.Cause == logDirectory {
			located = append(located, entry)
		}
	}
	rows := d.encodeRows(d.locateKey())
	return copies == denialCopies{isDamaged(located, rows[0].Position), isDamaged(located, rows[1].Position)}
}

// lookUpDeniedKeys returns the sequences of those keys of denials that are saved in current.
func (s *Store) lookUpDeniedKeys(current *memtable.View, denials []denial) (map[string]Sequence, error) {
	var l lookup
	for _, candidate := range denials {
		l.keys.AppendKey(memtable.Entry{Position: candidate.locateKey()}, []byte(candidate.key))
	}
	l.keys = l.keys.SortDistinct()
	if err := s.lookUpKeys(context.Background(), current, &l); err != nil {
		return nil, err
	}
	savedBy := map[string]Sequence{}
	for index, e := range l.keys.Entries {
		if sequence := current.GetPartition(e.Position).ResolveSequence(e, l.keys.Key(index)); sequence > 0 {
			savedBy[string(l.keys.Key(index))] = sequence
		}
	}
	return savedBy, nil
}

// restoreDenials makes both copies equal catalog.denials, and removes the denied keys that damage has revived.
func (s *Store) restoreDenials(ctx context.Context) error {
	if !s.catalog.needsDenialCheck.Swap(false) {
		return nil
	}
	err := s.commitExclusively(ctx, s.appendDenialRepairs)
	if err != nil {
		s.catalog.needsDenialCheck.Store(true)
	}
	return err
}

func (s *Store) appendDenialRepairs(c *commit) error {
	found, errs := s.readDenialRows(&c.next)
	var incomplete, inDamage []denial
	// commitLock excludes changes of the map.
	for position, denials := range s.catalog.denials {
		if isDamaged(s.ListDamage(), position) {
			inDamage = append(inDamage, denials...)
		}
		for _, current := range denials {
			if found[current] == bothCopies {
				delete(found, current)
			} else {
				incomplete = append(incomplete, current)
				(&keyUpdate{commit: c, position: position}).appendDenial(current, true)
			}
		}
	}
	// A flush applies the last deletion of a row, so those of the stored sequences come last.
	for stored, copies := range found {
		for index, row := range stored.encodeRows(stored.locateKey()) {
			if copies[index] {
				c.changes.AppendRow(row, true)
			}
		}
	}
	for _, current := range incomplete {
		for _, row := range current.encodeRows(current.locateKey()) {
			c.putRow(row)
		}
	}
	savedBy, err := s.lookUpDeniedKeys(&c.next, inDamage)
	for key, sequence := range savedBy {
		c.changes.AppendKey(memtable.NewEntry(keyspace.Locate([]byte(key)), sequence, true), []byte(key))
	}
	return cmp.Or(errs[0], errs[1], err)
}
