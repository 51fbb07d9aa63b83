package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

const (
	// groupKeys is the key count at which a group takes no further request.
	groupKeys = 1 << 15
	// maxSmallKeys is the size of the largest request that overtakes bulk ones.
	maxSmallKeys = 1024
	// maxCombinedKeys is the size up to which a request has so few keys in each partition that a run of its own costs more than sorting them again.
	maxCombinedKeys = 4 * base.PartitionCount
)

// committer orders the calls that write, and makes their commits durable and then visible.
type committer struct {
	store                  *Store
	requests, bulkRequests chan *request
	pacer                  *commitPacer
	setSyncing             func(bool)
	// reservedHoldBytes counts the changes of Request.PrecedesRemoval since the reserve for removals was last free. Only run uses it.
	reservedHoldBytes int64
}

// run commits the waiting requests in groups, with one fsync a group. Small and bulk
// requests take turns at starting a group, so a small one waits for at most one bulk commit.
func (c *committer) run() {
	s := c.store
	for wasBulk := false; ; {
		small, bulk := c.selectQueues()
		preferred := bulk
		if wasBulk {
			preferred = small
		}
		var first *request
		select {
		case first = <-preferred:
		default:
			select {
			case first = <-small:
			case first = <-bulk:
			case <-s.flushed:
				continue
			case <-s.ctx.Done():
				return
			}
		}
		if wasBulk = first.isBulk(); !wasBulk && s.replicator == nil {
			// Without a Replicator an fsync costs less than the bulk request that could share it.
			bulk = nil
		}
		c.pacer.waitForBackOff(s.ctx)
		c.pacer.waitForInterval(s.ctx)
		c.commitGroup(first, bulk)
	}
}

// selectQueues returns the queues of the requests that the write buffer has room for, or nil. Bulk requests leave some to the small ones.
func (c *committer) selectQueues() (small, bulk <-chan *request) {
	s := c.store
	limit := s.memory.getBufferLimit(s)
	switch bufferedBytes := s.view.Load().BufferedBytes; {
	case bufferedBytes < limit*11/8 || s.health.flushFailure.Load() != nil:
		return c.requests, c.bulkRequests
	case bufferedBytes < limit*3/2:
		return c.requests, nil
	default:
		return nil, nil
	}
}

// isBufferFull reports whether the runs are at their limit. Deletes have extra
// room, which they use while flushes fail.
func (s *Store) isBufferFull(deleting bool) bool {
	if deleting {
		return s.view.Load().BufferedBytes >= s.limits.bufferBytes*5/2
	}
	return s.view.Load().BufferedBytes >= s.memory.getBufferLimit(s)*3/2
}

// commit is the work in progress of one group.
type commit struct {
	next memtable.View
	// changes is the effective changes. Those of one key are in the order of their requests.
	changes  memtable.SortedRun
	requests []*request
	// callIDs has the calls that get a receipt.
	callIDs []uint64
	// The changes from appliedCount on are not in next yet. pendingPositions holds the positions of their keys.
	appliedCount     int
	pendingPositions map[keyspace.Position]struct{}
	// syncFilter is nil outside a sync.
	syncFilter *reconcile.CommitFilter
}

func (c *commit) getBuilder() catalog.Commit {
	return catalog.Commit{View: &c.next, Changes: &c.changes}
}

