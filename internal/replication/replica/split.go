package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// splitWindow is how many entries a split reads at once, and writes at once to each child.
const splitWindow = 16

var (
	// errSplit ends the ownership, and each later Acquire, of a shard that has been split.
	errSplit     = errors.New("the shard has been split")
	errLateEntry = errors.New("the shard has a commit or a ledger checkpoint that its children lack")
)

// SplitHooks connects a shard to the shards that a split makes of it.
type SplitHooks struct {
	// OpenChild returns the bucket of the shard that has scope.
	OpenChild func(scope keyspace.Prefix) bucket.Bucket
	// OnSplit is called, by any process and possibly again, once the children can be claimed. No Replica of a child may start before that.
	OnSplit func(ctx context.Context, scopes []keyspace.Prefix) error
}

// childHistory names the complete history of a child, which may not be published yet.
type childHistory struct {
	Scope keyspace.Prefix `json:"scope"`
	ID    string          `json:"id"`
}

// describeChild returns the history object of a child of h.
func (h history) describeChild(child childHistory) history {
	return history{Format: shardFormatVersion, Number: 1, ID: child.ID, PeerID: h.PeerID, Cluster: h.Cluster, Scope: child.Scope.String()}
}

// Split builds the children of a shard while its Owner takes calls. It is for one goroutine.
//
// Each child gets a history that no other process knows: a snapshot, and an entry for each later one of the parent.
// One entry of the parent's log then names those histories, and ends that log. Until then a crash leaves only unused
// objects. From then on any process that reads the entry publishes the histories.
type Split struct {
	owner    *Owner
	commits  *keystore.Split
	children []*follower
	// copied is the last entry of the parent that the children have.
	copied position
	// mayBeCommitted is set once the parent's last entry has been sent, and isFinished once SplitHooks.OnSplit has succeeded.
	mayBeCommitted, isFinished bool
}

// StartSplit divides the keystore by bitCount bits, and uploads the children. The data directory of each is
// directory.Child(scope.String()). directory is on the shard's file system and is replaced; the caller deletes it after Close.
func (o *Owner) StartSplit(ctx context.Context, directory durable.Directory, bitCount uint8) (_ *Split, err error) {
	// The keystore has every entry up to this one.
	s := &Split{owner: o, copied: *o.tail.Load()}
	if !o.firstUncopiedIndex.CompareAndSwap(0, s.copied.Index) {
		return nil, errors.New("another split of the shard is in progress")
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, s.Close(ctx))
		}
	}()
	if err := cmp.Or(directory.FS.RemoveAll(directory.Path), directory.Create()); err != nil {
		return nil, err
	}
	var targets []keystore.SplitTarget
	for _, scope := range o.replica.config.Store.Scope.Divide(bitCount) {
		config := o.replica.config
		config.Bucket, config.Directory, config.OnRoleChange = config.Split.OpenChild(scope), directory.Child(scope.String()), nil
		config.Store.Scope, config.Store.FS, config.Store.Logger = scope, directory.FS, config.Logger
		s.children = append(s.children, &follower{Replica: New(config), history: o.history.describeChild(childHistory{scope, rand.Text()})})
		targets = append(targets, keystore.SplitTarget{Path: config.Directory.Join(keystoreDirectory), Options: config.Store})
	}
	scratchPath := directory.Join(transferDirectory)
	s.commits, err = o.store.Split(ctx, scratchPath, targets)
	if err = cmp.Or(err, directory.FS.RemoveAll(scratchPath)); err != nil {
		return nil, err
	}
	uploads, uploadCtx := errgroup.WithContext(ctx)
	for _, child := range s.children {
		child.uploadSlots = o.replica.uploadSlots
		uploads.Go(func() (err error) {
			if child.store, err = child.openStore(); err != nil {
				return err
			} else if err := child.uploadSeed(uploadCtx, child.history, child.store.Store); err != nil {
				return err
			}
			return child.findDiskEntry(uploadCtx)
		})
	}
	return s, uploads.Wait()
}

// CatchUp copies the entries that the parent has now to the children. After an error only Close may be called.
func (s *Split) CatchUp(ctx context.Context) error {
	for last := s.owner.tail.Load().Index; s.copied.Index < last; {
		entries := make([]entry, min(last-s.copied.Index, splitWindow))
		reads, readCtx := errgroup.WithContext(ctx)
		for offset := range entries {
			reads.Go(func() (err error) {
				entries[offset], err = s.owner.replica.readEntry(readCtx, s.owner.history, s.copied.Index+1+uint64(offset))
				return err
			})
		}
		if err := reads.Wait(); err != nil {
			return err
		} else if err := s.copyEntries(ctx, entries); err != nil {
			return err
		}
		s.copied = entries[len(entries)-1].position
		s.owner.firstUncopiedIndex.Store(s.copied.Index)
	}
	return nil
}

