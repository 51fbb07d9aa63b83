package catalog

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// recordIndex is what memory holds of the records, and who works on them. It is safe for concurrent use.
type recordIndex struct {
	// hasHolders tells that a key may have a holderRow.
	hasHolders   atomic.Bool
	datasetCount atomic.Int64
	// workAdded wakes the background cleanup. Notifications coalesce.
	workAdded chan struct{}

	mutex sync.RWMutex
	recordSet
	// claims has the manifests that a call or a drain works on.
	claims map[ID]claim
	lastID ID
	// lastSalvagedID is lastID at the last salvage.
	lastSalvagedID ID
}

// recordSet is the part of a recordIndex that a load replaces.
type recordSet struct {
	// datasets has the newest datasetRow of each holder.
	datasets idTable
	// laterManifests has the newest datasetRow of each manifest that is not the first of its holder.
	laterManifests idTable
	// pending has the staged and the garbage records by manifest, without those that damage may have revived.
	pending map[ID]record
	// pendingIDs counts the pending records that use each ID.
	pendingIDs map[ID]int
	// stages has the manifests of the pending records with a caller's generation, by name, and leftovers those of the others.
	stages    map[string][]ID
	leftovers map[ID]struct{}
}

// claim keeps others from draining a manifest.
type claim struct {
	// drained is closed at the end of a drain's claim. It is nil for that of a call, which may wait for its input.
	drained chan struct{}
}

func newRecordIndex() *recordIndex {
	return &recordIndex{workAdded: make(chan struct{}, 1), claims: map[ID]claim{}, recordSet: recordSet{
		pending: map[ID]record{}, pendingIDs: map[ID]int{}, stages: map[string][]ID{}, leftovers: map[ID]struct{}{},
	}}
}

func (x *recordIndex) notifyCleanup() {
	select {
	case x.workAdded <- struct{}{}:
	default:
	}
}

// applyRecord indexes a row or its deletion. A commit's rows arrive in any order, and it may delete a row that a salvage has lost.
func (x *recordIndex) applyRecord(changed record, position keyspace.Position, isDeletion bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.hasHolders.Store(true)
	for _, id := range changed.listIDs() {
		x.lastID = max(x.lastID, id)
	}
	switch {
	case changed.kind == datasetRow:
		x.applyDataset(changed, position, isDeletion)
		x.datasetCount.Store(int64(x.datasets.count))
	case !isDeletion:
		x.dropPending(changed.manifest)
		if x.pending[changed.manifest] = changed; changed.generation == localGeneration {
			x.leftovers[changed.manifest] = struct{}{}
		} else {
			x.stages[changed.name] = append(x.stages[changed.name], changed.manifest)
		}
		for _, id := range changed.listIDs() {
			x.pendingIDs[id]++
		}
	case x.pending[changed.manifest] == changed:
		x.dropPending(changed.manifest)
	}
}

func (s *recordSet) applyDataset(changed record, position keyspace.Position, isDeletion bool) {
	if isDeletion {
		s.datasets.deleteRow(changed.holder, changed.sequence)
		s.laterManifests.deleteRow(changed.manifest, changed.sequence)
		return
	}
	address := newRowAddress(changed.sequence, position)
	if s.datasets.addRow(changed.holder, address); changed.isDifference() {
		s.laterManifests.addRow(changed.manifest, address)
	}
}

func (s *recordSet) dropPending(manifest ID) {
	if dropped, isPending := s.pending[manifest]; isPending {
		delete(s.pending, manifest)
		delete(s.leftovers, manifest)
		if s.stages[dropped.name] = slices.DeleteFunc(s.stages[dropped.name], func(id ID) bool { return id == manifest }); len(s.stages[dropped.name]) == 0 {
			delete(s.stages, dropped.name)
		}
		for _, id := range dropped.listIDs() {
			if s.pendingIDs[id]--; s.pendingIDs[id] == 0 {
				delete(s.pendingIDs, id)
			}
		}
	}
}

// replaceRecords takes over the records of loaded.
func (x *recordIndex) replaceRecords(loaded *recordIndex) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.recordSet, x.lastID = loaded.recordSet, max(x.lastID, loaded.lastID)
	x.datasetCount.Store(int64(x.datasets.count))
	x.hasHolders.CompareAndSwap(false, loaded.hasHolders.Load())
}

// findDataset returns the position of the datasetRow of holder.
func (x *recordIndex) findDataset(holder ID) (position keyspace.Position, isFound bool) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	address := x.datasets.findRow(holder)
	return address.getPosition(), address != 0
}

// listPending returns the pending records that matches accepts.
func (x *recordIndex) listPending(matches func(record) bool) (records []record) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, candidate := range x.pending {
		if matches(candidate) {
			records = append(records, candidate)
		}
	}
	return records
}

// listStages returns the pending records of name that have a caller's generation.
func (x *recordIndex) listStages(name string) (records []record) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, manifest := range x.stages[name] {
		records = append(records, x.pending[manifest])
	}
	return records
}

// isPending reports whether stored is a row that damage has not revived.
func (x *recordIndex) isPending(stored record) bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.pending[stored.manifest] == stored
}

// isOrphan reports whether damage has left rows of id without their record. No later record gets that ID.
func (x *recordIndex) isOrphan(id ID) bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastID = max(x.lastID, id)
	_, isClaimed := x.claims[id]
	return id != plainHolder && !isClaimed && x.pendingIDs[id] == 0 && x.datasets.findRow(id) == 0 && x.laterManifests.findRow(id) == 0
}

// skipIDs makes later IDs exceed id, and returns the last used one.
func (x *recordIndex) skipIDs(id ID) ID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastID = max(x.lastID, id)
	return x.lastID
}

// claimNewIDs claims count consecutive, unused IDs for a call, and returns the first.
func (x *recordIndex) claimNewIDs(count int) ID {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.hasHolders.Store(true)
	first := x.lastID + 1
	for range count {
		x.lastID++
		x.claims[x.lastID] = claim{}
	}
	return first
}

// claimIDs claims manifests that are no garbage yet for the call that has the lock of their name.
func (x *recordIndex) claimIDs(ids ...ID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range ids {
		x.claims[id] = claim{}
	}
}

// claimLeftover claims for a drain one record that matches accepts, and that is garbage or the stage of an ended local call.
// If there is none, it returns the channel of a drain that has such a record, or nil.
func (x *recordIndex) claimLeftover(matches func(record) bool) (leftover record, isClaimed bool, drained <-chan struct{}) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for id := range x.leftovers {
		candidate := x.pending[id]
		if !matches(candidate) {
			continue
		}
		existing, isTaken := x.claims[id]
		if !isTaken {
			x.claims[id] = claim{make(chan struct{})}
			return candidate, true, nil
		} else if existing.drained != nil {
			drained = existing.drained
		}
	}
	return record{}, false, drained
}

// releaseIDs ends claims. If they were those of a call, the background cleanup drains what it has left.
func (x *recordIndex) releaseIDs(ids ...ID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	for _, id := range ids {
		if drained := x.claims[id].drained; drained != nil {
			close(drained)
		} else if _, isLeftover := x.leftovers[id]; isLeftover {
			x.notifyCleanup()
		}
		delete(x.claims, id)
	}
}

func (x *recordIndex) recordSalvage() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.lastSalvagedID = x.lastID
}

// hasSalvagedClaim reports whether a call or a drain works on a manifest that predates the last salvage.
func (x *recordIndex) hasSalvagedClaim() bool {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for id := range x.claims {
		if id <= x.lastSalvagedID {
			return true
		}
	}
	return false
}
