package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/keystore"
	"github.com/keysweep/keysweep/internal/ownership"
)

// positionName is the state entry that tells up to which entry the disk has the log. Its namespace is that of no network.
const positionName = "/replica\x00position"

const reseedHint = `to keep the disk, stop all nodes and run "keysweep reseed" on it; to keep the bucket, move the keystore away`

func encodePosition(p position) map[string][]byte {
	value, _ := json.Marshal(p) // The fields are numbers.
	return map[string][]byte{positionName: value}
}

// readPosition returns the zero position if the store has none.
func readPosition(store *keystore.Store) (saved position, err error) {
	err = store.ReadState(func(name string, value []byte) error {
		if name == positionName && json.Unmarshal(value, &saved) != nil {
			saved = position{}
		}
		return nil
	})
	return saved, err
}

// openDisk opens the keystore and finds its entry in the log. It replaces a keystore that the log does not continue.
func (f *follower) openDisk(ctx context.Context) (err error) {
	f.store, err = f.openStore()
	if errors.Is(err, keystore.ErrCorrupt) {
		return f.restoreSnapshot(ctx, true)
	} else if err != nil {
		return err
	}
	replication, commit := f.store.GetReplication(), f.store.GetLastCommit()
	isCurrent, isReplaced := replication.History == f.history.ID, slices.Contains(f.history.Replaced, replication.History)
	switch {
	case commit == 0 && !isCurrent:
		return f.restoreSnapshot(ctx, false)
	case replication.History == "" && f.store.IsBackup():
		return f.restoreSnapshot(ctx, true)
	case !isCurrent && !isReplaced:
		return fmt.Errorf("%w: the disk has %d commits, which are not from this bucket; %s", ErrRefused, commit, reseedHint)
	case replication.IsDetached && commit > replication.DetachedAt:
		return fmt.Errorf("%w: it lacks commits %d to %d, which the disk made without it; %s", ErrRefused, replication.DetachedAt+1, commit, reseedHint)
	case isReplaced || replication.IsDetached || len(f.store.ListDamage()) > 0:
		return f.restoreSnapshot(ctx, false)
	}
	if err := f.findDiskEntry(ctx); !errors.Is(err, errGap) {
		return err
	}
	return f.restoreSnapshot(ctx, false)
}

// findDiskEntry sets f.last to the entry at the disk's position. It returns errGap if a snapshot must replace the disk.
func (f *follower) findDiskEntry(ctx context.Context) error {
	saved, err := readPosition(f.store)
	if err != nil {
		return err
	} else if saved.Index == 0 || saved.Commit > f.store.GetLastCommit() {
		return fmt.Errorf("%w: the disk has no valid position", errGap)
	}
	found, err := f.readEntry(ctx, f.history, saved.Index)
	if err == nil && found.position == saved {
		f.diskCommit, f.last, f.complete, f.applied, f.lastReadAt = f.store.GetLastCommit(), found, saved, saved, time.Now()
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

// restoreSnapshot replaces the keystore by the latest snapshot. With keepsOriginal it renames the keystore, and otherwise deletes it.
func (f *follower) restoreSnapshot(ctx context.Context, keepsOriginal bool) error {
	f.closeStore()
	f.setRole(RoleRestoring, nil)
	latest, err := f.readSnapshot(ctx, f.history)
	if err != nil {
		return err
	}
	directory := f.config.Directory
	current, downloaded, replaced := directory.Join(keystoreDirectory), directory.Child(transferDirectory), directory.Join("keystore.tmp")
	if err := errors.Join(ownership.MarkBehind(directory, f.config.PeerID), directory.FS.RemoveAll(replaced), f.downloadSnapshot(ctx, latest, downloaded)); err != nil {
		return err
	}
	if keepsOriginal {
		replaced = current + ".replaced-" + time.Now().UTC().Format("20060102T150405.000")
		f.config.Logger.Warn("the keystore is damaged or predates the bucket, and is kept under another name", "path", replaced)
	}
	// A crash between the renames leaves an empty disk.
	err = durable.Rename(directory.FS, current, replaced)
	if err == nil {
		err = durable.Rename(directory.FS, downloaded.Path, current)
	}
	if err == nil && !keepsOriginal {
		err = directory.FS.RemoveAll(replaced)
	}
	if err == nil {
		f.store, err = f.openStore()
	}
	if err == nil {
		err = f.store.ClearBackupMark()
	}
	if err != nil {
		return fmt.Errorf("install snapshot %d: %w", latest.Position.Index, err)
	}
	f.pending = pendingChanges{}
	if err := f.findDiskEntry(ctx); errors.Is(err, ErrRefused) {
		return fmt.Errorf("%w: its log does not continue snapshot %d; %s", ErrRefused, latest.Position.Index, reseedHint)
	} else if err != nil {
		return err
	}
	return nil
}

// applyPending writes the entries up to f.complete, and all commits that were read, to the disk.
func (f *follower) applyPending(ctx context.Context) (err error) {
	if len(f.pending.records) > 0 {
		// Recovery replays the records, so a standby needs to know nothing about their content.
		f.closeStore()
		if err := keystore.AppendRecords(f.config.Directory.FS, f.config.Directory.Join(keystoreDirectory), f.diskCommit, f.pending.records); err != nil {
			return err
		}
		f.pending.records = nil
		if f.store, err = f.openStore(); err != nil {
			return err
		}
		if f.diskCommit = f.store.GetLastCommit(); f.diskCommit != f.last.Commit {
			return fmt.Errorf("the keystore is at commit %d after replaying the log up to %d", f.diskCommit, f.last.Commit)
		}
	}
	if f.complete != f.applied {
		entries := encodePosition(f.complete)
		for name, value := range f.pending.ledger {
			entries[name] = value
		}
		if err := f.store.WriteState(entries); err != nil {
			return err
		}
	}
	f.applied, f.pending.ledger, f.pending.since = f.complete, nil, time.Time{}
	return ctx.Err()
}

func (f *follower) closeStore() {
	if f.store != nil {
		if err := f.store.Close(); err != nil {
			f.config.Logger.Warn("cannot close the standby's keystore", "error", err)
		}
		f.store = nil
	}
}
