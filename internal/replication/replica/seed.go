package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

var errLeaseHeld = fmt.Errorf("%w: a node holds its lease; stop all of its nodes first", ErrRefused)

var errSeedLost = errors.New("another node has seeded the bucket first")

// seedObjectPattern matches the objects that a seeding writes, and captures the ID of their history. The prefix may hold foreign objects too.
var seedObjectPattern = regexp.MustCompile("^" + dataPrefix + "([A-Z2-7]{26,})/(?:" + logObjects + "|" + snapshotObjects + "|" + chunkObjects + ")0{15}1(?:-|$)")

// Reseed replaces the bucket's content by the closed keystore, and returns its key count. It fails with ErrRefused while a node holds the lease.
func (r *Replica) Reseed(ctx context.Context) (keyCount int64, err error) {
	previous, err := r.connect(ctx)
	if err != nil {
		return 0, err
	}
	current, err := r.seed(ctx, previous)
	if err != nil {
		return 0, err
	}
	// The history before this one stays, because it may have commits that the disk lacked.
	for _, id := range current.Replaced[:max(len(current.Replaced)-1, 0)] {
		if err := r.pruneHistory(ctx, history{ID: id}, math.MaxUint64, math.MaxUint64-1); err != nil {
			r.config.Logger.Warn("cannot delete an earlier history", "history", id, "error", err)
		}
	}
	return r.GetStatus().Keys, nil
}

// seed starts the history that follows previous from the keystore. Other nodes see it only once it is complete.
func (r *Replica) seed(ctx context.Context, previous history) (next history, err error) {
	opened, err := r.openStore()
	if errors.Is(err, keystore.ErrCorrupt) {
		return next, fmt.Errorf("%w: %w", ErrRefused, err)
	} else if err != nil {
		return next, err
	}
	store := opened.Store
	defer func() { err = errors.Join(err, store.Close()) }()
	version, _, versionErr := ownership.ReadVersion(r.config.Directory, r.config.PeerID)
	isStale, err := ownership.IsStale(r.config.Directory, r.config.PeerID, uint64(store.GetLastCommit()))
	if err := cmp.Or(versionErr, err); err != nil {
		return next, err
	} else if isStale || store.IsBackup() || len(store.ListDamage()) > 0 {
		return next, fmt.Errorf(`%w: a stale or damaged disk cannot seed it; start the node without the bucket, and run "keysweep sync" first`, ErrRefused)
	}
	next = history{Format: formatVersion, Number: previous.Number + 1, ID: rand.Text(), PeerID: r.config.PeerID, SeedVersion: version}
	if next.Cluster, next.Scope = r.config.Cluster, r.config.Store.Scope.String(); next.Cluster != "" {
		next.Format = shardFormatVersion
	}
	var last entry
	var abandoned []string
	if previous.Number == 0 {
		err = r.reserveSeeding(ctx, store)
	} else if last, err = r.prepareReseed(ctx, previous, store); err == nil {
		next.Replaced = append(slices.Clone(previous.Replaced), previous.ID)
		// Once next is published, no seeding that has started by now can succeed.
		abandoned, err = r.listAbandonedObjects(ctx, next.Replaced)
	}
	if err != nil {
		return next, err
	}
	r.setRole(RoleSeeding, nil)
	r.updateStatus(func(status *Status) { status.Keys = store.Usage().Keys })
	// The previous history stays usable until the upload has succeeded.
	if err = r.uploadSeed(ctx, next, store); err == nil && previous.Number > 0 {
		err = r.sealHistory(ctx, previous, last)
	}
	if err == nil {
		if err = r.client.createJSON(ctx, next.getName(), next); err == nil {
			_ = r.client.deleteObjects(ctx, abandoned) // The next reseed deletes what remains.
		}
		if !errors.Is(err, bucket.ErrExists) {
			// After any other error the history may exist, so its objects stay.
			return next, err
		}
		err = errSeedLost
	}
	return next, errors.Join(err, r.pruneHistory(ctx, next, math.MaxUint64, math.MaxUint64-1))
}