// commitGroup commits first and the requests that are waiting, small ones first, and answers them. bulk may be nil.
func (c *committer) commitGroup(first *request, bulk <-chan *request) {
	s := c.store
	s.health.measureFreeSpace()
	if !s.checkpoint.hasFormat.Load() {
		// A build that reads only format 1 must not see a typed record.
		if err := s.saveLogEnd(); err != nil {
			first.done <- c.reportLogOutcome(err)
			return
		}
	}
	if c.reservedHoldBytes > 0 && s.health.checkRemovalReserve() == nil {
		c.reservedHoldBytes = 0
	}
	s.commitLock.acquire()
	group := &commit{next: *s.view.Load(), pendingPositions: map[keyspace.Position]struct{}{}, syncFilter: s.reconciler.StartCommit()}
	group.next.Sequence++
	group.changes = takeRunBuffer(first.keys.Len())
	defer func() { releaseRunBuffer(group.changes) }()
	refusals := map[*request]error{}
	for r, keyCount := first, 0; r != nil; {
		if !group.canCombine(r) {
			group.applyPending()
		}
		if err := c.checkRequest(r, &group.next); err != nil {
			refusals[r] = err
		} else {
			previousBytes := group.changes.MemorySize()
			if group.addRequest(s.catalog, r); r.PrecedesRemoval {
				c.reservedHoldBytes += int64(group.changes.MemorySize() - previousBytes)
			}
			// On a full disk, calls without changes must not use up the space for removals.
			if r.HasCallID() && (group.changes.MemorySize() > previousBytes || c.checkWriteCapacity(false) == nil) {
				group.callIDs = r.AppendCallIDs(group.callIDs)
			}
		}
		if keyCount += r.countKeys(); keyCount >= groupKeys || r.Operation.EndsCommit() {
			break
		}
		if r = takeWaitingRequest(c.requests); r == nil {
			r = takeWaitingRequest(bulk)
		}
	}
	// The next call of a refused caller must not join this group, whose measurement of the free space precedes the refusal.
	for r, err := range refusals {
		r.done <- err
	}
	s.catalog.Receipts().AppendRows(group.getBuilder(), group.callIDs)
	group.applyPending()
	startedAt := time.Now()
	err := c.publishCommit(group)
	c.pacer.recordCommit(group, startedAt)
	for _, r := range group.requests {
		if err == nil && r.HasCallID() && r.Operation.OverridesSync() {
			s.reconciler.RecordCall(r.Operation, r.keys)
		}
	}
	s.commitLock.release()
	for _, r := range group.requests {
		r.done <- err
	}
}

func takeWaitingRequest(queue <-chan *request) *request {
	select {
	case r := <-queue:
		return r
	default:
		return nil
	}
}

// checkRequest completes the lookup of r, and returns the reason why it cannot be applied to next.
func (c *committer) checkRequest(r *request, next *memtable.View) error {
	s := c.store
	if err := s.reader.lookUpRequest(context.Background(), next, r); err != nil {
		return err
	}
	// The timer of a context fires late after a pause of the process, and the monotonic clock stops while the machine is suspended.
	if now := time.Now(); !r.deadline.IsZero() && (now.After(r.deadline) || now.Round(0).After(r.deadline)) {
		return context.DeadlineExceeded
	}
	err := c.checkWriteCapacity(r.Operation.MayUseReserve())
	switch {
	case err == nil || r.Operation != catalog.PutKeys && r.Operation != catalog.HoldKeys || s.catalog.CountNewKeys(next, r.keys, r.Request) > 0:
		return err
	case r.Operation == catalog.PutKeys && !r.AddsPlainHold():
		// A Put that changes nothing needs no room, and must be applied because it overrides a Sync.
		return nil
	case r.PrecedesRemoval && c.reservedHoldBytes < s.limits.getSegmentBytes() && s.log.HasMostReservedFiles():
		// The count of reserved files also bounds these holds across restarts.
		return c.checkWriteCapacity(true)
	default:
		return cmp.Or(c.checkWriteCapacity(true), s.health.checkRemovalReserve())
	}
}

// checkWriteCapacity returns an error that wraps ErrDiskFull if memory or the disk cannot take a change.
func (c *committer) checkWriteCapacity(deleting bool) error {
	s := c.store
	if failure := s.health.flushFailure.Load(); failure != nil && s.isBufferFull(deleting) {
		return fmt.Errorf("%w: the write buffer is full: %w", ErrDiskFull, *failure)
	}
	if deleting {
		return nil
	}
	return s.health.checkReserve()
}

func (h *health) checkReserve() error {
	if h.isSpaceLow() {
		return fmt.Errorf("%w: %d bytes are free, below the reserve of %d", ErrDiskFull, h.freeBytes.Load(), h.computeReserve())
	}
	return h.checkRemovalReserve()
}

// checkRemovalReserve is checkReserve for work that saves no new key. It leaves room only for removals and the compaction of one partition.
func (h *health) checkRemovalReserve() error {
	reserve := h.computeRemovalReserve()
	if freeBytes := h.freeBytes.Load(); freeBytes >= 0 && freeBytes < reserve {
		return fmt.Errorf("%w: %d bytes are free, below the %d that are reserved for removals", ErrDiskFull, freeBytes, reserve)
	} else if h.store.log.IsUsingReservedFile() {
		// A quota or a lack of inodes does not show in the free space.
		return fmt.Errorf("%w: the log continues in the space that is reserved for removals", ErrDiskFull)
	}
	return nil
}

