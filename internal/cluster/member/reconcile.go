package member

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const (
	// A member starts a further follower only while its restores have fewer keys than maxRestoringKeys.
	maxRestoringKeys = 20_000_000
	// maxJoinDelay is for how long after a join a member waits for further ones, at the default lease.
	maxJoinDelay = 3 * time.Second
	// invitationTimeout bounds each of the two calls of a hand-over.
	invitationTimeout = 2 * time.Second
)

// errShardStopped ends the rounds. Closing the shard returns the cause.
var errShardStopped = errors.New("a shard needs an operator")

// joinWindow delays restores while members join, because each join changes the placement. Only the rounds use it.
type joinWindow struct{ start, end time.Time }

// recordJoin extends the window to at most a lease. The next one starts no earlier than a lease later, so a member that keeps restarting cannot prevent restores.
func (w *joinWindow) recordJoin(lease time.Duration) {
	now := time.Now()
	if now.Sub(w.start) > 2*lease {
		w.start = now
	}
	if end := now.Add(min(lease/5, maxJoinDelay)); end.Sub(w.start) <= lease {
		w.end = end
	}
}

func (w *joinWindow) isInProgress() bool { return time.Now().Before(w.end) }

// reconcile takes the member's next step toward the placement, for each shard.
func (m *Member) reconcile(ctx context.Context) error {
	view, current, copies := m.GetView(), m.layouts.get(), map[registry.ShardID]observedCopy{}
	for id, held := range m.shards.list() {
		err := held.getFailure()
		if errors.Is(err, replica.ErrRefused) {
			return errShardStopped
		} else if !current.contains(id) {
			m.shards.drop(id) // It has been split.
			continue
		}
		copies[id] = observedCopy{held.describe().State, held.GetStatus()}
		// The cause, such as a lack of descriptors or of space, may pass, and the other shards must go on.
		if err != nil && time.Since(held.startedAt) > m.config.Lease/3 {
			m.config.Logger.Error("shard has failed and is started again", "shard", id, "error", err)
			m.shards.start(id, node.ClaimNever)
			m.shards.find(id).neededAt = held.neededAt
		}
	}
	m.failures.observe(copies)
	plans, isIsolated := view.Place(current.ids), slices.Contains(view.ListIsolated(), m.config.Address)
	if !isIsolated {
		m.connectedAt = time.Now()
	}
	m.updateAdmission(plans)
	var restoringKeys int64
	for _, plan := range plans {
		if plan.Holders[m.config.Address] == placement.Restoring && !slices.Contains(plan.Failing, m.config.Address) {
			restoringKeys += plan.Keys
		}
	}
	for _, id := range current.ids {
		plan, held := plans[id], m.shards.find(id)
		action, policy := plan.Decide(plan.Shard, m.config.Address), node.ClaimOnExpiry
		if action == placement.Claim && !isOwnedByOther(view, id, m.config.Address) {
			policy = node.ClaimWhenFree
		} else if copies[id].state < placement.CaughtUp {
			policy = node.ClaimNever // It would otherwise compete to seed a new shard.
		}
		switch _, isBuilt := m.shards.built.Load(id); {
		case held == nil && isBuilt:
			// No other member has a copy of the result of a split.
			if m.shards.start(id, node.ClaimWhenFree); m.shards.find(id) != nil {
				m.shards.built.Delete(id)
				m.shards.find(id).pinPolicy(node.ClaimWhenFree, m.config.Lease/3)
			}
		case held == nil:
			if action != placement.Drop && !m.joins.isInProgress() && (policy == node.ClaimWhenFree || restoringKeys < maxRestoringKeys) {
				m.shards.start(id, policy)
				restoringKeys += plan.Keys
			}
		case isIsolated:
			// The member keeps its copies for the end of the partition. Its successor learns of the release from the bucket.
			held.neededAt = time.Now()
			hasSuccessor := plan.Holders[plan.FindClaimant(plan.Shard)] == placement.CaughtUp
			// The first member to report a partition appears isolated until the others have done so.
			if held.setPolicy(policy); copies[id].state == placement.Owning && hasSuccessor && time.Since(m.connectedAt) > m.config.Lease/5 {
				m.startRelease(ctx, id, held)
			}
		default:
			held.setPolicy(policy)
			m.reconcileCopy(ctx, id, held, plan, action)
		}
	}
	return nil
}

