package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/repair"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// repairer does the steps of Repair on one store.
type repairer struct{ store *Store }

// RepairResult describes the store after Repair.
type RepairResult struct {
	Keys int64
	// Damage is what may be lost, including losses from before the repair.
	Damage []Damage
	// Cause is why the store was rebuilt, and OriginalPath where its unchanged files are now. Both are zero if it was not.
	Cause        error
	OriginalPath string
}

// Repair reads the whole store in path. If it does not open or cannot be read, Repair replaces it by a
// new store with all readable keys and no state entries. With acceptsLoss the store forgets its damage.
// It uses options.Scope only if the store's own record of its scope is unreadable.
func Repair(ctx context.Context, path string, options Options, acceptsLoss bool) (result RepairResult, err error) {
	root := newStore(path, options).root.Child(".")
	if repair.IsInterrupted(root, formatFile) {
		if err := repair.Install(root); err != nil {
			return result, err
		}
	}
	if _, err := root.FS.Stat(root.Path); err != nil {
		return result, err
	}
	if scope, err := ReadScope(root.FS, path); err == nil {
		options.Scope = scope
	}
	if err = result.verifyStore(ctx, path, options, acceptsLoss); !errors.Is(err, ErrCorrupt) {
		return result, err
	}
	result.Cause, result.OriginalPath = err, root.Path+".damaged-"+time.Now().UTC().Format("20060102T150405.000")
	if err := newStore(path, options).repairer.replaceByRebuild(ctx, newStore(repair.GetTargetPath(root), options), result.OriginalPath, err.Error()); err != nil {
		return result, fmt.Errorf("rebuild keystore %s: %w", path, err)
	}
	err = result.verifyStore(ctx, path, options, acceptsLoss)
	return result, err
}

// verifyStore opens the store, reads every table, which salvages damaged blocks, and tests that it can write.
func (r *RepairResult) verifyStore(ctx context.Context, path string, options Options, acceptsLoss bool) error {
	options.isRepair = true
	store, err := Open(path, options)
	if err != nil {
		return err
	}
	if err = store.VerifyTables(ctx); err != nil && durable.IsDataLoss(err) && !errors.Is(err, ErrDiskFull) {
		err = fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	r.Damage = store.ListDamage()
	if err = cmp.Or(ctx.Err(), err); err == nil {
		err = store.repairer.verifyWrites()
	}
	if err == nil && acceptsLoss {
		err = store.repairer.acceptLoss(ctx)
	}
	r.Keys = store.Usage().Keys
	return errors.Join(err, store.opener.markRepair(false), store.Close())
}

// VerifyTables reads every block. A scan alone would miss those without a saved key.
func (s *Store) VerifyTables(ctx context.Context) (err error) {
	release := s.files.retainFiles()
	files := s.tables.ListFiles()
	for index := 0; index < len(files) && err == nil; index++ {
		if err = cmp.Or(ctx.Err(), s.tables.VerifyFile(files[index], s.yieldBulk)); tables.IsLost(err) {
			err = s.salvager.salvageTables()
		}
	}
	if release(); err != nil {
		return err
	}
	return cmp.Or(s.catalog.LoadComplete(), s.Scan(keyspace.FullRange(), 0, func(Batch) bool { return ctx.Err() == nil }))
}

// verifyWrites starts a log segment and rewrites the checkpoint. It makes no commit, which a replicated store could not share.
func (p *repairer) verifyWrites() error {
	s := p.store
	s.commitLock.acquire()
	err := s.log.Prepare(s.GetLastCommit() + 1)
	s.commitLock.release()
	return cmp.Or(err, s.saveLogEnd(), s.checkpoint.update(func(*checkpoint) {}))
}

// replaceByRebuild fills target from s, moves s to originalPath, and target to the path of s. Neither is open.
func (p *repairer) replaceByRebuild(ctx context.Context, target *Store, originalPath, cause string) error {
	s := p.store
	if err := s.opener.lockDirectory(); err != nil {
		return err
	}
	defer s.lock.Close()
	return repair.Replace(s.root, originalPath, func() error {
		defer target.closeFiles()
		return p.rebuildInto(ctx, target, cause)
	})
}

// rebuildInto writes the readable keys of s as the complete store target.
func (p *repairer) rebuildInto(ctx context.Context, target *Store, cause string) error {
	s := p.store
	source := repair.Source{Layout: s.layout, Tables: s.tables, ReplayLog: s.opener.replayLog, Cause: cause}
	checkpointErr := s.checkpoint.read(formatVersion)
	next := new(*s.checkpoint.current.Load())
	if source.SyncedCommit = s.opener.readLogEnd().Commit; checkpointErr == nil {
		source.Checkpoint = &repair.Checkpoint{Commit: next.Commit, KeyCount: next.Keys, HasDamage: len(next.Damage) > 0}
	}
	rebuild, err := repair.PlanRebuild(ctx, source)
	if err != nil {
		return err
	}
	next.End, next.Keys, next.Scope, next.Unreadable = commitlog.End{Commit: rebuild.Commit}, rebuild.KeyCount, s.scope, nil
	next.LastGeneration = s.catalog.SkipIDs(max(next.LastGeneration, rebuild.LastID))
	if len(rebuild.Damage) > 0 {
		next.addDamage(rebuild.Damage, rebuild.Commit)
	}
	if checkpointErr != nil {
		next.Replication = Replication{LostAt: rebuild.Commit}
	}
	if err := errors.Join(commitlog.Create(target.root.Child(logDirectory), rebuild.Commit+1), target.tables.Create(nil), target.tables.Open()); err != nil {
		return err
	} else if err := rebuild.WriteTables(ctx, target.tables); err != nil {
		return err
	}
	return writeCheckpoint(target.root, next)
}
