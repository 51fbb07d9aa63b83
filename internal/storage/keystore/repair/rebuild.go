// Package repair decides what is left of a damaged store and what may be lost, and replaces the store by those rows.
package repair

import (
	"context"
	"math"
	"slices"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
	"github.com/keysweep/keysweep/internal/storage/keystore/tables"
)

// Source is a closed store that may be damaged.
type Source struct {
	Layout base.Layout
	Tables *tables.Store
	// ReplayLog returns for each partition its changes after getFlushedCommit, and the
	// last commit. With an error about the commits from logStart on, it returns the others.
	ReplayLog func(logStart base.Sequence, getFlushedCommit func(base.Partition) base.Sequence) (*[base.PartitionCount]memtable.CommitRun, base.Sequence, error)
	// Checkpoint is nil if it is unreadable.
	Checkpoint *Checkpoint
	// SyncedCommit is the last commit that is known to have been synced.
	SyncedCommit base.Sequence
	// Cause is the Damage.Cause of a loss that no table explains.
	Cause string
}

// Checkpoint is what a store has recorded about itself at Commit.
type Checkpoint struct {
	Commit    base.Sequence
	KeyCount  int64
	HasDamage bool
}

// Rebuild is the readable content of a Source.
type Rebuild struct {
	// Commit is at least 1, and at least every commit that the source has shown.
	Commit   base.Sequence
	KeyCount int64
	LastID   catalog.ID
	// Damage is what may be lost, besides the damage that the source had listed.
	Damage []base.Damage

	partitions [base.PartitionCount]*Partition
}

// planner holds the evidence of PlanRebuild.
type planner struct {
	Source
	Rebuild
	found          tables.FoundFiles
	flushedCommits base.PartitionCommits
	isLogIntact    bool
	ended          catalog.EndedDenials
}

// PlanRebuild reads all of source.
func PlanRebuild(ctx context.Context, source Source) (_ *Rebuild, err error) {
	p := &planner{Source: source, ended: catalog.EndedDenials{}}
	if p.found, err = source.Tables.FindFiles(); err != nil {
		return nil, err
	}
	lastLogged, err := p.openPartitions()
	if err != nil {
		return nil, err
	}
	// A missing file or commit can have held any key, and a lost checkpoint any earlier damage.
	if !p.found.IsComplete || source.Checkpoint == nil || !p.isLogIntact {
		p.addTotalDamage(source.Cause)
	}
	for _, name := range p.found.SkippedNames {
		p.addTotalDamage(base.TableDirectory + "/" + name)
	}
	p.Commit = max(1, lastLogged, source.SyncedCommit, slices.Max(p.flushedCommits[:]))
	for _, next := range p.partitions {
		if err := next.CountKeys(ctx); err != nil {
			return nil, err
		}
		p.KeyCount, p.Commit, p.LastID = p.KeyCount+next.Header.CountKeys(), max(p.Commit, next.lastSequence), max(p.LastID, next.lastID)
		p.Damage = append(p.Damage, next.ListDamage()...)
	}
	for copyIndex := range catalog.DenialRanges {
		if err := p.checkDenials(ctx, copyIndex); err != nil {
			return nil, err
		}
	}
	if len(p.Damage) == 0 && lastLogged == source.Checkpoint.Commit && p.KeyCount != source.Checkpoint.KeyCount {
		p.addTotalDamage(source.Cause)
	}
	return &p.Rebuild, nil
}

func (p *planner) addTotalDamage(cause string) {
	p.Damage = append(p.Damage, base.Damage{Last: math.MaxUint32, Cause: cause})
}

// openPartitions reads the headers and the log, and returns the last commit of that.
func (p *planner) openPartitions() (base.Sequence, error) {
	var salvages [base.PartitionCount]*tables.Salvage
	logStart := base.Sequence(1)
	for index := range base.Partition(base.PartitionCount) {
		salvages[index] = p.Tables.NewSalvage(index, p.found.Files, true)
		header, err := salvages[index].ReadHeader()
		if err != nil {
			return 0, err
		}
		p.flushedCommits[index], logStart = header.FlushedCommit, max(logStart, header.LogStart)
	}
	runs, last, err := p.ReplayLog(logStart, func(index base.Partition) base.Sequence { return p.flushedCommits[index] })
	if err != nil && !durable.IsDataLoss(err) {
		return 0, err
	}
	p.isLogIntact = err == nil && last >= slices.Max(p.flushedCommits[:])
	for index, rows := range salvages {
		p.partitions[index] = NewPartition(p.Layout, base.Partition(index), rows, runs[index].Changes)
		p.partitions[index].ended, rows.OnDeletion = p.ended, p.ended.AddDeletion
		p.ended.AddChanges(runs[index].Changes)
	}
	return last, nil
}

// checkDenials compares one copy of the denials with the other.
func (p *planner) checkDenials(ctx context.Context, copyIndex int) error {
	keyRange := catalog.DenialRanges[copyIndex]
	own, other := p.Layout.LocatePartition(keyRange.First), p.Layout.LocatePartition(catalog.DenialRanges[1-copyIndex].First)
	// Of the two copies, the one that was flushed first depends on more of the log.
	if !p.isLogIntact && p.partitions[own].hasDenials && p.flushedCommits[own] < p.flushedCommits[other] {
		p.Damage = append(p.Damage, base.Damage{First: keyRange.First, Last: keyRange.Last, Cause: base.LogDamageCause})
	}
	isIntact := func(index base.Partition) bool {
		return p.found.HasAllFilesOf(index) && len(p.partitions[index].rows.Gaps) == 0
	}
	// Earlier damage may have left either copy incomplete.
	if !p.isLogIntact || p.Checkpoint == nil || p.Checkpoint.HasDamage || !isIntact(other) || isIntact(own) {
		return nil
	}
	scanRows := func(index base.Partition) catalog.RowScanner {
		return func(visit func(base.Row) error) error { return p.partitions[index].scanKeys(ctx, visit) }
	}
	return p.ended.AddRevived(scanRows(own), scanRows(other))
}

// WriteTables reads the source again, and adds its rows to the empty target, whose log starts after Commit.
func (r *Rebuild) WriteTables(ctx context.Context, target *tables.Store) error {
	for _, next := range r.partitions {
		// Even a store without keys needs one header, which tells where its log starts.
		if next.lastSequence == 0 && next.index > 0 {
			continue
		}
		next.Header.FlushedCommit, next.Header.LogStart = r.Commit, r.Commit+1
		if err := target.Ingest(next.index, &next.Header, func(table *tables.Writer) error { return next.WriteTable(ctx, table) }); err != nil {
			return err
		}
	}
	return nil
}
