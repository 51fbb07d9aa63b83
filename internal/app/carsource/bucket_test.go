package carsource

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// openObject returns a source with one CAR file of blockCount blocks.
func openObject(t *testing.T, blockCount, blockSize int) (*apitest.ObjectStore, Source, File) {
	store := apitest.StartObjectStore(t)
	apitest.WriteCAR(t, filepath.Join(store.Directory, "a.car"), apitest.NewKeys(blockCount), blockSize, false)
	source, err := Open("s3://" + apitest.BucketName)
	require.NoError(t, err)
	file, err := source.FindFile(t.Context(), "a.car")
	require.NoError(t, err)
	return store, source, *file
}

func TestRangesFollowTheBlockSize(t *testing.T) {
	for name, test := range map[string]struct{ blockCount, blockSize, maxRequests, maxBytes int }{
		"small object":  {20, 1000, 1, 1 << 20},
		"small blocks":  {20_000, 1000, 8, 22 << 20},
		"medium blocks": {300, 64 << 10, 8, 20 << 20},
		"large blocks":  {20, 1 << 20, 22, 400 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			store, source, file := openObject(t, test.blockCount, test.blockSize)
			keys, err := keyinput.CollectKeys(source.ReadKeys(t.Context(), file, keyinput.Options{}))
			require.NoError(t, err)
			require.Equal(t, apitest.NewKeys(test.blockCount), keys)
			require.LessOrEqual(t, int(store.ReadCount.Load()), test.maxRequests)
			require.LessOrEqual(t, int(store.SentBytes.Load()), test.maxBytes)
		})
	}
}

func TestObjectThatIsReplacedDuringTheReadIsRefused(t *testing.T) {
	store, source, file := openObject(t, 3, 1<<20)
	var lastErr error
	for _, lastErr = range source.ReadKeys(t.Context(), file, keyinput.Options{}) {
		require.NoError(t, os.WriteFile(filepath.Join(store.Directory, "a.car"), make([]byte, 4<<20), 0o600))
	}
	require.ErrorContains(t, lastErr, "pre-conditions")
}

func TestInterruptedResponseIsRepeatedAndNeverEndsTheObject(t *testing.T) {
	store, source, file := openObject(t, 100, 10)
	store.InterruptedReads.Store(maxRangeAttempts - 1)
	keys, err := keyinput.CollectKeys(source.ReadKeys(t.Context(), file, keyinput.Options{}))
	require.NoError(t, err)
	require.Len(t, keys, 100)

	store.InterruptedReads.Store(1000)
	_, err = keyinput.CollectKeys(source.ReadKeys(t.Context(), file, keyinput.Options{Select: keyinput.SelectRoots}))
	require.Error(t, err)
	require.NotErrorIs(t, err, keyinput.ErrTruncated)
}
