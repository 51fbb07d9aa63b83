package denylist

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func hasOddDigest(key multihash.Multihash) bool { return key[len(key)-1]%2 == 1 }

func TestDeniedKeysKeepTheirOrderAndPrecedeTheError(t *testing.T) {
	keys := apitest.NewKeys(10*chunkKeys + 1)
	for _, keyCount := range []int{1, chunkKeys, len(keys)} {
		denied, err := keyinput.CollectKeys(SelectDenied(func(yield func(multihash.Multihash, error) bool) {
			keyinput.NewStream(keys[:keyCount]...)(yield)
			yield(nil, io.ErrUnexpectedEOF)
		}, hasOddDigest))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		expected := slices.DeleteFunc(slices.Clone(keys[:keyCount]), func(key multihash.Multihash) bool { return !hasOddDigest(key) })
		require.True(t, slices.EqualFunc(expected, denied, slices.Equal), "%d keys", keyCount)
	}
}

func TestMatchingEndsWithItsConsumer(t *testing.T) {
	key := apitest.NewKeys(1)[0]
	synctest.Test(t, func(t *testing.T) {
		for next, err := range matchKeys(func(yield func(multihash.Multihash, error) bool) {
			for yield(key, nil) {
				continue
			}
		}, hasOddDigest) {
			require.NoError(t, err)
			require.Equal(t, key, next.key)
			break
		}
	})
}

func TestKeysOfASlowInputAreNotDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		var delays []time.Duration
		for _, err := range matchKeys(func(yield func(multihash.Multihash, error) bool) {
			for _, key := range apitest.NewKeys(3) {
				time.Sleep(time.Second)
				yield(key, nil)
			}
		}, hasOddDigest) {
			require.NoError(t, err)
			delays = append(delays, time.Since(startedAt))
		}
		require.Equal(t, []time.Duration{time.Second, 2 * time.Second, 3 * time.Second}, delays)
	})
}
