package keystore

import (
	"context"
	"fmt"
	"slices"
)

const (
	// groupKeys is the key count at which a group takes no further request.
	groupKeys = 1 << 15
	// maxCombinedKeys is the size up to which a Put has so few keys in each shard that a run of its own costs more than sorting them again.
	maxCombinedKeys = 4 * shardCount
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
}

// commitGroup commits first and the requests that are waiting, and answers them.
func (s *Store) commitGroup(first *request) {
	s.measureFreeSpace()
	s.commitLock.acquire()
	group := &commit{next: *s.view.Load()}
	group.next.sequence++
	for r, keyCount := first, 0; r != nil; {
		if err := s.checkRequest(r, &group.next); err != nil {
			r.done <- err
		} else {
			group.addRequest(r, s.overrides)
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
	s.committed.notify()
	for _, r := range group.requests {
		r.done <- err
	}
}

// checkRequest completes the lookup of r, and returns the reason why it cannot be applied to next.
func (s *Store) checkRequest(r *request, next *view) error {
	if r.fromSync {
		if err := s.overrides.checkCapacity(); err != nil {
			return err
		}
	}
	if err := s.lookUpKeys(context.Background(), next, &r.lookup); err != nil {
		return err
	}
	// A Put of saved keys needs no room, and must be applied because it overrides a Sync.
	if err := s.checkRoom(r.deleting); err != nil && (r.deleting || r.countNewKeys(next) > 0) {
		return err
	}
	return nil
}

// checkRoom returns an error that wraps ErrOverloaded if memory or the disk cannot take a change.
func (s *Store) checkRoom(deleting bool) error {
	if failure := s.health.flushFailure.Load(); failure != nil && s.isBufferFull(deleting) {
		return fmt.Errorf("%w: the write buffer is full: %w", ErrDiskFull, *failure)
	}
	if !deleting && s.isSpaceLow() {
		return fmt.Errorf("%w: %d bytes are free, below the reserve of %d", ErrDiskFull, s.health.freeBytes.Load(), s.computeReserve())
	}
	return nil
}

// addRequest applies r, or leaves that to applySmallPuts. overrides is nil outside a Sync.
func (c *commit) addRequest(r *request, overrides *overrideSet) {
	c.requests = append(c.requests, r)
	if overrides == nil && !r.deleting && r.keys.Len() <= maxCombinedKeys {
		c.smallPuts = append(c.smallPuts, r)
		return
	}
	c.applySmallPuts()
	c.applyRequest(r, overrides, func(entry) { r.changedCount++ })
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
	c.applyRequest(&request{lookup: lookup{keys: joined.sortDistinct()}}, nil, func(e entry) {
		index, _ := slices.BinarySearch(dataEnds, e.offset+1)
		c.smallPuts[index].changedCount++
	})
	c.smallPuts = nil
}

// applyRequest applies the keys of r that change the set, and calls countChange with their entries.
func (c *commit) applyRequest(r *request, overrides *overrideSet, countChange func(entry)) {
	c.changes.grow(r.keys.Len(), len(r.keys.data))
	for index, keys := range r.keys.splitByShard() {
		state, start := c.next.shards[index], c.changes.Len()
		for _, e := range keys.entries {
			key := e.getKey(keys.data)
			saved := state.resolveSequence(e, key)
			switch {
			case overrides != nil && !overrides.arbitrateChange(r, e.position, key, saved):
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
	err := s.log.prepareSegment(group.next.sequence)
	if err == nil && group.changes.Len() > 0 {
		if err = s.log.appendCommit(group.next.sequence, group.changes); err == nil {
			published := group.next
			s.view.Store(&published)
			s.summaries.addChanges(group.changes, published.sequence)
		}
	}
	s.health.logFailed.Store(err != nil)
	return s.countDiskError(err)
}
