package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/bucket"
	"github.com/keysweep/keysweep/internal/keystore"
	"github.com/keysweep/keysweep/internal/ownership"
)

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
	store, err := r.openStore()
	if errors.Is(err, keystore.ErrCorrupt) {
		return next, fmt.Errorf("%w: %w", ErrRefused, err)
	} else if err != nil {
		return next, err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	version, cause, err := ownership.ReadVersion(r.config.Directory, r.config.PeerID)
	if err != nil {
		return next, err
	} else if cause != "" || store.IsBackup() || len(store.ListDamage()) > 0 {
		return next, fmt.Errorf(`%w: a stale or damaged disk cannot seed it; start the node without the bucket, and run "keysweep sync" first`, ErrRefused)
	}
	next = history{Format: formatVersion, Number: previous.Number + 1, ID: rand.Text(), PeerID: r.config.PeerID, SeedVersion: version}
	if previous.Number > 0 {
		if store.GetLastCommit() == 0 {
			return next, fmt.Errorf("%w: the disk is empty, and would replace the bucket's keys by none", ErrRefused)
		}
		next.Replaced = append(slices.Clone(previous.Replaced), previous.ID)
		if err := r.sealHistory(ctx, previous); err != nil {
			return next, err
		}
	} else if err := r.reserveSeeding(ctx, store); err != nil {
		return next, err
	}
	r.setRole(RoleSeeding, nil)
	r.updateStatus(func(status *Status) { status.Keys = store.Usage().Keys })
	if err = r.uploadSeed(ctx, next, store); err == nil {
		if err = r.client.createJSON(ctx, next.getName(), next); !errors.Is(err, bucket.ErrExists) {
			// After any other error the history may exist, so its objects stay.
			return next, err
		}
		err = errors.New("another node has seeded the bucket first")
	}
	return next, errors.Join(err, r.pruneHistory(ctx, next, math.MaxUint64, math.MaxUint64-1))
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

// sealHistory waits for the lease of h, and ends its log.
func (r *Replica) sealHistory(ctx context.Context, h history) error {
	indexes, err := r.listIndexes(ctx, h, logObjects, 0)
	if err != nil {
		return err
	}
	// A damaged log is a reason to reseed, and must not prevent it.
	last := entry{Lease: r.config.Lease}
	if len(indexes) > 0 {
		last.Index = indexes[len(indexes)-1]
		if found, err := r.readEntry(ctx, h, last.Index); err == nil {
			last = found
		} else if !errors.Is(err, errGap) {
			return err
		}
	}
	if last.Kind == kindSeal {
		return nil
	}
	if last.Kind != kindRelease && !sleep(ctx, last.Lease) {
		return ctx.Err()
	}
	if err = r.writeClaim(ctx, h, r.newEntry(last.position, kindSeal, nil)); errors.Is(err, errClaimLost) {
		return fmt.Errorf("%w: a node holds its lease; stop all of its nodes first", ErrRefused)
	}
	return err
}
