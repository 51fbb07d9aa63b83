package ownership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// startDiskAfterMassJoin starts a backup or an empty disk beside a running owner, whose holders are 5 of the 20 closest peers.
// It returns before the owner's first heartbeat, so no newcomer has the witness.
func (n *fakeDHT) startDiskAfterMassJoin(isBackup bool, isReachable func(rank int) bool) *dhtMachine {
	owner := n.startOwnerOnFormerPeers()
	n.evictPeers(reachNone)
	node := n.attachMachine(newMachine(n.t, nil))
	node.isBackup.Store(isBackup)
	node.startWithReach(isReachable)
	time.Sleep(3 * time.Second)
	require.NoError(n.t, owner.Check(ActionConfirm))
	return node
}

func TestDiskWithoutSavedHoldersDetectsTheOwnerAfterAMassJoin(t *testing.T) {
	isNewcomer := func(rank int) bool { return !isFormerPeer(rank) }
	runWithDHT(t, "empty disk, reachable holders", 100, func(t *testing.T, network *fakeDHT) {
		require.ErrorIs(t, network.startDiskAfterMassJoin(false, reachAll).Check(ActionConfirm), ErrStale)
	})
	runWithDHT(t, "empty disk, unreachable holders", 100, func(t *testing.T, network *fakeDHT) {
		var violation error
		if network.startDiskAfterMassJoin(false, isNewcomer).Check(ActionConfirm) == nil {
			violation = errors.New("an empty disk confirms calls while the owner runs")
		}
		expectfail.Check(t, "OWNER-46", violation)
	})
	runWithDHT(t, "backup, reachable holders", 100, func(t *testing.T, network *fakeDHT) {
		_, err := network.startDiskAfterMassJoin(true, reachAll).Resume(t.Context(), false)
		require.ErrorIs(t, err, ErrOwnerActive)
	})
	runWithDHT(t, "backup, unreachable holders", 100, func(t *testing.T, network *fakeDHT) {
		backup := network.startDiskAfterMassJoin(true, isNewcomer)
		backup.requireCause(CauseBackup)
		var violation error
		if _, err := backup.Resume(t.Context(), false); err == nil && backup.Check(ActionConfirm) == nil {
			violation = errors.New("a backup took the identity from a running owner without a take-over")
		}
		expectfail.Check(t, "OWNER-46", violation)
	})
}
