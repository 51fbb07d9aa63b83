package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// content identifies the commits of a bucket's history.
type content struct {
	lineage    keystore.Lineage
	lastCommit keystore.Sequence
}

// readContent continues the lineage of the latest snapshot with the claims after it.
func (r *Replica) readContent(ctx context.Context, h history) (content, error) {
	latest, err := r.readSnapshot(ctx, h)
	if err != nil {
		return content{}, err
	}
	found := content{latest.Lineage, latest.Position.Commit}
	entries, err := r.listIndexes(ctx, h, logObjects, latest.Position.Index)
	if err != nil || len(entries) == 0 {
		return found, err
	}
	last, err := r.readEntry(ctx, h, entries[len(entries)-1])
	if err != nil {
		return found, err
	}
	found.lastCommit = last.Commit
	fences, err := r.listIndexes(ctx, h, fenceObjects, latest.Position.Index)
	if err != nil {
		return found, err
	}
	for _, index := range fences {
		// The fence of a lost claim has an entry of another kind, or none.
		if claim, err := r.readEntry(ctx, h, index); err == nil && claim.startsTerm() {
			found.lineage = found.lineage.AppendTerms(claim.getTerm())
		} else if errors.Is(err, errGap) {
			// The end of the previous term is unknown.
			found.lineage = nil
		} else if err != nil && !errors.Is(err, bucket.ErrNotFound) {
			return found, err
		}
	}
	// A claim at a pruned index may be void.
	current, err := r.readSnapshot(ctx, h)
	if err == nil && current.LogStart > latest.Position.Index {
		err = fmt.Errorf("the log after snapshot %d was pruned while it was read", latest.Position.Index)
	}
	return found, err
}

// compareDisk returns ErrRefused if the bucket must not continue or replace a disk whose last commit is commit.
// isInBucket tells that the bucket is known to have all of the disk's commits.
func (f *follower) compareDisk(ctx context.Context, disk keystore.Replication, commit keystore.Sequence) (isInBucket bool, err error) {
	isReplaced := slices.Contains(f.history.Replaced, disk.History)
	if commit = disk.SkipRepairCommits(commit); commit == 0 {
		return true, nil
	}
	stored, err := f.readContent(ctx, f.history)
	if err != nil {
		return false, err
	}
	diskWriter, storedWriter := disk.Lineage.FindWriter(commit), stored.lineage.FindWriter(commit)
	areWritersKnown := diskWriter != 0 && storedWriter != 0
	switch {
	case commit <= stored.lastCommit && areWritersKnown && diskWriter == storedWriter:
		return true, nil
	case disk.History != f.history.ID && !isReplaced:
		return false, fmt.Errorf("%w: the disk has %d commits, which are not from this bucket; %s", ErrRefused, commit, reseedHint)
	case disk.IsDetached && commit > disk.DetachedAt:
		return false, fmt.Errorf("%w: it lacks commits %d to %d, which the disk made without it; %s", ErrRefused, disk.DetachedAt+1, commit, reseedHint)
	case isReplaced:
		// The reseed was the operator's choice against the commits of that history.
		return false, nil
	case commit > stored.lastCommit:
		return false, fmt.Errorf("%w: it lacks commits %d to %d, which the disk has; %s", ErrRefused, stored.lastCommit+1, commit, reseedHint)
	case areWritersKnown:
		return false, fmt.Errorf("%w: its commit %d differs from the disk's, so each has commits that the other lacks; %s", ErrRefused, commit, reseedHint)
	}
	return false, nil
}
