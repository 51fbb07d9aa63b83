package keystore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func (s keySet) selectScope(scope keyspace.Prefix) keySet {
	selected := s.unite(nil)
	maps.DeleteFunc(selected, func(key string, _ bool) bool { return !scope.Contains(keyspace.Locate([]byte(key))) })
	return selected
}

func (r reference) selectScope(scope keyspace.Prefix) reference {
	selected := reference{r.plain.selectScope(scope), r.denied.selectScope(scope), map[string]keySet{}}
	for name, keys := range r.datasets {
		selected.datasets[name] = keys.selectScope(scope)
	}
	return selected
}

func openAt(t *testing.T, path string, options Options) *Store {
	store, err := Open(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

// splitAt splits source by bitCount bits into directory, and applies records, its later commits, to the results.
func splitAt(t *testing.T, source *Store, directory string, bitCount uint8, records [][]byte) (targets []SplitTarget) {
	for _, scope := range source.scope.Divide(bitCount) {
		targets = append(targets, SplitTarget{directory + "/" + scope.String(), Options{Scope: scope, FS: source.files.FS, limits: tinyLimits}})
	}
	split, err := source.Split(t.Context(), directory+".scratch", targets)
	require.NoError(t, err)
	require.Equal(t, source.GetLastCommit(), split.GetLastCommit())
	converted := make([][][]byte, len(targets))
	for _, record := range records {
		parts, err := split.ConvertCommit(record)
		require.NoError(t, err)
		for index, part := range parts {
			converted[index] = append(converted[index], part)
		}
	}
	for index, target := range targets {
		store := openAt(t, target.Path, target.Options)
		require.NoError(t, store.ApplyCommits(converted[index], false))
		require.NoError(t, store.Close())
	}
	return targets
}

// Each round splits a follower at a random commit, which may be within a call, and continues the model on one child.
func TestSplitMatchesReference(t *testing.T) {
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				m := &datasetModel{t: t, random: rand.New(rand.NewPCG(seed, 2)), expected: reference{datasets: map[string]keySet{}}}
				current := SplitTarget{testPath, Options{FS: vfs.NewMem(), limits: tinyLimits}}
				for round := 0; current.Options.Scope.Length < 9; round++ {
					ownerOptions, replicator := current.Options, &recordingReplicator{}
					follower, ownerPath := openAt(t, current.Path, current.Options), fmt.Sprint("/owner-", round)
					require.NoError(t, follower.Backup(t.Context(), ownerPath))
					ownerOptions.Replicator = replicator
					m.store = openAt(t, ownerPath, ownerOptions)
					for range 40 / (1 + round) {
						m.runCall(m.drawCall())
					}
					records := replicator.takeRecords()
					appliedCount := m.random.IntN(len(records) + 1)
					require.NoError(t, follower.ApplyCommits(records[:appliedCount], false))
					require.NoError(t, follower.WriteState(map[string][]byte{"ledger": {byte(round)}}))
					for _, target := range splitAt(t, follower, fmt.Sprint("/split-", round), uint8(1+m.random.IntN(3)), records[appliedCount:]) {
						child, scope := openAt(t, target.Path, target.Options), target.Options.Scope
						expected := m.expected.selectScope(scope)
						require.Equal(t, m.store.GetLastCommit(), child.GetLastCommit())
						require.Equal(t, scanKeys(t, m.store, scope.Range(), 0), scanKeys(t, child, keyspace.FullRange(), 0))
						require.Equal(t, scanKeys(t, m.store, scope.Range(), 9), scanKeys(t, child, keyspace.FullRange(), 9))
						require.Equal(t, expected.describe(), readCatalogState(t, child))
						require.Equal(t, string([]byte{byte(round)}), readState(t, child)["ledger"])
						for name, keys := range expected.datasets {
							require.Equal(t, keys, readDatasetKeys(t, child, name))
						}
						if require.NoError(t, child.Close()); scope.Contains(keyspace.Locate(getSkewedKeys()[0])) {
							current = target
						}
					}
					m.expected = m.expected.selectScope(current.Options.Scope)
				}
				m.store = openAt(t, current.Path, current.Options)
				m.checkNothingLeaks()
			})
		})
	}
}

func TestSplitKeepsStagedGenerationsAndTheDenialLogIndex(t *testing.T) {
	source, ctx := openStore(t, vfs.NewMem(), tinyLimits), t.Context()
	previous, staged := makeKeys(0, 300), makeKeys(200, 300)
	replaceDataset(t, source, "a", previous)
	_, err := source.Catalog().Stage(ctx, "a", 7, streamKeys(staged), catalog.DatasetOptions{})
	require.NoError(t, err)
	_, err = source.Catalog().Deny(ctx, makeKeys(1000, 1), catalog.DenialOptions{LogIndex: 5})
	require.NoError(t, err)
	for index, target := range splitAt(t, source, "/split", 2, nil) {
		child, decision, expected := openAt(t, target.Path, target.Options), catalog.Accept, staged
		if index%2 == 0 {
			decision, expected = catalog.Abort, previous
		}
		expected = slices.DeleteFunc(slices.Clone(expected), func(key []byte) bool { return !child.scope.Contains(keyspace.Locate(key)) })
		result, err := child.Catalog().Decide(ctx, "a", 7, decision)
		require.NoError(t, err)
		require.EqualValues(t, len(expected), result.Keys)
		requireKeys(t, child, expected)
		requireNoDuplicates(t, child, expected)
		logIndex, err := child.Catalog().GetDenialLogIndex()
		require.NoError(t, err)
		require.EqualValues(t, 5, logIndex)
	}
}