// canCombine reports whether r is small, and independent of the pending changes.
func (c *commit) canCombine(r *request) bool {
	return r.keys.Len() <= maxCombinedKeys && r.CountReleasedKeys() == 0 && !slices.ContainsFunc(r.keys.Entries, func(e memtable.Entry) bool {
		_, isPending := c.pendingPositions[e.Position]
		return isPending
	})
}

// addRequest appends the changes of r.
func (c *commit) addRequest(holds *catalog.Catalog, r *request) {
	c.requests = append(c.requests, r)
	start := c.changes.Len()
	var mayChange func(keyspace.Position, []byte) bool
	if c.syncFilter != nil {
		mayChange = func(position keyspace.Position, key []byte) bool {
			return c.syncFilter.AllowChange(r.Operation, r.isFromSync, position, key)
		}
	}
	c.next.PrefetchPositions(r.keys)
	holds.ApplyRequest(c.getBuilder(), r.keys, r.Request, mayChange)
	if r.countKeys() > maxCombinedKeys {
		c.applyPending()
		return
	}
	for _, e := range c.changes.Entries[start:] {
		c.pendingPositions[e.Position] = struct{}{}
	}
}

// applyPending adds the pending changes to next, as one run in each partition.
func (c *commit) applyPending() {
	pending := c.changes.Slice(c.appliedCount, c.changes.Len())
	pending.SortEntries()
	for index, added := range pending.SplitByPartition(c.next.Layout) {
		c.next.SetPartition(index, c.next.Partitions[index].AddRun(memtable.CommitRun{Changes: added, FirstCommit: c.next.Sequence, LastCommit: c.next.Sequence}))
	}
	c.appliedCount = c.changes.Len()
	clear(c.pendingPositions)
}

// publishCommit syncs the changes of group and then shows them to readers.
func (c *committer) publishCommit(group *commit) error {
	// A group without changes needs this too: its answer is wrong if recovery replays an earlier, failed record.
	err := c.store.log.Prepare(group.next.Sequence)
	if err == nil && group.changes.Len() > 0 {
		err = c.appendCommit(group.next, group.changes)
	} else if err == nil {
		err = c.confirmLatest()
	}
	if err == nil && group.syncFilter != nil {
		group.syncFilter.SaveOverrides()
	}
	return c.reportLogOutcome(err)
}

// logBatches holds *commitlog.Batch values.
var logBatches = sync.Pool{New: func() any { return new(commitlog.Batch) }}

// newBatch returns the operations of changes. The caller may add the result to logBatches.
func newBatch(changes memtable.SortedRun) *commitlog.Batch {
	batch := logBatches.Get().(*commitlog.Batch)
	batch.Reset(changes.Len(), len(changes.Data))
	for index, e := range changes.Entries {
		kind := commitlog.Put
		if e.IsDeletion() {
			kind = commitlog.Delete
		}
		batch.Add(kind, changes.GetRow(index))
	}
	return batch
}

// appendCommit writes changes to the prepared log, and then publishes next, which includes them.
func (c *committer) appendCommit(next memtable.View, changes memtable.SortedRun) error {
	batch := newBatch(changes)
	if changes.MemorySize() <= base.MaxPooledBytes {
		defer logBatches.Put(batch)
	}
	c.markFormat(batch, changes)
	c.setSyncing(true)
	err := c.writeCommit(next.Sequence, batch)
	c.setSyncing(false)
	if err == nil {
		c.showCommit(next, changes)
	}
	return err
}

// showCommit publishes next, whose last commit made changes. A follower's state derives from this call alone.
func (c *committer) showCommit(next memtable.View, changes memtable.SortedRun) {
	s := c.store
	s.view.Store(&next)
	s.catalog.ApplyChanges(changes)
	s.summaries.addChanges(changes, next.Sequence)
}

// reportLogOutcome records whether a write to the log succeeded, and returns the caller's error.
func (c *committer) reportLogOutcome(err error) error {
	s := c.store
	if errors.Is(err, ErrNotOwner) {
		return err
	}
	s.health.logFailed.Store(err != nil)
	s.committed.notify()
	if durable.IsFull(err) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return s.health.countDiskError(err)
}
