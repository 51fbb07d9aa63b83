package keystore

import (
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// operation is what a request does to each of its keys.
type operation int

const (
	// putKeys and deleteKeys add and drop the hold of plainHolder.
	putKeys operation = iota
	deleteKeys
	// holdKeys and releaseKeys add and drop the hold of request.generation.
	holdKeys
	releaseKeys
	denyKeys
	allowKeys
	resendKeys
)

// mayUseReserve reports whether the operation is accepted when the disk is nearly full.
func (o operation) mayUseReserve() bool { return o != putKeys && o != holdKeys && o != resendKeys }

// overridesSync reports whether the operation wins over a running sync. An Allow may end a denial before the sync reaches its key.
func (o operation) overridesSync() bool { return o == putKeys || o == deleteKeys || o == denyKeys }

// Counts describes what a call did to its distinct keys.
type Counts struct {
	Distinct int
	// Changed counts the keys that it added, removed or renumbered.
	Changed int
	// Held counts the keys that a Delete left saved, because a dataset holds them.
	Held int
	// Denied counts the keys that were denied before the call.
	Denied int
}

// keyUpdate is one key of a request while the committer applies it.
type keyUpdate struct {
	*commit
	request  *request
	position keyspace.Position
	key      []byte
	// saved is the key's sequence, or 0.
	saved Sequence
	holders
}

// applyOperation appends the changes that keep the invariant of holders.
func (u *keyUpdate) applyOperation() {
	r, isDenied := u.request, u.catalog.isDenied(u.position, u.key)
	if isDenied {
		r.counts.Denied++
	}
	switch r.operation {
	case putKeys:
		if !isDenied && u.lacksPlainHold() {
			u.addHolder(plainHolder)
		}
		u.setSaved(!isDenied)
	case deleteKeys:
		u.dropHolder(plainHolder, u.plain)
		if !u.hasOther {
			u.setSaved(false)
		} else if u.saved > 0 {
			r.counts.Held++
		}
	case holdKeys:
		if u.own == 0 {
			if u.saved > 0 && !u.hasOther && u.plain == 0 {
				u.addHolder(plainHolder)
			}
			u.addHolder(r.generation)
			r.heldPositions = append(r.heldPositions, u.position)
		}
		u.setSaved(!isDenied)
	case releaseKeys:
		u.dropHolder(r.generation, u.own)
		if u.own > 0 && !u.hasOther {
			u.dropHolder(plainHolder, u.plain)
			u.setSaved(u.plain > 0 && u.saved > 0)
		}
	case denyKeys:
		if !isDenied {
			u.appendDenial(denial{string(u.key), r.deniedAt.Unix(), u.next.Sequence}, false)
		}
		u.dropHolder(plainHolder, u.plain)
		u.setSaved(false)
	case allowKeys:
		for _, existing := range u.catalog.listDenials(u.position) {
			if existing.key == string(u.key) {
				u.appendDenial(existing, true)
			}
		}
		u.setSaved(u.saved > 0 || isDenied && u.hasOther)
	case resendKeys:
		if u.saved > 0 {
			u.changes.AppendKey(memtable.NewEntry(u.position, u.saved, true), u.key)
			u.saved = 0
			u.setSaved(true)
		}
	}
}

func (u *keyUpdate) setSaved(isSaved bool) {
	switch {
	case isSaved && u.saved == 0:
		u.changes.AppendKey(memtable.NewEntry(u.position, u.next.Sequence, false), u.key)
	case !isSaved && u.saved > 0:
		u.changes.AppendKey(memtable.NewEntry(u.position, u.saved, true), u.key)
	default:
		return
	}
	u.request.counts.Changed++
}

func (u *keyUpdate) addHolder(id generationID) {
	u.putRow(base.Row{Position: u.position, Key: computeHolderPrefix(u.key).encodeRow(id)})
}

// dropHolder deletes the row of id, whose sequence is 0 if it does not exist.
func (u *keyUpdate) dropHolder(id generationID, sequence Sequence) {
	if sequence > 0 {
		u.changes.AppendKey(memtable.NewEntry(u.position, sequence, true), computeHolderPrefix(u.key).encodeRow(id))
	}
}

func (u *keyUpdate) appendDenial(changed denial, isDeletion bool) {
	for _, row := range changed.encodeRows(u.position) {
		u.changes.AppendRow(row, isDeletion)
	}
}

// putRow adds a catalog row.
func (c *commit) putRow(row base.Row) {
	row.Sequence = c.next.Sequence
	c.changes.AppendRow(row, false)
}

// replaceGeneration deletes the row of previous, if it has one, and returns next with its new row.
func (c *commit) replaceGeneration(previous, next generation) generation {
	c.deleteGeneration(previous)
	next.sequence = c.next.Sequence
	c.putRow(next.encodeRow())
	return next
}

func (c *commit) deleteGeneration(g generation) {
	if g.sequence > 0 {
		c.changes.AppendRow(g.encodeRow(), true)
	}
}
