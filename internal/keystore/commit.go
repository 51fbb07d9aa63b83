package keystore

import (
	"context"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/keystore/base"
	"github.com/keysweep/keysweep/internal/keystore/commitlog"
)

const (
	// groupKeys is the key count at which a group takes no further request.
	groupKeys = 1 << 15
	// maxCombinedKeys is the size up to which a Put has so few keys in each shard that a run of its own costs more than sorting them again.
	maxCombinedKeys = 4 * base.ShardCount
)

// runCommitter commits the waiting requests in groups, with one fsync a group.
func (s *Store) runCommitter() {
	for {
		requests := s.requests
		if s.isBufferFull(false) && s.health.flushFailure.Load() == nil {
			requests = nil
		}
		select {
		case first := <-requests:
			s.commitGroup(first)
		case <-s.flushed:
		case <-s.ctx.Done():
			return
		}
	}
}

// isBufferFull reports whether the runs are at their limit. Deletes have extra
// room, which they use while flushes fail.
func (s *Store) isBufferFull(deleting bool) bool {
	if deleting {
		return s.view.Load().bufferedBytes >= s.limits.bufferBytes*5/2
	}
	return s.view.Load().bufferedBytes >= s.limits.bufferBytes*3/2
}

// commit is the work in progress of one group.
type commit struct {
	next view
	// changes is the effective changes in the order of their requests.
	changes  Page
	requests []*request
	// smallPuts is the latest requests, which are not applied yet.
	smallPuts []*request
	// arbiter is nil outside a sync.
	arbiter *arbiter
}

// commitGroup commits first and the requests that are waiting, and answers them.
func (s *Store) commitGroup(first *request) {
	s.measureFreeSpace()
	if !s.checkpoint.hasFormat.Load() {
		// A build that reads only format 1 must not see a typed record.
		if err := s.saveLogEnd(); err != nil {
			first.done <- s.reportLogOutcome(err)
			return
		}
	}
	s.commitLock.acquire()
	group := &commit{next: *s.view.Load()}
	group.next.sequence++
	if plan := s.activeSync.Load(); plan != nil {
		group.arbiter = &arbiter{plan: plan, pending: map[override]struct{}{}}
	}
	for r, keyCount := first, 0; r != nil; {
		if err := s.checkRequest(r, &group.next); err != nil {
			r.done <- err
		} else {
			group.addRequest(r)
		}
		if keyCount += r.keys.Len(); keyCount >= groupKeys {
			break
		}
		select {
		case r = <-s.requests:
		default:
			r = nil
		}
	}
	group.applySmallPuts()
	err := s.publishCommit(group)
	s.commitLock.release()
	for _, r := range group.requests {
		r.done <- err
	}
}

// checkRequest completes the lookup of r, and returns the reason why it cannot be applied to next.
func (s *Store) checkRequest(r *request, next *view) error {
	if err := s.lookUpKeys(context.Background(), next, &r.lookup); err != nil {
		return err
	}
	// A Put of saved keys needs no room, and must be applied because it overrides a Sync.
	if err := s.checkRoom(r.deleting); err != nil && (r.deleting || r.countNewKeys(next) > 0) {
		return err
	}
	return nil
}

// checkRoom returns an error that wraps ErrDiskFull if memory or the disk cannot take a change.
func (s *Store) checkRoom(deleting bool) error {
	if failure := s.health.flushFailure.Load(); failure != nil && s.isBufferFull(deleting) {
		return fmt.Errorf("%w: the write buffer is full: %w", ErrDiskFull, *failure)
	}
	if deleting {
		return nil
	}
	return s.checkReserve()
}

func (s *Store) checkReserve() error {
	if s.isSpaceLow() {
		return fmt.Errorf("%w: %d bytes are free, below the reserve of %d", ErrDiskFull, s.health.freeBytes.Load(), s.computeReserve())
	}
	return nil
}

// addRequest applies r, or leaves that to applySmallPuts.
func (c *commit) addRequest(r *request) {
	c.requests = append(c.requests, r)
	if !r.deleting && !r.fromSync && r.keys.Len() <= maxCombinedKeys {
		c.smallPuts = append(c.smallPuts, r)
		return
	}
	c.applySmallPuts()
	c.applyRequest(r, func(entry) { r.changedCount++ })
}

// applySmallPuts applies c.smallPuts as one request.
func (c *commit) applySmallPuts() {
	var joined Page
	// The key bytes of c.smallPuts[i] end at dataEnds[i] in joined.
	dataEnds := make([]uint32, len(c.smallPuts))
	for index, r := range c.smallPuts {
		joined.appendPage(r.keys)
		dataEnds[index] = uint32(len(joined.data))
	}
	c.applyRequest(&request{lookup: lookup{keys: joined.sortDistinct()}}, func(e entry) {
		index, _ := slices.BinarySearch(dataEnds, e.offset+1)
		c.smallPuts[index].changedCount++
	})
	c.smallPuts = nil
}

// applyRequest applies the keys of r that change the set, and calls countChange with their entries.
func (c *commit) applyRequest(r *request, countChange func(entry)) {
	c.changes.grow(r.keys.Len(), len(r.keys.data))
	for index, keys := range r.keys.splitByShard() {
		state, start := c.next.shards[index], c.changes.Len()
		for _, e := range keys.entries {
			key := e.getKey(keys.data)
			saved := state.resolveSequence(e, key)
			switch {
			case c.arbiter != nil && !c.arbiter.allowChange(r, e.position, key, saved):
			case r.deleting && saved > 0:
				c.changes.appendKey(newEntry(e.position, saved, true), key)
				countChange(e)
			case !r.deleting && saved == 0:
				c.changes.appendKey(newEntry(e.position, c.next.sequence, false), key)
				countChange(e)
			}
		}
		if added := c.changes.slice(start, c.changes.Len()); added.Len() > 0 {
			c.next.setShard(index, state.addRun(run{added, c.next.sequence, c.next.sequence}))
		}
	}
}

// publishCommit syncs the changes of group and then shows them to readers.
func (s *Store) publishCommit(group *commit) error {
	// A group without changes needs this too: its answer is wrong if recovery replays an earlier, failed record.
	err := s.log.Prepare(group.next.sequence)
	if err == nil && group.changes.Len() > 0 {
		err = s.appendCommit(group.next, group.changes)
	}
	if err == nil && group.arbiter != nil {
		group.arbiter.saveOverrides()
	}
	return s.reportLogOutcome(err)
}

// appendCommit writes changes to the prepared log, and then publishes next, which includes them.
func (s *Store) appendCommit(next view, changes Page) error {
	batch := commitlog.NewBatch(changes.Len(), len(changes.data))
	for index, e := range changes.entries {
		kind := commitlog.Put
		if e.isDeletion() {
			kind = commitlog.Delete
		}
		batch.Add(kind, changes.getRow(index))
	}
	s.setSyncing(true)
	err := s.log.Append(next.sequence, batch)
	s.setSyncing(false)
	if err == nil {
		s.view.Store(&next)
		s.summaries.addChanges(changes, next.sequence)
	}
	return err
}

// reportLogOutcome records whether a write to the log succeeded, and returns the caller's error.
func (s *Store) reportLogOutcome(err error) error {
	s.health.logFailed.Store(err != nil)
	s.committed.notify()
	if durable.IsFull(err) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return s.countDiskError(err)
}
