package member_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func TestNewShardsTakeWritesSoonAfterALongDenialLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startCluster(t, 2), newKeys(0, 800)
		log, allowed, denied := denials.NewLog(&c.objects), keys[:300], keys[300:]
		for index, key := range append(keys, allowed...) {
			_, err := log.Append(t.Context(), catalog.Call{ID: uint64(1 + index)}, index >= len(keys), []multihash.Multihash{key})
			require.NoError(t, err)
		}
		startedAt := time.Now()

		m := c.start("a", vfs.NewMem())
		m.provide(t, allowed)

		t.Log("the first write was confirmed after", time.Since(startedAt))
		require.Less(t, time.Since(startedAt), maxFailoverTime)
		var listed []multihash.Multihash
		for _, denial := range collect(t, m.Denials(t.Context())) {
			listed = append(listed, denial.Key)
		}
		require.ElementsMatch(t, denied, listed)
		m.requireKeys(t, allowed)
	})
}
