package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// original is a keystore that a snapshot replaces.
type original struct {
	// isDisposable tells that it may be deleted once its replacement has reached lastCommit.
	isDisposable bool
	lastCommit   keystore.Sequence
	// path is set once it has been renamed.
	path string
}

// restoreSnapshot replaces the keystore by the latest intact snapshot above the index after.
func (f *follower) restoreSnapshot(ctx context.Context, replaced original, after uint64) error {
	f.closeStore()
	f.setRole(RoleRestoring, nil)
	directory := f.config.Directory
	downloaded := directory.Child(transferDirectory)
	restored, err := f.downloadIntactSnapshot(ctx, after, downloaded)
	if err != nil {
		return errors.Join(err, directory.FS.RemoveAll(downloaded.Path))
	}
	if err := f.installSnapshot(downloaded, replaced); err != nil {
		return fmt.Errorf("install snapshot %d: %w", restored.Position.Index, err)
	}
	f.hasReadError = false
	// The snapshot's own position is lost if its ledger is damaged.
	saved, err := readPosition(f.store.Store)
	if err == nil && saved.Index < restored.Position.Index {
		err = f.store.WriteState(encodePosition(f.history, restored.Position))
	}
	if err == nil {
		err = f.findDiskEntry(ctx)
	}
	if errors.Is(err, ErrRefused) {
		return fmt.Errorf("%w: its log does not continue snapshot %d; %s", ErrRefused, restored.Position.Index, reseedHint)
	} else if err != nil {
		return err
	}
	return f.deleteOriginal(f.diskCommit)
}

// downloadIntactSnapshot replaces target by the latest snapshot above the index after that opens as a keystore.
func (f *follower) downloadIntactSnapshot(ctx context.Context, after uint64, target durable.Directory) (snapshot, error) {
	var failures error
	for candidate, err := range f.readSnapshots(ctx, f.history, after) {
		if err == nil {
			err = f.corruptSnapshots[candidate.Position]
		}
		if err == nil {
			err = f.downloadSnapshot(ctx, candidate, target)
		}
		if err == nil {
			// The tables were verified before their upload.
			err = keystore.VerifyExport(ctx, target.FS, target.Path, func(string) bool { return true }, nil)
		}
		if errors.Is(err, keystore.ErrCorrupt) {
			f.corruptSnapshots[candidate.Position] = err
		} else if !errors.Is(err, errDamagedObject) && !errors.Is(err, bucket.ErrNotFound) {
			return candidate, err
		}
		f.needsFullSnapshot.Store(true)
		failures = errors.Join(failures, err)
	}
	return snapshot{}, fmt.Errorf("no snapshot is intact: %w", cmp.Or(failures, bucket.ErrNotFound))
}

// installSnapshot renames the keystore, and opens downloaded in its place.
func (f *follower) installSnapshot(downloaded durable.Directory, replaced original) (err error) {
	directory := f.config.Directory
	current := directory.Join(keystoreDirectory)
	replaced.path = current + ".replaced-" + time.Now().UTC().Format("20060102T150405.000")
	if err := ownership.MarkBehind(directory, f.config.PeerID); err != nil {
		return err
	}
	// A crash between the renames leaves an empty disk.
	if err := durable.Rename(directory.FS, current, replaced.path); err != nil {
		return err
	}
	if err := errors.Join(durable.Rename(directory.FS, downloaded.Path, current), f.retainOriginal(replaced)); err != nil {
		return err
	}
	if f.store, err = f.openStore(); err != nil {
		return err
	}
	return f.store.ClearBackupMark()
}

// retainOriginal keeps at most one disposable keystore, the one with the most commits.
func (r *Replica) retainOriginal(replaced original) error {
	if !replaced.isDisposable {
		r.config.Logger.Warn("the keystore is damaged or may have commits that the bucket lacks, and is kept under another name", "path", replaced.path)
		return nil
	} else if err := r.deleteOriginal(replaced.lastCommit); err != nil {
		return err
	} else if r.original.path != "" {
		return r.config.Directory.FS.RemoveAll(replaced.path)
	}
	r.original = replaced
	return nil
}

// deleteOriginal deletes the retained keystore if another one on the disk, which ends at commit, has all of its commits.
func (r *Replica) deleteOriginal(commit keystore.Sequence) error {
	if r.original.path == "" || commit < r.original.lastCommit {
		return nil
	}
	path := r.original.path
	r.original = original{}
	return r.config.Directory.FS.RemoveAll(path)
}