// listAbandonedObjects returns the objects of the histories other than knownIDs.
func (r *Replica) listAbandonedObjects(ctx context.Context, knownIDs []string) ([]string, error) {
	names, err := r.client.listObjects(ctx, dataPrefix)
	return slices.DeleteFunc(names, func(name string) bool {
		match := seedObjectPattern.FindStringSubmatch(name)
		return match == nil || slices.Contains(knownIDs, match[1])
	}), err
}

// prepareReseed returns the last entry of h once its lease is free. It refuses a store that is an earlier state of h.
func (r *Replica) prepareReseed(ctx context.Context, h history, store *keystore.Store) (last entry, err error) {
	disk, commit := store.GetReplication(), store.GetLastCommit()
	if commit == 0 {
		return last, fmt.Errorf("%w: the disk is empty, and would replace the bucket's keys by none", ErrRefused)
	}
	if last, err = r.waitForFreeLease(ctx, h); err != nil {
		return last, err
	}
	stored, err := r.readContent(ctx, h)
	if errors.Is(err, errGap) || errors.Is(err, errDamagedObject) || errors.Is(err, bucket.ErrNotFound) {
		// A damaged bucket is a reason to reseed.
		return last, nil
	} else if err != nil {
		return last, err
	}
	diskWriter, storedWriter := disk.Lineage.FindWriter(commit), stored.lineage.FindWriter(commit)
	isPrefix := diskWriter == storedWriter
	if diskWriter == 0 || storedWriter == 0 {
		isPrefix = disk.History == h.ID && (!disk.IsDetached || commit == disk.DetachedAt)
	}
	if isPrefix && stored.lastCommit > commit {
		return last, fmt.Errorf("%w: it has the disk's commits and also commits %d to %d; start the node with the bucket to catch up, or with an empty prefix to drop those", ErrRefused, commit+1, stored.lastCommit)
	}
	return last, nil
}

// reserveSeeding keeps an empty disk from seeding a bucket that a disk with commits has started to seed, which takes longer.
func (r *Replica) reserveSeeding(ctx context.Context, store *keystore.Store) error {
	if store.GetLastCommit() > 0 {
		return r.client.createObject(ctx, seedingName, nil)
	}
	_, err := r.client.getObject(ctx, seedingName)
	if errors.Is(err, bucket.ErrNotFound) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("a node with keys has started to seed the bucket; if it will not finish, delete the object %q to start without keys", seedingName))
}

func (r *Replica) uploadSeed(ctx context.Context, h history, store *keystore.Store) error {
	first := r.newEntry(position{Commit: store.GetLastCommit()}, kindRelease, nil)
	if err := r.writeEntry(ctx, h, first); err != nil {
		return err
	}
	if err := store.SetHistory(h.ID); err != nil {
		return err
	}
	if err := store.WriteState(encodePosition(h, first.position)); err != nil {
		return err
	}
	_, err := (&uploader{Replica: r, history: h, store: store}).uploadSnapshot(ctx, first.position)
	return err
}

// waitForFreeLease waits for the lease of the last entry of h, and returns that entry.
func (r *Replica) waitForFreeLease(ctx context.Context, h history) (entry, error) {
	// A damaged log is a reason to reseed, and must not prevent it.
	last := entry{Lease: r.config.Lease}
	indexes, err := r.listIndexes(ctx, h, logObjects, 0)
	if err != nil {
		return last, err
	}
	if len(indexes) > 0 {
		last.Index = indexes[len(indexes)-1]
		if found, err := r.readEntry(ctx, h, last.Index); err == nil {
			last = found
		} else if !errors.Is(err, errGap) {
			return last, err
		}
	}
	if last.Kind != kindSeal && last.Kind != kindRelease && !sleep(ctx, last.Lease) {
		return last, ctx.Err()
	}
	if isHeld, err := r.hasEntryAfter(ctx, h, last.Index); err != nil || !isHeld {
		return last, err
	}
	return last, errLeaseHeld
}

// sealHistory ends the log of h after last, unless a node has continued it.
func (r *Replica) sealHistory(ctx context.Context, h history, last entry) error {
	if last.Kind == kindSeal {
		return nil
	}
	err := r.writeClaim(ctx, h, r.newEntry(last.position, kindSeal, nil))
	if errors.Is(err, errClaimLost) {
		return errLeaseHeld
	}
	return err
}
