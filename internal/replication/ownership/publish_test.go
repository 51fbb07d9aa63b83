package ownership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestDrillHearsLiveOwner(t *testing.T) {
	for name, disturb := range map[string]func(*dhtMachine) *dhtMachine{
		"full disk": func(owner *dhtMachine) *dhtMachine {
			owner.isDiskFull.Store(true)
			return owner
		},
		"restart": func(owner *dhtMachine) *dhtMachine {
			time.Sleep(5 * time.Second)
			return owner.restartAfterCrash(reachAll)
		},
		"restart on a full disk": func(owner *dhtMachine) *dhtMachine {
			owner.Close()
			owner = owner.copyMachine(false)
			owner.isDiskFull.Store(true)
			return owner.startWithReach(reachAll)
		},
		"lookup that waits for connections": func(owner *dhtMachine) *dhtMachine {
			owner.network.update(func() {
				owner.getLatency = func(rank int) time.Duration { return time.Duration(min(rank/heartbeatPeerCount, 1)) * 5 * time.Minute }
			})
			owner.lookupRequested.notify()
			return owner
		},
		"closest peers without value stores": func(owner *dhtMachine) *dhtMachine {
			owner.network.update(func() {
				clear(owner.network.values)
				owner.network.refusingCount = heartbeatPeerCount
			})
			time.Sleep(30 * time.Second)
			return owner
		},
	} {
		runWithDHT(t, name, 30, func(t *testing.T, network *fakeDHT) {
			owner := network.startOwner(reachAll)
			drill := owner.copyMachine(true).startWithReach(reachAll)
			owner = disturb(owner)
			drill.RecordSync(t.Context())
			_, err := drill.Resume(t.Context(), false)
			require.ErrorIs(t, err, ErrOwnerActive)
			time.Sleep(time.Minute)
			require.NoError(t, owner.Check(ActionConfirm))
			owner.Close()
			drill.requireSilence(time.Minute)
		})
	}
}

func TestRenewalMakesCopyWithFewerCommitsStale(t *testing.T) {
	runWithDHT(t, "full disk", 30, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		old := owner.copyMachine(false)
		owner.isDiskFull.Store(true)
		owner.commit.Add(1)
		time.Sleep(15 * time.Second)
		owner = owner.restartAfterCrash(reachAll)
		require.NoError(t, owner.Check(ActionConfirm))
		owner.Close()
		old.startWithReach(reachAll).requireCause(CauseBehind)
	})
}

func TestUnsyncedLogDoesNotMakeNodeStale(t *testing.T) {
	runWithOwner(t, "after a crash", func(_ *testing.T, owner *machine) {
		owner.commit.Store(5)
		time.Sleep(15 * time.Second)
		owner.crash()
		owner.unsyncedCount = 5
		owner.start().requireCause("")
	})
}

func TestSyncBeforeFirstRead(t *testing.T) {
	runWithDHT(t, "ends the staleness that the read shows", 30, func(t *testing.T, network *fakeDHT) {
		network.startOwner(reachAll).crash()
		replacement := network.attachMachine(newMachine(t, nil)).startWithReach(reachNone)
		replacement.RecordSync(t.Context())
		replacement.setReach(reachAll)
		time.Sleep(70 * time.Second)
		require.NoError(t, replacement.Check(ActionConfirm))
	})
}

// syncBackupAfterDenial returns a synced backup that lacks the owner's first denial. afterCrash runs before it starts.
func syncBackupAfterDenial(network *fakeDHT, ownerReach func(int) bool, afterCrash func()) *dhtMachine {
	owner := network.startOwner(reachAll)
	backup := owner.copyMachine(true)
	owner.setReach(ownerReach)
	require.NoError(network.t, owner.runLocked(network.t.Context(), func() error { owner.hasCatalog = true; return nil }))
	owner.PublishCatalog(network.t.Context())
	owner.crash()
	afterCrash()
	backup.startWithReach(reachAll).RecordSync(network.t.Context())
	return backup
}

func TestSyncEndsNoStalenessIfDenialsMayBeMissing(t *testing.T) {
	runWithDHT(t, "crash right after the first denial", 30, func(t *testing.T, network *fakeDHT) {
		require.ErrorContains(t, syncBackupAfterDenial(network, reachAll, func() {}).Check(ActionConfirm), "may lack denials")
	})
	runWithDHT(t, "expired witness", 30, func(t *testing.T, network *fakeDHT) {
		require.ErrorContains(t, syncBackupAfterDenial(network, reachAll, func() { clear(network.values) }).Check(ActionConfirm), "may lack denials")
	})
}

func TestOldDisksWithoutEvidence(t *testing.T) {
	runCase := func(bugID, name string, startOldDisk func(*fakeDHT) *dhtMachine) {
		runWithDHT(t, name, 30, func(t *testing.T, network *fakeDHT) {
			var violation error
			if startOldDisk(network).Check(ActionConfirm) == nil {
				violation = errors.New("a disk that is not the current one confirms and announces keys")
			}
			expectfail.Check(t, bugID, violation)
		})
	}
	runCase("OWNER-8", "first denial while offline", func(network *fakeDHT) *dhtMachine {
		return syncBackupAfterDenial(network, reachNone, func() {})
	})
	runCase("KB1", "superseded while offline", func(network *fakeDHT) *dhtMachine {
		owner := network.startOwner(reachAll)
		owner.setReach(reachNone)
		owner.copyMachine(true).startWithReach(reachAll).takeOver()
		time.Sleep(time.Minute)
		return owner
	})
	runCase("KB9", "expired witness", func(network *fakeDHT) *dhtMachine {
		owner := network.startOwner(reachAll)
		old := owner.copyMachine(false)
		owner.commit.Add(1)
		owner.Close()
		clear(network.values)
		return old.startWithReach(reachAll)
	})
	runCase("KB9", "copy after the last publication", func(network *fakeDHT) *dhtMachine {
		owner := network.startOwner(reachAll)
		old := owner.copyMachine(false)
		owner.commit.Add(1)
		owner.crash()
		return old.startWithReach(reachAll)
	})
	runCase("KB9", "lasting partition of the holders", func(network *fakeDHT) *dhtMachine {
		owner := network.startOwner(reachAll)
		owner.Close()
		owner.copyMachine(true).startWithReach(func(rank int) bool { return rank > 0 }).takeOver()
		old := owner.restartAfterCrash(func(rank int) bool { return rank == 0 })
		time.Sleep(6 * time.Minute)
		return old
	})
}

func TestDrillHearsOfflineOwner(t *testing.T) {
	runWithDHT(t, "cut off", 5, func(t *testing.T, network *fakeDHT) {
		owner := network.startOwner(reachAll)
		owner.setReach(reachNone)
		drill := owner.copyMachine(true).startWithReach(reachAll)
		var violation error
		if drill.RecordSync(t.Context()); drill.Check(ActionConfirm) == nil {
			violation = errors.New("a drill took the identity from a running node without a take-over")
		}
		expectfail.Check(t, "OWNER-10", violation)
	})
}
