package planner

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// TestBacklogNeitherLosesNorWithdrawsKeys checks the selections against the two indexes after random provides, releases and restarts.
func TestBacklogNeitherLosesNorWithdrawsKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	m := newModel(t)
	m.peers = append(m.peers, m.generatePeer())
	m.start()
	wasReleased := map[modelKey]bool{}
	checkKeys := func() {
		b := &m.planner.backlog
		selections := b.selectReleased(keyspace.FullRange().Set())
		for _, key := range m.keys {
			released := slices.ContainsFunc(selections, func(selection Selection) bool { return isSelected(key, selection) })
			bucket := key.position.Bucket()
			require.Equal(t, released, key.sequence <= b.released.getLatest(bucket))
			require.True(t, released || b.held.getCount(bucket) > 0 && !wasReleased[key])
			wasReleased[key] = released
		}
	}
	for range 300 {
		span := newBucketSpan(keyspace.NewPrefix(keyspace.Position(random.Uint32()), uint8(random.IntN(5))).Range())
		switch operation := random.IntN(20); {
		case operation == 0:
			m.saveCheckpoint()
			m.start()
			m.planner.Restore(m.header, nil)
		case operation < 8:
			m.provideKeys(1 + random.IntN(10))
		case m.planner.backlog.hasHeldKeys(span):
			m.planner.backlog.release(span, 1+random.Int64N(10), m.planner.now)
		}
		checkKeys()
	}
	for m.planner.backlog.hasHeldKeys(allBuckets) {
		m.planner.backlog.release(allBuckets, 10, m.planner.now)
	}
	checkKeys()
	require.False(t, slices.ContainsFunc(m.keys, func(key modelKey) bool { return !wasReleased[key] }))
	require.Len(t, m.planner.backlog.listWatermarks(), 1)
}

func TestCheckpointWithoutWatermarksReleasesAllKeys(t *testing.T) {
	m := startAnnouncedModel(t)
	m.saveCheckpoint()
	m.header.Watermarks, m.header.ReleasedKeys = nil, 0
	m.start()
	require.Zero(t, m.planner.backlog.held.getTotal())
	require.Equal(t, int64(len(m.keys)), m.planner.backlog.released.getTotal())
}
