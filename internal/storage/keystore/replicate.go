package keystore

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
)

// ErrNotOwner is wrapped by the errors of a Replicator. The call may or may not take effect on the next owner.
var ErrNotOwner = base.ErrNotOwner

// ErrBadSector is wrapped by the cause of Replicator.Abort if the disk has failed a read of a table.
var ErrBadSector = errors.New("its disk cannot read a table")

// Replicator gets every write before the disk does, so the disk never holds a commit that the Replicator lacks.
type Replicator interface {
	// ReplicateCommit stores the log record of the next commit. With nil it proves that no other writer has made one.
	ReplicateCommit(record []byte) error
	// ReplicateState stores the entries of WriteState, and returns further entries to write with them.
	ReplicateState(entries map[string][]byte) (map[string][]byte, error)
	// Abort tells that the disk can no longer follow the Replicator.
	Abort(cause error)
}

// Replication is the part of the checkpoint that ties a store to the content of a bucket.
type Replication struct {
	// History identifies that content. It is empty for a store that was never replicated.
	History string `json:"history"`
	// IsDetached is set once the store has been opened without a Replicator, and DetachedAt is its last commit then.
	IsDetached bool     `json:"detached,omitempty"`
	DetachedAt Sequence `json:"detached_at,omitempty"`
	// RepairedUpTo, if above DetachedAt, is the last of the commits directly after DetachedAt that Repair made.
	RepairedUpTo Sequence `json:"repaired_up_to,omitempty"`
	// LostAt is the last commit of the Repair that replaced an unreadable checkpoint, and with it the other fields, or 0.
	LostAt Sequence `json:"lost_at,omitempty"`
	// IsRepairing tells that all commits after RepairStart are those of a Repair, which runs or was killed. Open clears it.
	IsRepairing bool     `json:"repairing,omitempty"`
	RepairStart Sequence `json:"repair_start,omitempty"`
	Lineage     Lineage  `json:"lineage,omitempty"`
}

// SkipRepairCommits returns the commit with which a store that ends at last compares to its history.
func (r Replication) SkipRepairCommits(last Sequence) Sequence {
	if r.IsDetached && last <= r.RepairedUpTo {
		return min(last, r.DetachedAt)
	}
	return last
}

// CountRepairCommits returns how many commits SkipRepairCommits skips for the store's Replication.
func (s *Store) CountRepairCommits(last uint64) uint64 {
	return last - uint64(s.GetReplication().SkipRepairCommits(Sequence(last)))
}

// finishRepair returns r after a Repair that has ended at the commit last, or was killed there. It records
// the commits since RepairStart as those of Repair, unless a call has made one since the store was detached.
func (r Replication) finishRepair(last Sequence) Replication {
	switch {
	case !r.IsRepairing || last <= r.RepairStart:
	case r.LostAt > 0 && r.LostAt == r.RepairStart:
		r.LostAt = last
	case r.IsDetached && r.SkipRepairCommits(r.RepairStart) <= r.DetachedAt:
		r.RepairedUpTo = last
	}
	r.IsRepairing, r.RepairStart = false, 0
	return r
}

// markRepair durably ends the previous Repair of a replicated store, and with isRepairing starts one.
func (o *opener) markRepair(isRepairing bool) error {
	s := o.store
	current, last := s.GetReplication(), s.GetLastCommit()
	if isRepairing = isRepairing && (current.History != "" || current.LostAt > 0); !isRepairing && !current.IsRepairing {
		return nil
	}
	return s.checkpoint.updateReplication(func(next Replication) Replication {
		if next = next.finishRepair(last); isRepairing {
			next.IsRepairing, next.RepairStart = true, last
		}
		return next
	})
}

// ReadReplication returns the Replication of the closed store in path, and a commit that the store has had. It reads only the checkpoint.
func ReadReplication(fs vfs.FS, path string) (Replication, Sequence, error) {
	saved, err := readCheckpoint(durable.Directory{FS: fs, Path: path})
	return saved.Replication.finishRepair(saved.Commit), saved.Commit, err
}

// GetReplication returns the store's Replication.
func (s *Store) GetReplication() Replication { return s.checkpoint.current.Load().Replication }

