package planner

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// removeKeys removes keyCount keys of the commit sequence, lets joinCount peers join, and runs the model for absence.
func removeKeys(m *model, sequence Sequence, keyCount, joinCount int, absence time.Duration) (restored []RestoredKey) {
	m.sequence++
	m.keys = slices.DeleteFunc(m.keys, func(key modelKey) bool {
		selected := key.sequence == sequence && len(restored) < keyCount
		if selected {
			restored = append(restored, RestoredKey{key.position, sequence, m.sequence})
		}
		return selected
	})
	for _, r := range restored {
		bucket, saved := r.Position.Bucket(), &m.planner.keys
		m.planner.UpdateKeys(m.sequence, []BucketUpdate{{bucket, saved.getCount(bucket) - 1, saved.getLatest(bucket)}}, true)
	}
	for range joinCount {
		m.peers = append(m.peers, m.generatePeer())
	}
	m.runFor(absence)
	return restored
}

// restoreKeys saves removed keys again, with a backlog that is not released.
func restoreKeys(m *model, restored []RestoredKey) (keys []modelKey) {
	for _, r := range restored {
		key := modelKey{r.Position, m.sequence + 1}
		for _, holder := range m.peers {
			holder.expiries[key] = holder.expiries[modelKey{r.Position, r.SavedBy}]
		}
		keys = append(keys, key)
	}
	m.keys = append(m.keys, keys...)
	m.planner.window = deliveryWindow{inFlight: 1e9}
	m.provideKeys(5000)
	m.planner.ReportRestoredKeys(restored)
	return keys
}

// startAbsence returns a model in which 1,000 announced keys have been removed for absence, and those keys.
func startAbsence(t *testing.T, joinCount int, absence time.Duration) (*model, []RestoredKey) {
	m := startAnnouncedModel(t)
	m.provideKeys(1000)
	m.runFor(time.Minute)
	return m, removeKeys(m, 2, 1000, joinCount, absence)
}

// startRestore returns a model that has just restored 1,000 announced keys, and those keys.
func startRestore(t *testing.T, joinCount int, absence time.Duration) (*model, []modelKey) {
	m, removed := startAbsence(t, joinCount, absence)
	return m, restoreKeys(m, removed)
}

func TestRestoredKeysAreRepairedWithoutWaitingForAProbe(t *testing.T) {
	m, keys := startRestore(t, 20, 2*time.Hour)
	require.Less(t, m.countMinHolders(keys), 18)
	m.runFor(time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys))
	require.Less(t, m.counts["express records"], len(keys)*HolderCount/8)
}

func TestRestoredKeysCountAsRiskOnlyAfterTheirDeadline(t *testing.T) {
	m, _ := startRestore(t, 60, 2*time.Hour)
	findHighestRisk := func() int {
		m.planner.Poll()
		risk, _ := m.planner.findHighestRisk(allPositions)
		return risk
	}
	m.planner.pausedUntil = never
	require.Zero(t, findHighestRisk())
	m.advanceTo(m.now.Add(time.Hour))
	require.Equal(t, maxRisk, findHighestRisk())
}

func TestClockStepDoesNotMakeRestoredKeysARisk(t *testing.T) {
	m, _ := startRestore(t, 0, 2*time.Hour)
	m.planner.pausedUntil, m.clockOffset = never, 50*time.Hour
	m.advanceTo(m.now)
	m.planner.ReportClockStep()
	m.planner.Poll()
	require.Greater(t, m.planner.ready[classRepair].Len(), 100)
	risk, _ := m.planner.findHighestRisk(allPositions)
	require.Zero(t, risk)
}

func TestPreemptedRepairOfRestoredKeysResumes(t *testing.T) {
	m, keys := startRestore(t, 20, 2*time.Hour)
	task := startNextTask(m, classRepair)
	require.NotEmpty(t, m.planner.Answer(task, Reply{}).Express)
	m.planner.preemptTask(task)
	m.planner.Finish(task, Outcome{Result: ResultPeerFailure})
	m.runFor(time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys))
}

func TestRestoredKeysWithFewHoldersWaitWithTheBacklog(t *testing.T) {
	m, keys := startRestore(t, 200, 3*time.Hour)
	var nearlyFindable []modelKey
	for _, key := range keys {
		if m.countMinHolders([]modelKey{key}) >= keyspace.ReplicaCount/2 {
			nearlyFindable = append(nearlyFindable, key)
		}
	}
	require.InDelta(t, 600, len(nearlyFindable), 200)
	require.Len(t, m.planner.express.restored, len(nearlyFindable))
	m.runFor(time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(nearlyFindable))
}

