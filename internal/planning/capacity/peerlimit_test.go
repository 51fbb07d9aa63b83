package capacity_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/capacity"
)

func TestPeerLimitNeedsAFasterStreamAtTheSameTime(t *testing.T) {
	for otherRecordCount, expectedRate := range map[int]capacity.PeerRate{50: 0, 5000: 10} {
		// The streams scaled while the link was fast, which says nothing of it later.
		e := newProcess(1)
		link{rate: 1e6, streamRate: 1000, maxStreams: 100}.run(e, time.Hour)
		var limit capacity.PeerLimit
		for range 2 {
			require.Zero(t, limit.GetRate(10, 0))
			slow := capacity.ChunkSample{Start: e.StartChunk(), RecordCount: 300, Elapsed: chunkTime, TimeLimit: chunkTime}
			e.Advance(capacity.Activity{Elapsed: chunkTime - 5*time.Second})
			other := capacity.ChunkSample{Start: e.StartChunk(), RecordCount: otherRecordCount, Elapsed: 5 * time.Second, TimeLimit: chunkTime}
			e.Advance(capacity.Activity{Elapsed: 5 * time.Second})
			e.UpdatePeerLimit(capacity.PeerLimit{}, 0, other, 1)
			limit = e.UpdatePeerLimit(limit, 10, slow, 1)
		}
		require.Equal(t, expectedRate, limit.GetRate(10, 0))
	}
}

func TestEvidenceOfOneLongChunkOutlastsARestart(t *testing.T) {
	e := newProcess(1)
	slow := capacity.ChunkSample{Start: e.StartChunk(), RecordCount: 300, Elapsed: chunkTime, TimeLimit: chunkTime}
	e.Advance(capacity.Activity{Elapsed: time.Second})
	e.UpdatePeerLimit(capacity.PeerLimit{}, 0, capacity.ChunkSample{Start: e.StartChunk(), RecordCount: 5000, Elapsed: time.Second, TimeLimit: chunkTime}, 1)
	limit := e.UpdatePeerLimit(capacity.PeerLimit{}, 10, slow, 1)
	require.Zero(t, limit.GetRate(10, 0), "one chunk confirms no rate")

	data, err := json.Marshal(limit)
	require.NoError(t, err)
	var restored capacity.PeerLimit
	require.NoError(t, json.Unmarshal(data, &restored))
	require.True(t, restored.HasEvidence())
}