// reconcileCopy moves, splits or drops a shard of which the member has a copy.
func (m *Member) reconcileCopy(ctx context.Context, id registry.ShardID, held *heldShard, plan membership.Plan, action placement.Action) {
	isSettledOwner := plan.Owner == m.config.Address && plan.Holders[plan.Owner] == placement.Owning
	if missingBits := m.layouts.get().countMissingBits(id); missingBits > 0 && isSettledOwner && !held.isHandingOver.Load() {
		m.splitter.start(ctx, id, held, missingBits)
	} else if action == placement.HandOver && !held.isBusy() && !m.splitter.isSplitting(id) {
		target, _ := m.GetView().Find(plan.Owner)
		m.startHandOver(ctx, id, held, []membership.Heartbeat{target})
	}
	// The delay keeps a copy through the views that differ during a move.
	if action != placement.Drop {
		held.neededAt = time.Now()
	} else if time.Since(held.neededAt) > m.config.Lease/3 {
		m.shards.drop(id)
	}
}

// startRelease releases the shard in the background, to a successor that the member cannot call.
func (m *Member) startRelease(ctx context.Context, id registry.ShardID, held *heldShard) {
	if held.isHandingOver.CompareAndSwap(false, true) {
		m.config.Logger.Warn("releasing a shard, because the member is cut off from the others", "shard", id)
		m.handOvers.Go(func() {
			defer held.isHandingOver.Store(false)
			_ = held.Release(ctx) // It fails only when the member stops.
		})
	}
}

// isOwnedByOther reports whether a member other than the one at address owns the shard. That member chooses its successor.
func isOwnedByOther(view membership.View, id registry.ShardID, address string) bool {
	return slices.ContainsFunc(view, func(other membership.Heartbeat) bool {
		return other.Address != address && other.Shards[id].State == placement.Owning
	})
}

// leave hands each owned shard to a caught-up follower, if it has one.
func (m *Member) leave(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, leaveTimeout)
	defer cancel()
	view := m.GetView()
	for id, held := range m.shards.list() {
		held.pinPolicy(node.ClaimNever, leaveTimeout)
		if _, err := held.GetNode(); err == nil {
			m.startHandOver(ctx, id, held, slices.DeleteFunc(view.ListHolders(id), func(holder membership.Heartbeat) bool {
				return holder.Address == m.config.Address || holder.Phase == membership.Leaving
			}))
		}
	}
	m.handOvers.Wait()
}

// startHandOver releases the shard, in the background, to the first of targets that is ready to claim it.
func (m *Member) startHandOver(ctx context.Context, id registry.ShardID, held *heldShard, targets []membership.Heartbeat) {
	if !held.isHandingOver.CompareAndSwap(false, true) {
		return
	}
	m.handOvers.Go(func() {
		defer held.isHandingOver.Store(false)
		for _, target := range targets {
			err := m.handOver(ctx, id, held, m.peers.GetPeer(target.Address, target.PublicKey))
			if err == nil {
				m.config.Logger.Info("shard handed over", "shard", id, "member", target.Address)
				return
			}
			m.config.Logger.Debug("hand-over failed", "shard", id, "member", target.Address, "error", err)
		}
	})
}

func (m *Member) handOver(ctx context.Context, id registry.ShardID, held *heldShard, target *rpc.Peer) error {
	invite := func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), invitationTimeout)
		defer cancel()
		_, err := inviteMethod.Call(ctx, target, id)
		return err
	}
	if err := invite(); err != nil {
		return err
	}
	if m.phase.Load() != membership.Leaving {
		held.pinPolicy(node.ClaimOnExpiry, m.config.Lease/3)
	}
	if err := held.Release(ctx); err != nil {
		return err
	}
	_ = invite() // Otherwise the target sees the release at its next poll.
	return nil
}

// inviteMethod makes a follower claim a shard as soon as it is released.
var inviteMethod = rpc.Method[registry.ShardID, bool]{Name: "invite"}

func (m *Member) acceptInvitation(ctx context.Context, id registry.ShardID) (bool, error) {
	held := m.shards.find(id)
	if held == nil || m.phase.Load() == membership.Leaving {
		return false, fmt.Errorf("it does not follow shard %s", id)
	}
	held.pinPolicy(node.ClaimWhenFree, m.config.Lease/3)
	for held.Wake(); !held.GetStatus().IsCaughtUp; {
		select {
		case <-ctx.Done():
			return false, fmt.Errorf("it has not caught up with shard %s: %w", id, ctx.Err())
		case <-time.After(minRoundInterval):
		}
	}
	return true, nil
}
