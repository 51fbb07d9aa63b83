package keystore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func listSavedKeys(t *testing.T, store *Store) (keys []string) {
	for _, saved := range scanKeys(t, store, keyspace.FullRange(), 0) {
		keys = append(keys, saved.Key)
	}
	return keys
}

// The calls overlap, repeat keys and repeat earlier calls, in stores with a dataset and denials.
func TestSharesOfARequestEqualSeparateRequests(t *testing.T) {
	for seed := range uint64(4) {
		ctx, random, pool := t.Context(), rand.New(rand.NewPCG(seed, 0)), makeKeys(0, 40)
		combined, _ := openReplicatedStore(t, vfs.NewMem(), 0)
		separate, _ := openReplicatedStore(t, vfs.NewMem(), 0)
		for _, store := range []*Store{combined, separate} {
			_, err := store.Catalog().PutDataset(ctx, "a", streamKeys(pool[:10]), catalog.DatasetOptions{})
			require.NoError(t, err)
			_, err = store.Catalog().Deny(ctx, pool[8:12], catalog.DenialOptions{})
			require.NoError(t, err)
		}
		var lastID uint64
		for round := range 30 {
			request, previousID := &catalog.Request{Operation: []catalog.Operation{catalog.PutKeys, catalog.DeleteKeys}[random.IntN(2)]}, lastID
			var allKeys [][]byte
			var expected []Counts
			for range 2 + random.IntN(5) {
				lastID++
				share := catalog.Share{Call: catalog.Call{ID: lastID, IsRepeat: random.IntN(4) == 0}, KeyCount: 1 + random.IntN(8)}
				if previousID > 0 && random.IntN(4) == 0 {
					share.Call, previousID = catalog.Call{ID: previousID, IsRepeat: true}, previousID-1
					lastID--
				}
				for range share.KeyCount {
					allKeys = append(allKeys, pool[random.IntN(len(pool))])
				}
				counts, err := separate.Write(ctx, allKeys[len(allKeys)-share.KeyCount:], &catalog.Request{Operation: request.Operation, Shares: []catalog.Share{share}})
				require.NoError(t, err)
				counts.Distinct = 0
				request.Shares, expected = append(request.Shares, share), append(expected, counts)
			}
			_, err := combined.Write(ctx, slices.Clone(allKeys), request)
			require.NoError(t, err)
			for index, share := range request.Shares {
				require.Equal(t, expected[index], share.Counts, "seed %d, round %d, share %d", seed, round, index)
			}
			require.Equal(t, listSavedKeys(t, separate), listSavedKeys(t, combined), "seed %d, round %d", seed, round)
		}
		for _, store := range []*Store{combined, separate} {
			_, err := store.Catalog().RemoveDataset(ctx, "a")
			require.NoError(t, err)
		}
		require.Equal(t, listSavedKeys(t, separate), listSavedKeys(t, combined), "seed %d, without the dataset", seed)
	}
}