func TestRestoredKeysAreRenewedAsTheirRecordsExpire(t *testing.T) {
	m := startAnnouncedModel(t)
	m.runFor(23 * time.Hour)
	keys := restoreKeys(m, removeKeys(m, 1, 1000, 0, 30*time.Hour))
	findable := slices.DeleteFunc(keys, func(key modelKey) bool { return m.countMinHolders([]modelKey{key}) < keyspace.ReplicaCount })
	require.Greater(t, len(findable), 700)
	for range 4 {
		m.runFor(time.Hour)
		require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(findable))
	}
	require.Less(t, m.counts["express records"], 600*HolderCount)
}

func TestRestoredKeysAreRepairedAfterABackwardClockStep(t *testing.T) {
	m, removed := startAbsence(t, 20, 2*time.Hour)
	m.clockOffset = -9 * time.Hour
	m.runFor(time.Hour)
	keys := restoreKeys(m, removed)
	require.Less(t, m.countMinHolders(keys), 18)
	m.runFor(time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys))
}

func TestRestoredKeysThatNoSlotRenewedExpireByTheirRelease(t *testing.T) {
	m := startAnnouncedModel(t)
	m.runFor(23 * time.Hour)
	m.provideKeys(1000)
	m.runFor(time.Minute)
	keys := restoreKeys(m, removeKeys(m, 2, 1000, 0, 44*time.Hour))
	m.runFor(time.Hour)
	require.Zero(t, m.counts["express records"])
	m.runFor(4 * time.Hour)
	require.Equal(t, len(keys)*HolderCount, m.counts["express records"])
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys))
}

func TestKeyRemovedDuringItsSlotMayHaveUnacknowledgedRecords(t *testing.T) {
	m := startAnnouncedModel(t)
	m.runFor(23 * time.Hour)
	for _, state := range m.planner.table.sorted {
		state.ledger.markDue(allPositions, never)
	}
	keys := restoreKeys(m, removeKeys(m, 1, 1000, 0, 40*time.Hour))
	require.Len(t, m.planner.express.restored, len(keys))
}

func TestRestoredKeysThatWereNeverReleasedGoToEveryHolder(t *testing.T) {
	m := startHeldBacklog(t)
	restoreKeys(m, removeKeys(m, 2, 50, 20, 30*time.Minute))
	m.runFor(2 * time.Hour)
	require.Equal(t, 50*HolderCount, m.counts["express records"])
}

func TestFindableRestoredKeysAreRepairedBeyondTheBudget(t *testing.T) {
	m, removed := startAbsence(t, 10, 2*time.Hour)
	m.planner.express.restoredBudget = leakyBucket{1e12, m.planner.now}
	keys := restoreKeys(m, removed)
	require.InDelta(t, 17, m.countMinHolders(keys), 2)
	m.runFor(time.Minute)
	require.Equal(t, keyspace.ReplicaCount, m.countMinHolders(keys))
}

func TestMergeSortsEntriesAndDropsReleasedOnes(t *testing.T) {
	newList := func(upTo Sequence, positions ...keyspace.Position) (list restoredList) {
		for _, position := range positions {
			list = append(list, restoredEntry{position: position, upTo: upTo})
		}
		return list
	}
	original := slices.Concat(newList(1, 2), newList(2, 4, 6, 7))
	expectedOriginal := slices.Clone(original)
	require.Equal(t, newList(2, 1, 4, 5, 6, 6, 7, 9), original.merge(newList(2, 9, 1, 6, 5), 1))
	require.Equal(t, expectedOriginal, original)
}

func TestMergedOmissionsOverstateAndAreNotCertain(t *testing.T) {
	var omissions omissionList
	for index := range keyspace.Position(maxOmissions + 1) {
		at := instant(10 + index)
		omissions.add(omission{keyspace.Range{First: index, Last: index}.Set(), at, at})
	}
	require.Len(t, omissions, maxOmissions)
	for position, expected := range [][2]bool{{true, false}, {true, false}, {true, true}} {
		mayLack, lacks := omissions.checkKey(keyspace.Position(position), 11)
		require.Equal(t, expected, [2]bool{mayLack, lacks})
	}
}
