package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoredKeystoreIsStaleIfItLacksCommitsOfItsOwnWitness(t *testing.T) {
	for name, test := range map[string]struct {
		// The node publishes commit and term without the bucket, whose term 1 has written commit 5.
		commit, term, repairCommitCount uint64
		expected                        Cause
	}{
		"no commit during the outage":    {5, 1, 0, ""},
		"only commits of a repair":       {7, 1, 2, ""},
		"a repair after a call":          {7, 2, 1, CauseBehind},
		"commits during the outage":      {7, 2, 0, CauseBehind},
		"other commits in the bucket":    {5, 2, 0, CauseBehind},
		"a release that records no term": {7, 0, 0, CauseBehind},
	} {
		runWithOwner(t, name, func(t *testing.T, node *machine) {
			node.Close()
			lease := Lease{History: "first", SeedVersion: node.state.Version, FindTerm: func(uint64) uint64 { return 1 }}
			node.lease = Lease{FindTerm: func(uint64) uint64 { return test.term }}
			node.lease.CountRepairCommits = func(uint64) uint64 { return test.repairCommitCount }
			node.commit.Store(test.commit)
			node.start().Close()

			node.lease = lease
			node.commit.Store(5)
			for range 2 {
				node.start()
				time.Sleep(time.Minute)
				node.requireCause(test.expected)
				node.crash()
			}
			// The peers keep the earlier witness, because the new generation is not published.
			node.start().isOffline.Store(true)
			_, err := node.Resume(t.Context(), true)
			require.NoError(t, err)
			node.crash()
			node.isOffline.Store(false)
			node.start().requireCause("")
		})
	}
}