// copyEntries appends to each child's log and disk what entries mean for it. No other process reads those logs, so the writes need no order.
func (s *Split) copyEntries(ctx context.Context, entries []entry) error {
	converted := make([][]entry, len(s.children))
	for _, original := range entries {
		bodies := slices.Repeat([][]byte{original.body}, len(s.children))
		if original.Kind == kindHeartbeat || original.Kind == kindCommit && original.Commit <= s.commits.GetLastCommit() {
			continue
		} else if original.Kind == kindCommit {
			var err error
			if bodies, err = s.commits.ConvertCommit(original.body); err != nil {
				return err
			}
		}
		for index, child := range s.children {
			next := child.newEntry(child.last.position, original.Kind, bodies[index])
			converted[index] = append(converted[index], next)
			// The keystore writes to the record that it applies, during the upload.
			next.body = slices.Clone(next.body)
			if err := child.acceptEntry(next); err != nil {
				return fmt.Errorf("copy entry %d: %w", original.Index, err)
			}
		}
	}
	writes, ctx := errgroup.WithContext(ctx)
	for index, child := range s.children {
		for _, next := range converted[index] {
			writes.Go(func() error { return child.writeEntry(ctx, child.history, next) })
		}
		writes.Go(func() error {
			if err := child.applyChanges(ctx, false); err != nil {
				return err
			}
			return child.store.WaitForFlushes(ctx)
		})
	}
	return writes.Wait()
}

// Commit replaces the shard by its children, unless ctx ends before those are complete. The caller first stops the calls.
// With nil the ownership has ended, and the children's data directories are closed and ready for a Replica each.
// After an error the split may have taken effect only if the ownership has ended.
func (s *Split) Commit(ctx context.Context) error {
	o := s.owner
	var children []childHistory
	for _, child := range s.children {
		children = append(children, childHistory{child.config.Store.Scope, child.history.ID})
	}
	// A call that its caller has abandoned may still commit.
	for err := errLateEntry; err != nil; {
		if !errors.Is(err, errLateEntry) {
			return err
		} else if err := s.CatchUp(ctx); err != nil {
			return err
		} else if err := cmp.Or(s.copyEntries(ctx, []entry{{Kind: kindRelease}}), ctx.Err()); err != nil {
			return err
		}
		err = o.appendPreparedEntry(kindSplit, nil, func(next *entry) error {
			// Only commits and ledger checkpoints have a body.
			if next.LogBytes != s.copied.LogBytes {
				return errLateEntry
			}
			next.Children, s.mayBeCommitted = children, true
			return nil
		})
	}
	if err := s.closeStores(); err != nil {
		o.replica.config.Logger.Warn("cannot close a result of the split", "error", err)
	}
	// After a failure, the next Acquire of any process repeats this.
	s.isFinished = o.replica.finishSplit(ctx, o.history, children) == nil
	return nil
}

func (s *Split) closeStores() error {
	var closers errgroup.Group
	for _, child := range s.children {
		if store := child.store; store != nil {
			child.store = nil
			closers.Go(store.Close)
		}
	}
	return closers.Wait()
}

// Close deletes the objects that are known to be unused: the children's after a failure, and the parent's after a success.
func (s *Split) Close(ctx context.Context) error {
	o, err := s.owner, s.closeStores()
	o.firstUncopiedIndex.Store(0)
	for _, child := range s.children {
		if !s.mayBeCommitted {
			err = cmp.Or(err, child.pruneHistory(ctx, child.history, math.MaxUint64, math.MaxUint64-1))
		} else if s.isFinished {
			err = cmp.Or(err, child.deleteOtherHistories(ctx))
		}
	}
	if s.isFinished {
		// The claims and the last entry stay, so that a paused process can neither write nor claim.
		err = cmp.Or(err, o.replica.pruneHistory(ctx, o.history, o.tail.Load().Index, math.MaxUint64-1))
	}
	return err
}

// deleteOtherHistories deletes what interrupted splits have left in the bucket of a published child.
func (f *follower) deleteOtherHistories(ctx context.Context) error {
	names, err := f.client.listObjects(ctx, dataPrefix)
	if err != nil {
		return err
	}
	return f.client.deleteObjects(ctx, slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, f.history.getPrefix("")) }))
}

// finishSplit publishes the children that the last entry of h names. It can be repeated.
func (r *Replica) finishSplit(ctx context.Context, h history, children []childHistory) error {
	hooks := r.config.Split
	if hooks.OpenChild == nil {
		return fmt.Errorf("%w: %w", ErrRefused, errSplit)
	}
	var scopes []keyspace.Prefix
	writes, writeCtx := errgroup.WithContext(ctx)
	for _, child := range children {
		scopes = append(scopes, child.Scope)
		writes.Go(func() error {
			published := h.describeChild(child)
			return (&client{bucket: hooks.OpenChild(child.Scope)}).createJSON(writeCtx, published.getName(), published)
		})
	}
	if h.Children == nil {
		// This tells a new process of the split before it restores a snapshot, and after the log has been pruned.
		ended := h
		ended.Number, ended.Children = h.Number+1, children
		writes.Go(func() error { return r.client.createJSON(writeCtx, ended.getName(), ended) })
	}
	if err := writes.Wait(); err != nil {
		return fmt.Errorf("publish the results of the split: %w", err)
	}
	return hooks.OnSplit(ctx, scopes)
}

// hasBeenSplit reports whether the bucket shows a finished split that the Replica can follow.
func (r *Replica) hasBeenSplit(ctx context.Context) bool {
	if r.config.Split.OpenChild == nil {
		return false
	}
	current, err := r.readHistory(ctx)
	return err == nil && current.Children != nil
}
