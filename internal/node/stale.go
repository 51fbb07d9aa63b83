package node

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

var (
	// ErrStale is returned by the calls that save or confirm keys while Stats.Stale is set.
	ErrStale = ownership.ErrStale
	// ErrUnverified is returned by the same calls of a daemon that has waited in vain to learn from the network whether it is stale.
	ErrUnverified = ownership.ErrUnverified
	// ErrOwnerActive is returned by Resume if another machine runs under the node's identity, or may do so.
	ErrOwnerActive = ownership.ErrOwnerActive
)

// LimitStale is Stats.BindingLimit while Stats.Stale is set.
const LimitStale Limit = "stale"

// LimitUnverified is Stats.BindingLimit of a daemon that does not know yet whether it is stale.
const LimitUnverified Limit = "unverified"

// Staleness describes a node whose disk may not be the current one of its identity. Such
// a node sends no record and confirms no key, until Resume or a complete sync. A sync does not suffice if the
// node is superseded, or if denials or datasets may be missing; Message says which applies.
type Staleness struct {
	// Cause is "backup", "behind" (the network has seen a newer disk) or "superseded" (another machine has the identity).
	Cause string `json:"cause"`
	// Message tells the operator what to do.
	Message string `json:"message"`
}

// ResumeOptions configures Resume.
type ResumeOptions struct {
	// TakeOver resumes even if another daemon runs under the identity, which then becomes stale. It also ends LimitUnverified.
	TakeOver bool
}

// ResumeResult is the result of Resume.
type ResumeResult struct {
	// Resumed is false if the node was not stale.
	Resumed bool `json:"resumed"`
}

// Resume makes a stale node announce its saved keys as they are, including any that were removed after its disk was
// copied.
func (n *Node) Resume(ctx context.Context, options ResumeOptions) (result ResumeResult, err error) {
	err = n.runCall(ctx, func(ctx context.Context) error {
		wasStale, err := n.guard.Resume(ctx, options.TakeOver)
		result.Resumed = wasStale && err == nil
		return err
	})
	return result, err
}

// startGuard decides whether the node is stale. values and listSeeds are nil for a node without a host.
func (s starter) startGuard(values ownership.ValueNetwork, listSeeds ownership.SeedFunc) (err error) {
	s.fs = cmp.Or(s.options.FS, vfs.Default)
	config := ownership.Config{
		Directory: durable.Directory{FS: s.fs, Path: s.config.DataDir}, PeerID: s.self.String(), Disk: s.store,
		IsNewIdentity: s.options.Witness.IsNewIdentity, Interval: s.config.Interval, Logger: s.config.Logger, MayAnnounce: s.options.FirstSync.MayAnnounce,
		DiscardLedger: func() error { return s.overlays.updateLedgers((*engine.Engine).DiscardLedger) },
		HasCatalog: func() bool {
			usage := s.store.Usage()
			return s.options.FirstSync.MayLackDenials || usage.DeniedKeys > 0 || usage.Datasets > 0
		},
	}
	if s.lease != nil {
		config.Lease = s.lease.GetLease()
		config.Lease.Check = s.lease.CheckLease
	} else {
		config.Lease = ownership.Lease{FindTerm: s.store.FindTerm, CountRepairCommits: s.store.CountRepairCommits}
	}
	if s.options.Witness.Identity != nil {
		if config.Registry, err = ownership.NewRegistry(values, s.options.Witness.Identity, s.scope, listSeeds, s.config.Interval); err != nil {
			return err
		}
	}
	if s.guard, err = ownership.Start(config); err == nil {
		s.gate = &s.guard.Gate
	}
	return err
}

// markFormatOneBackup precedes each opening of the keystore in dataDir. fs may be nil.
func markFormatOneBackup(fs vfs.FS, dataDir string) error {
	return ownership.MarkFormatOneBackup(durable.Directory{FS: cmp.Or(fs, vfs.Default), Path: dataDir}, keystoreDirectory)
}

// recordCompleteSync ends the staleness that a sync heals. The sync has succeeded even if it does not.
func (n *Node) recordCompleteSync(ctx context.Context) {
	_ = n.runCall(ctx, func(ctx context.Context) error {
		n.guard.RecordSync(ctx)
		return nil
	})
}

// addStaleness overrides the verdict of a node that is or may be stale, whose ledger says nothing about the current keys.
func addStaleness(stats *Stats, gate *ownership.Gate) {
	if gate.Check(ownership.ActionAcknowledge) == nil {
		return
	}
	stats.BindingLimit, stats.KeepingUp = LimitUnverified, false
	if staleness := gate.GetStaleness(); staleness != nil {
		stats.Stale = &Staleness{Cause: string(staleness.Cause), Message: staleness.Message}
		stats.BindingLimit, stats.Sustainable = LimitStale, false
		stats.EstimatedCoverage, stats.CatchUpSeconds = -1, -1
	}
}
