package keystore

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// slowReplicator takes latency for each commit, and records when the last one started.
type slowReplicator struct {
	recordingReplicator
	latency   time.Duration
	startedAt atomic.Pointer[time.Time]
}

func (r *slowReplicator) ReplicateCommit([]byte) error {
	r.startedAt.Store(new(time.Now()))
	time.Sleep(r.latency)
	return nil
}

func TestSlowCommitsOfManySmallCallsBackOff(t *testing.T) {
	const interval = 200 * time.Millisecond
	for _, test := range []struct {
		callCount, callKeys int
		latency, expected   time.Duration
	}{
		{10, 2, 50 * time.Millisecond, interval},
		{10, 2, 100 * time.Millisecond, 300 * time.Millisecond},
		{10, 2, 180 * time.Millisecond, 2 * interval},
		{1, 2, 180 * time.Millisecond, interval},
		{10, 50, 180 * time.Millisecond, interval},
	} {
		synctest.Test(t, func(t *testing.T) {
			replicator := &slowReplicator{latency: test.latency}
			store, err := Open(testPath, Options{FS: vfs.NewMem(), Replicator: replicator, MinCommitInterval: interval})
			require.NoError(t, err)
			defer func() { require.NoError(t, store.Close()) }()
			var starts []time.Time
			for round := range 3 {
				request := &catalog.Request{Operation: catalog.PutKeys}
				for call := range test.callCount {
					request.Shares = append(request.Shares, catalog.Share{Call: catalog.Call{ID: uint64(1 + call)}, KeyCount: test.callKeys})
				}
				_, err := store.Write(t.Context(), makeKeys(round*test.callCount*test.callKeys, test.callCount*test.callKeys), request)
				require.NoError(t, err)
				starts = append(starts, *replicator.startedAt.Load())
			}
			require.InDelta(t, test.expected, starts[2].Sub(starts[1]), float64(time.Millisecond), "%+v", test)
		})
	}
}