// SetHistory durably records that the store's commits are those of history.
func (s *Store) SetHistory(history string) error {
	// Calls that ran without a Replicator have left the marker of a sync, whose restart would undo them.
	if err := s.WriteState(map[string][]byte{syncMarkerName: nil}); err != nil {
		return err
	}
	if err := s.checkpoint.allocateReservedFile(); err != nil {
		return err
	}
	return s.checkpoint.update(func(next *checkpoint) {
		lineage := next.Replication.Lineage
		if last := s.GetLastCommit(); last > 0 && lineage.FindWriter(last) == 0 {
			lineage = Lineage{{ID: rand.Uint64(), After: last - 1}}
		}
		next.Replication = Replication{History: history, Lineage: lineage}
	})
}

// GetLastCommit returns the latest commit that readers see.
func (s *Store) GetLastCommit() Sequence { return s.view.Load().Sequence }

// markDetached records where the commits of a replicated store may start to differ from its history, and from those of its copies.
func (o *opener) markDetached() error {
	s := o.store
	current := s.GetReplication()
	if s.replicator != nil || current.History == "" {
		return nil
	}
	detached := current
	detached.Lineage = current.Lineage.AppendTerms(Term{ID: rand.Uint64(), After: s.GetLastCommit()})
	if !current.IsDetached {
		detached.IsDetached, detached.DetachedAt = true, s.GetLastCommit()
	}
	err := s.checkpoint.updateReplication(func(Replication) Replication { return detached })
	if err != nil && current.IsDetached {
		// A full disk must not prevent the start. The next checkpoint has the term.
		s.checkpoint.current.Load().Replication = detached
		return nil
	}
	return err
}

// replicateCommit is Replicator.ReplicateCommit for a store without damage.
func (c *committer) replicateCommit(record []byte) error {
	s := c.store
	if len(s.ListDamage()) > 0 {
		// The changes, or their absence, were computed from tables that differ from those of other replicas.
		s.replicator.Abort(ErrCorrupt)
	}
	return s.replicator.ReplicateCommit(record)
}

// writeCommit writes batch to the Replicator, if there is one, and then to the log.
func (c *committer) writeCommit(sequence Sequence, batch *commitlog.Batch) error {
	s := c.store
	if s.replicator == nil {
		err := s.log.Append(sequence, batch)
		if err == nil {
			s.log.SyncMarker()
		}
		return err
	}
	if err := c.replicateCommit(slices.Clone(batch.Seal(sequence))); err != nil {
		return err
	}
	if err := s.log.Append(sequence, batch); err != nil {
		s.replicator.Abort(s.health.countDiskError(err))
		return fmt.Errorf("%w: %w", ErrNotOwner, err)
	}
	// The next Open may have no Replicator from which to read a damaged commit again.
	s.log.SyncMarker()
	return nil
}

// confirmLatest returns nil if the store has every commit, which the answer to a call without changes rests on.
func (c *committer) confirmLatest() error {
	if c.store.replicator == nil {
		return nil
	}
	c.setSyncing(true)
	defer c.setSyncing(false)
	return c.replicateCommit(nil)
}

// replicateState returns the entries to write to the disk. They include those of earlier calls that reached only the Replicator.
func (l *stateLog) replicateState(entries map[string][]byte) (map[string][]byte, error) {
	if l.store.replicator == nil {
		return entries, nil
	}
	added, err := l.store.replicator.ReplicateState(entries)
	if err != nil {
		return nil, err
	}
	if l.replicatedOnly == nil {
		l.replicatedOnly = map[string][]byte{}
	}
	maps.Copy(l.replicatedOnly, entries)
	maps.Copy(l.replicatedOnly, added)
	return l.replicatedOnly, nil
}

// ReadStateEntry returns one entry of WriteState, or nil. The caller must not modify it.
func (s *Store) ReadStateEntry(name string) ([]byte, error) {
	s.state.lock.acquire()
	value, isPending := s.state.pending[name]
	s.state.lock.release()
	if isPending {
		return value, nil
	}
	entries, err := s.state.collectState()
	return entries[name], err
}

// YieldBulk is Options.YieldBulk.
func (s *Store) YieldBulk() { s.yieldBulk() }
