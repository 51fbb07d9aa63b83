package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// positionName is the state entry that tells up to which entry the disk has the log. Its namespace is that of no network.
const positionName = "/replica\x00position"

const reseedHint = `to keep the disk, stop all nodes and run "keysweep reseed" on it; to keep the bucket, move the keystore away`

// savedPosition is the value of positionName.
type savedPosition struct {
	position
	// History is the ID of the history that has the entry. It may be empty.
	History string `json:"history,omitempty"`
}

func (p savedPosition) isOutside(h history) bool { return p.History != "" && p.History != h.ID }

func encodePosition(h history, p position) map[string][]byte {
	value, _ := json.Marshal(savedPosition{p, h.ID}) // The fields are numbers and a string.
	return map[string][]byte{positionName: value}
}

// readPosition returns the zero position if the store has none.
func readPosition(store *keystore.Store) (saved savedPosition, err error) {
	value, err := store.ReadStateEntry(positionName)
	if json.Unmarshal(value, &saved) != nil {
		return savedPosition{}, err
	}
	return saved, err
}

// openDisk opens the keystore and finds its entry in the log. It replaces a keystore that the log does not continue.
func (f *follower) openDisk(ctx context.Context) (err error) {
	f.store, err = f.openStore()
	if errors.Is(err, keystore.ErrCorrupt) {
		return f.replaceCorruptDisk(ctx)
	} else if err != nil {
		return err
	}
	f.disk, f.diskCommit = f.store.GetReplication(), f.store.GetLastCommit()
	// A disk whose checkpoint was repaired is treated as before that repair, unless it has taken calls since.
	if f.diskCommit > 0 && f.disk.History == "" && (f.store.IsBackup() || f.diskCommit == f.disk.LostAt) {
		return f.restoreSnapshot(ctx, original{}, 0)
	}
	isInBucket, err := f.compareDisk(ctx, f.disk, f.diskCommit)
	if err != nil {
		return err
	}
	if f.hasReadError {
		// The error may have been transient.
		f.hasReadError = f.store.VerifyTables(ctx) != nil
	}
	if f.disk.History == f.history.ID && !f.disk.IsDetached && len(f.store.ListDamage()) == 0 && !f.hasReadError {
		if err := f.findDiskEntry(ctx); !errors.Is(err, errGap) {
			return err
		}
	}
	return f.restoreSnapshot(ctx, original{isDisposable: isInBucket, lastCommit: f.disk.SkipRepairCommits(f.diskCommit)}, 0)
}

// replaceCorruptDisk restores a keystore that does not open, unless its checkpoint shows commits that the bucket lacks.
func (f *follower) replaceCorruptDisk(ctx context.Context) error {
	if disk, commit, err := keystore.ReadReplication(f.config.Directory.FS, f.config.Directory.Join(keystoreDirectory)); err == nil && disk.History != "" {
		if _, err := f.compareDisk(ctx, disk, commit); err != nil {
			return err
		}
	}
	return f.restoreSnapshot(ctx, original{}, 0)
}

// findDiskEntry sets f.last to the entry at the disk's position. It returns errGap if a snapshot must replace the disk.
func (f *follower) findDiskEntry(ctx context.Context) error {
	saved, err := readPosition(f.store.Store)
	if err != nil {
		return err
	} else if saved.Index == 0 || saved.Commit > f.store.GetLastCommit() || saved.isOutside(f.history) {
		return fmt.Errorf("%w: the disk has no valid position", errGap)
	}
	found, err := f.readEntry(ctx, f.history, saved.Index)
	if err == nil && found.position == saved.position {
		f.disk, f.diskCommit, f.pending, f.termID = f.store.GetReplication(), f.store.GetLastCommit(), pendingChanges{}, 0
		f.last, f.complete, f.applied, f.lastReadAt = found, found.position, found.position, time.Now()
		return nil
	} else if !isAnswer(err) && !errors.Is(err, errGap) {
		return err
	}
	latest, snapshotErr := f.readSnapshot(ctx, f.history)
	switch {
	case snapshotErr != nil:
		return snapshotErr
	case saved.Index < latest.LogStart || err != nil && saved.Index < latest.Position.Index:
		return fmt.Errorf("%w: entry %d was pruned", errGap, saved.Index)
	}
	return fmt.Errorf("%w: it lacks entry %d, which the disk has; %s", ErrRefused, saved.Index, reseedHint)
}

// applyPending writes the entries up to f.complete, and all commits that were read, to the disk.
func (f *follower) applyPending(ctx context.Context) error {
	return f.applyChanges(ctx, f.mayContinueTerm())
}

// applyChanges is applyPending. With acceptsFullDisk, a full disk takes the commits
// in a reserved segment, the state entries stay pending, and f.applied does not advance.
func (f *follower) applyChanges(ctx context.Context, acceptsFullDisk bool) (err error) {
	// An owner publishes no witness until it has saved its generation, also if it has never been a standby.
	ownership.AllocateReservedFile(f.config.Directory)
	markErr := f.markBehind()
	if markErr != nil && (!acceptsFullDisk || !durable.IsFull(markErr)) {
		return markErr
	}
	if lineage := f.store.GetReplication().Lineage; !slices.Equal(lineage.AppendTerms(f.pending.terms...), lineage) {
		if err := f.store.AppendTerms(f.pending.terms...); err != nil {
			return err
		}
	}
	f.disk, f.pending.terms = f.store.GetReplication(), nil
	if len(f.pending.records) > 0 {
		if err := f.applyRecords(acceptsFullDisk); err != nil {
			return err
		}
	}
	if f.complete != f.applied {
		entries := encodePosition(f.history, f.complete)
		for name, value := range f.pending.ledger {
			entries[name] = value
		}
		// A later position would hide the other process's claim from the next start.
		if err = markErr; err == nil {
			err = f.store.WriteState(entries)
		}
		if durable.IsFull(err) && acceptsFullDisk {
			f.pending.since = time.Time{}
			return ctx.Err()
		} else if err != nil {
			return err
		}
	}
	f.applied, f.pending.ledger, f.pending.since, f.fullDiskErr = f.complete, nil, time.Time{}, nil
	return errors.Join(f.deleteOriginal(f.diskCommit), ctx.Err())
}

// applyRecords moves the pending records to the keystore. Those that it refuses stay pending.
func (f *follower) applyRecords(mayUseReservedFile bool) error {
	p := &f.pending
	err := f.store.ApplyCommits(p.records, mayUseReservedFile)
	appliedCount := int(f.store.GetLastCommit() - f.diskCommit)
	for _, record := range p.records[:appliedCount] {
		p.recordBytes -= len(record)
	}
	p.records, f.diskCommit = slices.Delete(p.records, 0, appliedCount), f.store.GetLastCommit()
	return err
}

func (f *follower) closeStore() {
	if f.store != nil {
		if err := f.store.Close(); err != nil {
			f.config.Logger.Warn("cannot close the standby's keystore", "error", err)
		}
		f.store = nil
	}
}
