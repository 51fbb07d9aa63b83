package keysweep

import (
	"cmp"
	"context"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/durable"
	"github.com/keysweep/keysweep/internal/engine"
	"github.com/keysweep/keysweep/internal/ownership"
)

var (
	// ErrStale is returned by the calls that save or confirm keys while Stats.Stale is set.
	ErrStale = ownership.ErrStale
	// ErrOwnerActive is returned by Resume if another machine runs under the node's identity, or may do so.
	ErrOwnerActive = ownership.ErrOwnerActive
)

// LimitStale is Stats.BindingLimit while Stats.Stale is set.
const LimitStale Limit = "stale"

// Staleness describes a node whose disk may not be the current one of its identity. Such
// a node sends no record and confirms no key, until a complete sync or Resume.
type Staleness struct {
	// Cause is "backup", "behind" (the network has seen a newer disk) or "superseded" (another machine has the identity).
	Cause string `json:"cause"`
	// Message tells the operator what to do.
	Message string `json:"message"`
}

// ResumeOptions configures Resume.
type ResumeOptions struct {
	// TakeOver resumes even if another daemon runs under the identity, which then becomes stale.
	TakeOver bool
}

// ResumeResult is the result of Resume.
type ResumeResult struct {
	// Resumed is false if the node was not stale.
	Resumed bool `json:"resumed"`
}

// Resume makes a stale node announce its saved keys as they are, including any that were removed
// after its disk was copied. Peers cannot withdraw those records, so prefer a complete sync.
func (a *Announcer) Resume(ctx context.Context, options ResumeOptions) (result ResumeResult, err error) {
	err = a.runCall(ctx, func(ctx context.Context) error {
		wasStale, err := a.guard.Resume(ctx, options.TakeOver)
		result.Resumed = wasStale && err == nil
		return err
	})
	return result, err
}

// startGuard decides whether the node is stale. values is nil for a node without a host.
func (a *Announcer) startGuard(parts engine.Parts, values ownership.ValueNetwork) (err error) {
	a.fs = cmp.Or(parts.FS, vfs.Default)
	config := ownership.Config{
		Directory: durable.Directory{FS: a.fs, Path: a.config.DataDir}, PeerID: a.self.String(), Disk: a.store,
		IsNewIdentity: parts.IsNewIdentity, Interval: a.config.Interval, Logger: a.config.Logger,
		HasCatalog: func() bool {
			usage := a.store.Usage()
			return usage.DeniedKeys > 0 || usage.Datasets > 0
		},
	}
	if a.owner != nil {
		config.Lease = a.owner.GetLease()
	}
	if parts.WitnessIdentity != nil {
		if config.Registry, err = ownership.NewRegistry(values, parts.WitnessIdentity, a.config.listBootstrapPeers); err != nil {
			return err
		}
	}
	a.guard, err = ownership.Start(config)
	return err
}

// checkOwnership returns an error unless the node may announce and confirm keys. It does not block.
func (a *Announcer) checkOwnership() error { return cmp.Or(a.checkLease(), a.guard.Check()) }

// runAsOwner is runCall for a call that saves or confirms keys.
func (a *Announcer) runAsOwner(ctx context.Context, call func(context.Context) error) error {
	return a.runCall(ctx, func(ctx context.Context) error {
		if err := a.checkOwnership(); err != nil {
			return err
		}
		return call(ctx)
	})
}

// recordCompleteSync ends the staleness that a sync heals. The sync has succeeded even if it does not.
func (a *Announcer) recordCompleteSync(ctx context.Context) {
	_ = a.runCall(ctx, func(ctx context.Context) error {
		a.guard.RecordSync(ctx)
		return nil
	})
}

// addStaleness overrides the verdict of a stale node, whose ledger says nothing about the current keys.
func (a *Announcer) addStaleness(stats *Stats) {
	if staleness := a.guard.GetStaleness(); staleness != nil {
		stats.Stale = &Staleness{Cause: string(staleness.Cause), Message: staleness.Message}
		stats.BindingLimit, stats.KeepingUp, stats.Sustainable = LimitStale, false, false
		stats.EstimatedCoverage, stats.CatchUpSeconds = -1, -1
	}
}
