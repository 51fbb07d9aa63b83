package keystore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/commitlog"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// repairedSuffix names the sibling directory in which Repair builds the new store.
const repairedSuffix = ".repaired"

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
	if isRepairInterrupted(root) {
		if err := installRepaired(root); err != nil {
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
	if err := newStore(path, options).repairer.replaceByRebuild(ctx, newStore(root.Path+repairedSuffix, options), result.OriginalPath, err.Error()); err != nil {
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

// isRepairInterrupted reports whether Repair has moved the damaged store away, and not yet installed the new one.
func isRepairInterrupted(root durable.Directory) bool {
	_, rootErr := root.FS.Stat(root.Path)
	_, repairedErr := root.FS.Stat(root.FS.PathJoin(root.Join(".")+repairedSuffix, formatFile))
	return errors.Is(rootErr, os.ErrNotExist) && repairedErr == nil
}

func installRepaired(root durable.Directory) error {
	return durable.Rename(root.FS, root.Path+repairedSuffix, root.Path)
}

// replaceByRebuild fills target from s, moves s to originalPath, and target to the path of s. Neither is open.
func (p *repairer) replaceByRebuild(ctx context.Context, target *Store, originalPath, cause string) error {
	s := p.store
	if err := s.opener.lockDirectory(); err != nil {
		return err
	}
	defer s.lock.Close()
	root := s.root.Child(".")
	if err := root.FS.RemoveAll(target.root.Path); err != nil {
		return err
	}
	err := p.rebuildInto(ctx, target, cause)
	if target.closeFiles(); err != nil {
		return errors.Join(err, root.FS.RemoveAll(target.root.Path))
	}
	if err := durable.Rename(root.FS, root.Path, originalPath); err != nil {
		return err
	}
	return installRepaired(root)
}

// rebuildInto writes the readable keys of s as the complete store target. It does not trust the MANIFEST.
func (p *repairer) rebuildInto(ctx context.Context, target *Store, cause string) error {
	partitions, rebuilt, err := p.salvagePartitions(ctx, cause)
	if err != nil {
		return err
	}
	err = errors.Join(commitlog.Create(target.root.Child(logDirectory), rebuilt.Commit+1), target.tables.Create(nil), target.tables.Open())
	for _, salvaged := range partitions {
		// Even a store without keys needs one header, which tells where its log starts.
		if err == nil && (salvaged.lastSequence > 0 || salvaged.index == 0) {
			salvaged.header.FlushedCommit, salvaged.header.LogStart = rebuilt.Commit, rebuilt.Commit+1
			err = target.tables.Ingest(salvaged.index, &salvaged.header, func(table *tables.Writer) error { return salvaged.writeTable(ctx, table) })
		}
	}
	if err != nil {
		return err
	}
	return writeCheckpoint(target.root, rebuilt)
}

// salvagePartitions returns the counted partitions, and the checkpoint of a store that holds them.
func (p *repairer) salvagePartitions(ctx context.Context, cause string) (partitions []*salvagedPartition, rebuilt *checkpoint, err error) {
	s := p.store
	found, err := s.tables.FindFiles()
	if err != nil {
		return nil, nil, err
	}
	var flushedCommits [base.PartitionCount]Sequence
	logStart := Sequence(1)
	for index := range base.Partition(base.PartitionCount) {
		partitions = append(partitions, &salvagedPartition{layout: s.layout, index: index, rows: s.tables.NewSalvage(index, found.Files, true)})
		header, err := partitions[index].rows.ReadHeader()
		if err != nil {
			return nil, nil, err
		}
		flushedCommits[index], logStart = header.FlushedCommit, max(logStart, header.LogStart)
	}
	checkpointErr := s.checkpoint.read(formatVersion)
	runs, last, logErr := s.opener.replayLog(logStart, func(index base.Partition) Sequence { return flushedCommits[index] })
	if logErr != nil && !durable.IsDataLoss(logErr) {
		return nil, nil, logErr
	}
	expected := s.checkpoint.current.Load()
	rebuilt = new(*expected)
	rebuilt.Scope, rebuilt.Unreadable = s.scope, nil
	isLogIntact := logErr == nil && last >= slices.Max(flushedCommits[:])
	var damage []Damage
	// A missing file or commit can have held any key, and a lost checkpoint any earlier damage.
	if !found.IsComplete || checkpointErr != nil || !isLogIntact {
		damage = append(damage, Damage{Last: math.MaxUint32, Cause: cause})
	}
	for _, name := range found.SkippedNames {
		damage = append(damage, Damage{Last: math.MaxUint32, Cause: tableDirectory + "/" + name})
	}
	rebuilt.End, rebuilt.Keys = commitlog.End{Commit: max(1, last, s.opener.readLogEnd().Commit, slices.Max(flushedCommits[:]))}, 0
	ended := catalog.EndedDenials{}
	for index, salvaged := range partitions {
		salvaged.changes, salvaged.ended, salvaged.rows.OnDeletion = runs[index].Changes, ended, ended.AddDeletion
		ended.AddChanges(salvaged.changes)
		if err := salvaged.countKeys(ctx); err != nil {
			return nil, nil, err
		}
		rebuilt.Keys, rebuilt.Commit = rebuilt.Keys+salvaged.header.CountKeys(), max(rebuilt.Commit, salvaged.lastSequence)
		damage = append(damage, salvaged.listDamage()...)
		rebuilt.LastGeneration = s.catalog.SkipIDs(max(rebuilt.LastGeneration, salvaged.lastID))
	}
	for index, keyRange := range catalog.DenialRanges {
		// Of the two copies, the one that was flushed first depends on more of the log.
		own, other := s.layout.LocatePartition(keyRange.First), s.layout.LocatePartition(catalog.DenialRanges[1-index].First)
		if !isLogIntact && partitions[own].hasDenials && flushedCommits[own] < flushedCommits[other] {
			damage = append(damage, Damage{First: keyRange.First, Last: keyRange.Last, Cause: base.LogDamageCause})
		}
		// Earlier damage may have left either copy incomplete.
		isIntact := func(index base.Partition) bool {
			return found.HasAllFilesOf(index) && len(partitions[index].rows.Gaps) == 0
		}
		if isLogIntact && checkpointErr == nil && len(expected.Damage) == 0 && isIntact(other) && !isIntact(own) {
			scanRows := func(index base.Partition) catalog.RowScanner {
				return func(visit func(base.Row) error) error { return partitions[index].scanKeys(ctx, visit) }
			}
			if err := ended.AddRevived(scanRows(own), scanRows(other)); err != nil {
				return nil, nil, err
			}
		}
	}
	if len(damage) == 0 && last == expected.Commit && rebuilt.Keys != expected.Keys {
		damage = append(damage, Damage{Last: math.MaxUint32, Cause: cause})
	}
	if len(damage) > 0 {
		rebuilt.addDamage(damage, rebuilt.Commit)
	}
	if checkpointErr != nil {
		rebuilt.Replication = Replication{LostAt: rebuilt.Commit}
	}
	return partitions, rebuilt, nil
}
