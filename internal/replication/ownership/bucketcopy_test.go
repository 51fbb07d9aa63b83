package ownership

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// bucketNode is a machine with the lease of some copy of one bucket.
type bucketNode struct {
	*machine
	lastIndex atomic.Uint64
}

// startBucketNode starts an empty disk that has claimed the lease at claimIndex, and has restored commit.
func startBucketNode(seeder *machine, claimIndex, commit uint64) *bucketNode {
	node := &bucketNode{machine: newMachine(seeder.t, seeder.peers)}
	node.lease = Lease{History: "first", SeedVersion: seeder.state.Version, ClaimIndex: claimIndex, GetLastIndex: node.lastIndex.Load}
	node.lastIndex.Store(claimIndex)
	node.commit.Store(commit)
	node.start()
	return node
}

// runWithBucketOwner runs test with an owner that has published commit 5 and entry 10.
func runWithBucketOwner(t *testing.T, name string, test func(t *testing.T, seeder *machine, owner *bucketNode)) {
	runWithOwner(t, name, func(t *testing.T, seeder *machine) {
		seeder.Close()
		owner := startBucketNode(seeder, 1, 0)
		owner.commit.Store(5)
		owner.lastIndex.Store(10)
		time.Sleep(time.Minute)
		test(t, seeder, owner)
	})
}

func TestNodeOnCopyOfBucketDoesNotTakeTheIdentity(t *testing.T) {
	for name, claimIndex := range map[string]uint64{"copy before the last publication": 10, "copy after it": 11} {
		runWithBucketOwner(t, name, func(t *testing.T, seeder *machine, owner *bucketNode) {
			drill := startBucketNode(seeder, claimIndex, 5)
			owner.lastIndex.Store(15)
			time.Sleep(time.Minute)
			require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
			require.NoError(t, owner.Check(ActionConfirm))

			_, err := drill.Resume(t.Context(), true)
			require.NoError(t, err)
			time.Sleep(time.Minute)
			require.NoError(t, drill.Check(ActionConfirm))
			owner.requireCause(CauseSuperseded)
		})
	}
	runWithBucketOwner(t, "the bucket of the owner is down", func(t *testing.T, seeder *machine, owner *bucketNode) {
		owner.crash()
		drill := startBucketNode(seeder, 10, 5)
		time.Sleep(time.Minute)
		require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
		require.NoError(t, startBucketNode(seeder, 11, 5).Check(ActionConfirm))
	})
}

func TestCopyOfBucketTakesTheIdentityIfNoCallIsLost(t *testing.T) {
	runWithBucketOwner(t, "the owner has stopped", func(t *testing.T, seeder *machine, owner *bucketNode) {
		owner.Close()
		require.NoError(t, startBucketNode(seeder, 5, 5).Check(ActionConfirm))
	})
	runWithBucketOwner(t, "the copy has commits of its own", func(t *testing.T, seeder *machine, owner *bucketNode) {
		owner.isOffline.Store(true)
		successor := startBucketNode(seeder, 11, 5)
		successor.commit.Store(6)
		time.Sleep(time.Minute)
		owner.isOffline.Store(false)
		time.Sleep(time.Minute)
		owner.requireCause(CauseSuperseded)
		require.NoError(t, successor.Check(ActionConfirm))
	})
}

func TestRestartOfOwnerLeavesNodeOnCopyOfBucketStale(t *testing.T) {
	for name, isDrillEarlier := range map[string]bool{"the drill is stale before the stop": true, "the drill starts during the stop": false} {
		runWithBucketOwner(t, name, func(t *testing.T, seeder *machine, owner *bucketNode) {
			if !isDrillEarlier {
				owner.Close()
			}
			drill := startBucketNode(seeder, 5, 5)
			time.Sleep(time.Minute)
			if isDrillEarlier {
				owner.Close()
				time.Sleep(time.Minute)
				require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
			}
			owner.lease.ClaimIndex = 12
			owner.lastIndex.Store(12)
			owner.start()
			time.Sleep(time.Minute)
			require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
			require.NoError(t, owner.Check(ActionConfirm))
		})
	}
}

func TestDrillWithACommitLeavesTheIdentityToTheRunningOwner(t *testing.T) {
	runWithBucketOwner(t, "copy after the last publication", func(t *testing.T, seeder *machine, owner *bucketNode) {
		drill := startBucketNode(seeder, 11, 5)
		require.NoError(t, drill.Check(ActionConfirm))
		drill.commit.Store(6)
		owner.lastIndex.Store(15)
		time.Sleep(time.Minute)
		require.NoError(t, owner.Check(ActionConfirm))
		drill.requireCause(CauseSuperseded)
		require.Contains(t, drill.GetStaleness().Message, "may lack the calls that this node confirmed")
	})
}

func TestRestartOfStaleDrillLeavesTheIdentityToTheRunningOwner(t *testing.T) {
	runWithBucketOwner(t, "the log of the drill has overtaken that of the owner", func(t *testing.T, seeder *machine, owner *bucketNode) {
		drill := startBucketNode(seeder, 5, 5)
		time.Sleep(time.Minute)
		require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
		owner.crash()
		owner.lease.ClaimIndex, owner.lease.ClaimNonce = 12, 77
		owner.lastIndex.Store(12)
		owner.start()
		time.Sleep(time.Minute)
		require.NoError(t, owner.Check(ActionConfirm))

		drill.Close()
		drill.lease.ClaimIndex = 30
		// Entry 12 of the drill's copy was a heartbeat.
		drill.lease.LacksEntry = func(_ context.Context, index, nonce uint64) bool { return index == 12 && nonce == 77 }
		drill.lastIndex.Store(30)
		drill.start()
		time.Sleep(time.Minute)
		require.NoError(t, owner.Check(ActionConfirm))
		require.ErrorIs(t, drill.Check(ActionConfirm), ErrStale)
	})
}

func TestOwnerThatWasCutOffLeavesTheIdentityToACopyWithCommits(t *testing.T) {
	runWithBucketOwner(t, "the owner's own bucket stays available", func(t *testing.T, seeder *machine, owner *bucketNode) {
		owner.isOffline.Store(true)
		successor := startBucketNode(seeder, 11, 5)
		successor.commit.Store(6)
		owner.lastIndex.Store(15)
		time.Sleep(time.Minute)
		owner.isOffline.Store(false)
		time.Sleep(time.Minute)
		owner.requireCause(CauseSuperseded)
		require.NoError(t, successor.Check(ActionConfirm))
	})
}
