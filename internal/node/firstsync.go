package node

import (
	"context"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// delayedNetwork is a network whose Open waits for FirstSyncOptions.MayAnnounce.
type delayedNetwork struct {
	transport.Network
	mayAnnounce <-chan struct{}
}

func (n delayedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	select {
	case <-n.mayAnnounce:
		return n.Network.Open(ctx, target, hooks)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (n *Node) isAnnouncingDelayed() bool {
	select {
	case <-n.firstSync.MayAnnounce:
		return false
	default:
		return n.firstSync.MayAnnounce != nil
	}
}

// applySync applies plan, in the order that FirstSyncOptions.AfterRemovals requires.
func (n *Node) applySync(ctx context.Context, plan *reconcile.Plan, options reconcile.ApplyOptions) (reconcile.Result, error) {
	if n.firstSync.AfterRemovals == nil {
		return plan.Apply(ctx, options)
	}
	admit := options.Admit
	options.RemoveFirst = true
	options.Admit = func(ctx context.Context, keyCount int, applied reconcile.Result) error {
		if !options.KeepUnlisted {
			n.firstSync.AfterRemovals()
		} else if n.isAnnouncingDelayed() {
			// A backlog does not drain before a complete sync, which waiting would prevent.
			if err := n.checkAdmission(ctx, keyCount); err != nil {
				return err
			}
		}
		return admit(ctx, keyCount, applied)
	}
	applied, err := plan.Apply(ctx, options)
	// A full disk refuses new keys before Admit is called.
	if hasRemoved := err == nil || applied.Removed >= plan.CountKeys().Removed; hasRemoved && !options.KeepUnlisted {
		n.firstSync.AfterRemovals()
	}
	return applied, err
}
