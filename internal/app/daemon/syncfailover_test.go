package daemon

import (
	"fmt"
	"path/filepath"
	"sync"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
)

func TestSyncThroughFailoverUndoesNoCall(t *testing.T) {
	t.Parallel()
	for _, hasProvide := range []bool{false, true} {
		t.Run(fmt.Sprint("provide=", hasProvide), func(t *testing.T) {
			t.Parallel()
			objects, identityFile, keys := &buckettest.Memory{}, filepath.Join(t.TempDir(), "identity"), apitest.NewKeys(3)
			first, second := startReplicatedDaemon(t, objects, identityFile), startReplicatedDaemon(t, objects, identityFile)
			client, err := apiclient.NewFailover([]string{first.address, second.address}, "")
			require.NoError(t, err)
			require.NoError(t, client.Provide(t.Context(), keys[:2]))
			failOwner := sync.OnceFunc(func() {
				if hasProvide {
					// The key is saved already, so this call makes no commit.
					assert.NoError(t, client.Provide(t.Context(), keys[:1]))
				}
				first.isDisconnected.Store(true)
			})
			_, err = client.WithRepeatableInput(func(error) bool { return true }).Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
				failOwner()
				keyinput.NewStream(keys[1:]...)(yield)
			}, apiclient.SyncOptions{})
			expected, expectedErr := keys[1:], error(nil)
			if hasProvide {
				expected, expectedErr = keys[:2], node.ErrSyncStartLost
			}
			require.ErrorIs(t, err, expectedErr)
			saved, err := keyinput.CollectKeys(client.Keys(t.Context()))
			require.NoError(t, err)
			require.ElementsMatch(t, expected, saved)
		})
	}
}
