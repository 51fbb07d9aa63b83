package keystore

import (
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// maxDamageEntries bounds the checkpoint and the stats. Further damage widens the last entry.
const maxDamageEntries = 64

// Damage is a range of positions in which saved keys may be missing, or removed keys be back.
type Damage = base.Damage

// ListDamage returns the damage that no complete sync has healed yet. The caller must not modify it.
func (s *Store) ListDamage() []Damage { return s.checkpoint.current.Load().Damage }

// addDamage adds entries without modifying the previous c.Damage.
func (c *checkpoint) addDamage(entries []Damage, commit Sequence) {
	c.Damage, c.DamageCommit = slices.Clone(c.Damage), commit
	for _, added := range entries {
		if len(c.Damage) == maxDamageEntries {
			last := &c.Damage[maxDamageEntries-1]
			*last = Damage{First: min(last.First, added.First), Last: max(last.Last, added.Last), Cause: "several files"}
		} else if !slices.Contains(c.Damage, added) {
			c.Damage = append(c.Damage, added)
		}
	}
}

func (s *Store) logDamage(entries []Damage) {
	for _, entry := range entries {
		s.logger.Error("keystore has lost data; sync the complete list of keys, or restore a backup",
			"positions", fmt.Sprintf("%08x-%08x", entry.First, entry.Last), "cause", entry.Cause)
	}
}
