package catalog

import (
	"slices"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

// Operation is what a Request does to each of its keys.
type Operation int

// The operations.
const (
	// PutKeys and DeleteKeys add and drop the plain hold.
	PutKeys Operation = iota
	DeleteKeys
	// HoldKeys and ReleaseKeys add and drop the hold of a dataset.
	HoldKeys
	ReleaseKeys
	DenyKeys
	AllowKeys
	// ResendKeys gives the saved keys a new sequence.
	ResendKeys
)

// MayUseReserve reports whether the operation is accepted when the disk is nearly full.
func (o Operation) MayUseReserve() bool { return o != PutKeys && o != HoldKeys && o != ResendKeys }

// OverridesSync reports whether the operation wins over a running sync. An Allow may end a denial before the sync reaches its key.
func (o Operation) OverridesSync() bool { return o == PutKeys || o == DeleteKeys || o == DenyKeys }

// EndsCommit reports whether no later request may share the operation's commit, before which it would not see its effect.
func (o Operation) EndsCommit() bool { return o == DenyKeys || o == AllowKeys }

// Counts describes what a call did to its distinct keys.
type Counts struct {
	Distinct int
	// Changed counts the keys that it added, removed or renumbered.
	Changed int
	// Held counts the keys that a Delete left saved, because a dataset holds them.
	Held int
	// Denied counts the keys that were denied before the call, and Allowed those of them whose denial it has ended.
	Denied, Allowed int
}

// Commit is a commit under construction.
type Commit struct {
	// View has the commit's sequence, and every earlier change that the builder may read.
	View    *memtable.View
	Changes *memtable.SortedRun
}

func (c Commit) putRow(row base.Row) {
	row.Sequence = c.View.Sequence
	c.Changes.AppendRow(row, false)
}

// deleteRow deletes row, unless it has no sequence.
func (c Commit) deleteRow(row base.Row) {
	if row.Sequence > 0 {
		c.Changes.AppendRow(row, true)
	}
}

// replaceRecord deletes the row of previous, if it has one, and returns next with its new row.
func (c Commit) replaceRecord(previous, next record) record {
	c.deleteRecord(previous)
	next.sequence = c.View.Sequence
	c.putRow(next.encodeRow())
	return next
}

func (c Commit) deleteRecord(stored record) { c.deleteRow(stored.encodeRow()) }

// Request is one write. The keystore calls Catalog.PrepareRequest until the commit has its turn, and then Catalog.ApplyRequest.
// It passes the same sorted, distinct keys each time, with their sequences in the tables.
type Request struct {
	Operation Operation
	// Admit, unless nil, is first called with the number of keys that the request would save, if there are any.
	Admit func(newKeyCount int) error
	// Release, unless nil, is called once the request is committed or has failed.
	Release func()
	// PrecedesRemoval is DatasetOptions.MayUseReserve.
	PrecedesRemoval bool
	// Shares has the calls of the request. Only a PutKeys or a DeleteKeys may have several, which take effect in their order.
	Shares []Share
	// Counts is valid after the commit of a request with at most one share.
	Counts Counts

	// holder is that of HoldKeys and ReleaseKeys.
	holder ID
	// released is the keys of ReleaseKeys, which the keystore does not know.
	released *release
	// denial configures DenyKeys and AllowKeys.
	denial DenialOptions
	// denialChanges, unless nil, has what a DenyKeys does to each of its keys.
	denialChanges map[string]DenialChange
	// appendRows, unless nil, adds catalog rows to the commit after the changes of the keys.
	appendRows func(Commit)

	// lookup is nil in a store without datasets.
	lookup *holderLookup
	// heldKeys is the keys to which HoldKeys has added the hold.
	heldKeys []keyID
}

// WritesRows reports whether the request needs a commit even without keys.
func (r *Request) WritesRows() bool { return r.appendRows != nil || r.denial.LogIndex > 0 }

// CountReleasedKeys returns the number of keys that the request reads and changes besides those that the keystore passes.
func (r *Request) CountReleasedKeys() int {
	if r.released == nil {
		return 0
	}
	return r.released.keyCount
}

// AddsPlainHold reports whether a prepared PutKeys writes holder rows.
func (r *Request) AddsPlainHold() bool {
	return r.lookup != nil && slices.ContainsFunc(r.lookup.holders, Holders.LacksPlainHold)
}

// Reset discards what PrepareRequest has read, which may be from a commit that has failed.
func (r *Request) Reset() {
	if r.lookup = nil; r.released != nil {
		r.released.reset()
	}
}

func (r *Request) getHolders(keyIndex int) Holders {
	if r.lookup == nil {
		return Holders{}
	}
	return r.lookup.holders[keyIndex]
}

// CountNewKeys returns how many of keys r would save in view. For AllowKeys, r must be prepared.
func (c *Catalog) CountNewKeys(view *memtable.View, keys memtable.SortedRun, r *Request) (count int) {
	for keyIndex, e := range keys.Entries {
		key := keys.Key(keyIndex)
		if r.Operation == AllowKeys {
			if r.getHolders(keyIndex).hasOther && c.isAllowedBy(r, e.Position, key) {
				count++
			}
		} else if view.GetPartition(e.Position).ResolveSequence(e, key) == 0 && !c.IsDenied(e.Position, key) {
			count++
		}
	}
	return count
}

// ApplyRequest appends the changes of r, which is prepared for commit.View. It skips the keys that mayChange, unless nil, refuses.
func (c *Catalog) ApplyRequest(commit Commit, keys memtable.SortedRun, r *Request, mayChange func(keyspace.Position, []byte) bool) {
	if r.denial.LogIndex > 0 && !c.advanceLogIndex(commit, r.denial.LogIndex) {
		return
	}
	update := keyUpdate{Commit: commit, catalog: c, request: r, mayChange: mayChange}
	if r.Operation == HoldKeys {
		r.heldKeys = make([]keyID, 0, keys.Len())
		commit.Changes.Grow(2*keys.Len(), len(keys.Data)+keys.Len()*(maxHolderRowSize+keyIDSize))
	} else {
		commit.Changes.Grow(keys.Len(), len(keys.Data))
	}
	if len(r.Shares) > 1 {
		update.applyShares(keys)
	} else {
		isApplied := len(r.Shares) == 1 && c.receipts.IsApplied(r.Shares[0].Call)
		for keyIndex := range keys.Entries {
			update.applyKey(&keys, keyIndex, isApplied)
		}
		if len(r.Shares) == 1 {
			r.Shares[0].Counts = r.Counts
		}
	}
	if r.released != nil {
		r.Counts.Changed = r.released.appendDeletions(commit)
	}
	if r.appendRows != nil {
		r.appendRows(commit)
	}
}

// keyUpdate is one key of a request while it is applied.
type keyUpdate struct {
	Commit
	catalog *Catalog
	request *Request
	// mayChange is that of ApplyRequest, and discarded takes the changes of the keys that are only counted.
	mayChange func(keyspace.Position, []byte) bool
	discarded *memtable.SortedRun
	position  keyspace.Position
	key       []byte
	// saved is the key's sequence, or 0.
	saved base.Sequence
	Holders
}

// applyKey applies the request to the key at keyIndex. If isApplied, it appends no change and counts none.
func (u *keyUpdate) applyKey(keys *memtable.SortedRun, keyIndex int, isApplied bool) {
	e := keys.Entries[keyIndex]
	u.position, u.key, u.Holders = e.Position, e.GetKey(keys.Data), u.request.getHolders(keyIndex)
	u.saved = u.View.GetPartition(e.Position).ResolveSequence(e, u.key)
	if u.mayChange != nil && !u.mayChange(e.Position, u.key) {
		return
	} else if !isApplied {
		u.applyOperation()
		return
	}
	if u.discarded == nil {
		u.discarded = &memtable.SortedRun{}
	}
	changes, changedCount := u.Changes, u.request.Counts.Changed
	u.Changes = u.discarded
	u.applyOperation()
	u.discarded.Reset()
	u.Changes, u.request.Counts.Changed = changes, changedCount
}

// applyOperation appends the changes that keep the invariant of Holders.
func (u *keyUpdate) applyOperation() {
	r, isDenied := u.request, u.catalog.IsDenied(u.position, u.key)
	if isDenied {
		r.Counts.Denied++
	}
	switch r.Operation {
	case PutKeys:
		if !isDenied && u.LacksPlainHold() {
			u.addHolder(plainHolder)
		}
		u.setSaved(!isDenied)
	case DeleteKeys:
		u.dropPlainHolder()
		if !u.hasOther {
			u.setSaved(false)
		} else if u.saved > 0 {
			r.Counts.Held++
		}
	case HoldKeys:
		if u.own == 0 {
			if u.saved > 0 && !u.hasOther && u.plain == 0 {
				u.addHolder(plainHolder)
			}
			u.addHolder(r.holder)
			r.heldKeys = append(r.heldKeys, keyID{position: u.position, suffix: u.suffix})
		}
		u.setSaved(!isDenied)
	case DenyKeys:
		if r.denialChanges == nil {
			u.denyKey(r.denial)
		} else {
			u.changeDenial(r.denialChanges[string(u.key)])
		}
	case AllowKeys:
		u.allowKey()
	case ResendKeys:
		if u.saved > 0 {
			u.deleteRow(base.Row{Position: u.position, Sequence: u.saved, Key: u.key})
			u.saved = 0
			u.setSaved(true)
		}
	case ReleaseKeys: // Its keys are in Request.released.
	}
}

func (u *keyUpdate) changeDenial(change DenialChange) {
	switch {
	case !change.IsAllowed:
		u.denyKey(DenialOptions{DeniedAt: change.DeniedAt})
	case change.DeniedAt.IsZero() || u.catalog.IsDenied(u.position, u.key):
		u.allowKey()
	default:
		// A denial that has ended leaves only the holds of datasets.
		u.dropPlainHolder()
		u.setSaved(u.hasOther)
	}
}

func (u *keyUpdate) denyKey(options DenialOptions) {
	added := denial{string(u.key), options.DeniedAt.Unix(), options.IsFromList, u.View.Sequence}
	switch existing, isDenied := u.catalog.denials.findDenial(u.position, u.key); {
	case !isDenied:
		u.appendDenial(added, u.position, false)
	case existing.isFromList && !options.IsFromList:
		added.unixSeconds = existing.unixSeconds
		u.appendDenial(existing, u.position, true)
		u.appendDenial(added, u.position, false)
	}
	u.dropPlainHolder()
	u.setSaved(false)
}

func (u *keyUpdate) allowKey() {
	if !u.catalog.isAllowedBy(u.request, u.position, u.key) {
		return
	}
	for _, existing := range u.catalog.denials.listAt(u.position) {
		if existing.key == string(u.key) {
			u.appendDenial(existing.denial, u.position, true)
		}
	}
	u.request.Counts.Allowed++
	u.setSaved(u.saved > 0 || u.hasOther)
}

// isAllowedBy reports whether key has a denial that r, an AllowKeys, ends.
func (c *Catalog) isAllowedBy(r *Request, position keyspace.Position, key []byte) bool {
	existing, isDenied := c.denials.findDenial(position, key)
	return isDenied && (existing.isFromList || !r.denial.IsFromList)
}

func (u *keyUpdate) setSaved(isSaved bool) {
	switch {
	case isSaved && u.saved == 0:
		u.Changes.AppendKey(memtable.NewEntry(u.position, u.View.Sequence, false), u.key)
	case !isSaved && u.saved > 0:
		u.Changes.AppendKey(memtable.NewEntry(u.position, u.saved, true), u.key)
	default:
		return
	}
	u.request.Counts.Changed++
}

func (u *keyUpdate) addHolder(holder ID) {
	var row [maxHolderRowSize]byte
	u.putRow(base.Row{Position: u.position, Key: appendHolderRow(row[:0], u.suffix, holder)})
}

func (u *keyUpdate) dropPlainHolder() {
	appendHolderDeletion(u.Changes, keyID{position: u.position, suffix: u.suffix}, plainHolder, u.plain)
}

// appendHolderDeletion deletes the row of holder for key. sequence is 0 if there is none.
func appendHolderDeletion(changes *memtable.SortedRun, key keyID, holder ID, sequence base.Sequence) {
	if sequence > 0 {
		var row [maxHolderRowSize]byte
		changes.AppendKey(memtable.NewEntry(key.position, sequence, true), appendHolderRow(row[:0], key.suffix, holder))
	}
}

// appendDenial writes or deletes both copies of changed, whose key is at position.
func (c Commit) appendDenial(changed denial, position keyspace.Position, isDeletion bool) {
	for _, row := range changed.encodeRows(position) {
		c.Changes.AppendRow(row, isDeletion)
	}
}
