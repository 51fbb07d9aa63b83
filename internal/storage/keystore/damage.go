package keystore

import (
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxDamageEntries bounds the checkpoint and the stats. Further damage widens the last entry.
const maxDamageEntries = 64

// Damage is a range of positions in which saved keys may be missing, or removed keys be back.
type Damage struct {
	First keyspace.Position `json:"first"`
	Last  keyspace.Position `json:"last"`
	// Cause names the file that was damaged or missing.
	Cause string `json:"cause"`
}

// ListDamage returns the damage that no complete sync has healed yet. The caller must not modify it.
func (s *Store) ListDamage() []Damage { return s.checkpoint.current.Load().Damage }

// addDamage adds entries without modifying the previous c.Damage.
func (c *checkpoint) addDamage(entries []Damage, commit Sequence) {
	c.Damage, c.DamageCommit = slices.Clone(c.Damage), commit
	for _, added := range entries {
		if len(c.Damage) == maxDamageEntries {
			last := &c.Damage[maxDamageEntries-1]
			*last = Damage{min(last.First, added.First), max(last.Last, added.Last), "several files"}
		} else if !slices.Contains(c.Damage, added) {
			c.Damage = append(c.Damage, added)
		}
	}
}

// isDamaged reports whether one of entries contains position.
func isDamaged(entries []Damage, position keyspace.Position) bool {
	return slices.ContainsFunc(entries, func(entry Damage) bool { return entry.First <= position && position <= entry.Last })
}

// clearDamage forgets all damage, unless checkNoSalvage fails.
func (s *Store) clearDamage(known *salvageCommits) error {
	s.commitLock.acquire()
	defer s.commitLock.release()
	if err := s.checkNoSalvage(known); err != nil || len(s.ListDamage()) == 0 {
		return err
	}
	return s.checkpoint.update(func(next *checkpoint) { next.Damage = nil })
}

func (s *Store) logDamage(entries []Damage) {
	for _, entry := range entries {
		s.logger.Error("keystore has lost data; sync the complete list of keys, or restore a backup",
			"positions", fmt.Sprintf("%08x-%08x", entry.First, entry.Last), "cause", entry.Cause)
	}
}
