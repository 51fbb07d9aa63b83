package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/replication/ownership"
)

func TestLeaseTellsTheClaimsOfItsBucketFromThoseOfACopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// runTerm returns the lease of a new process, which has written heartbeats for long enough to prune the log.
		runTerm := func(objects bucket.Bucket) (*testProcess, ownership.Lease) {
			process := startProcess(t, newConfig(objects, newDisk(t)))
			lease := process.waitUntilOwner(t).GetLease()
			time.Sleep(10 * time.Minute)
			return process, lease
		}
		original := &buckettest.Memory{}
		process, shared := runTerm(original)
		copied := original.Clone()
		time.Sleep(time.Minute)
		process.stop()
		_, foreign := runTerm(original)
		_, onCopy := runTerm(copied)

		require.Greater(t, onCopy.GetLastIndex(), foreign.ClaimIndex)
		require.True(t, onCopy.LacksEntry(t.Context(), foreign.ClaimIndex, foreign.ClaimNonce))
		require.True(t, onCopy.LacksEntry(t.Context(), onCopy.ClaimIndex, foreign.ClaimNonce))
		require.False(t, onCopy.LacksEntry(t.Context(), shared.ClaimIndex, shared.ClaimNonce))
		require.False(t, foreign.LacksEntry(t.Context(), shared.ClaimIndex, shared.ClaimNonce))
	})
}
