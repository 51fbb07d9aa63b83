package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOldMachineYieldsToSuccessorWithLowerVersion(t *testing.T) {
	for name, isRestarted := range map[string]bool{"after a downtime": true, "after an outage": false} {
		runWithDHT(t, name, 5, func(t *testing.T, network *fakeDHT) {
			old := network.startOwner(reachAll)
			time.Sleep(2 * time.Minute)
			old.setReach(reachNone)
			network.update(func() { clear(network.values) })
			successor := network.attachMachine(newMachine(t, nil)).startWithReach(reachAll)
			if isRestarted {
				old = old.restartAfterCrash(reachAll)
			} else {
				old.setReach(reachAll)
				time.Sleep(11 * time.Second)
			}
			old.requireSilence(30 * time.Second)
			old.requireCause(CauseSuperseded)
			require.NoError(t, successor.Check(ActionConfirm))

			old.takeOver()
			time.Sleep(11 * time.Second)
			successor.requireCause(CauseSuperseded)
			require.NoError(t, old.restartAfterCrash(reachAll).Check(ActionConfirm))
		})
	}
}

func TestBucketThatLacksCommitsStaysStale(t *testing.T) {
	runWithOwner(t, "until one of its nodes resumes", func(t *testing.T, seeder *machine) {
		seeder.Close()
		startWithLease := func(commit uint64) *machine {
			node := newMachine(t, seeder.peers)
			node.lease = Lease{History: "first", SeedVersion: seeder.state.Version}
			node.commit.Store(commit)
			return node.start()
		}
		startWithLease(5).Close()
		node := startWithLease(4)
		node.requireCause(CauseBehind)

		node.commit.Store(6)
		for _, isOffline := range []bool{true, false} {
			node.crash()
			node.isOffline.Store(isOffline)
			node.start().requireCause(CauseBehind)
		}
		node.crash()

		other := startWithLease(4)
		_, err := other.Resume(t.Context(), false)
		require.NoError(t, err)
		other.Close()
		require.NoError(t, node.start().Check(ActionConfirm))
	})
}

func TestBucketWithOtherCommitsOfTheSameNumberIsStale(t *testing.T) {
	for name, test := range map[string]struct {
		term    uint64
		isStale bool
	}{"same term": {1, false}, "unknown term": {0, false}, "other term": {2, true}} {
		runWithOwner(t, name, func(t *testing.T, seeder *machine) {
			seeder.Close()
			startWithTerm := func(term uint64) *machine {
				node := newMachine(t, seeder.peers)
				node.lease = Lease{History: "first", SeedVersion: seeder.state.Version, FindTerm: func(uint64) uint64 { return term }}
				node.commit.Store(5)
				return node.start()
			}
			startWithTerm(1).Close()
			require.Equal(t, test.isStale, startWithTerm(test.term).GetStaleness() != nil)
		})
	}
}
