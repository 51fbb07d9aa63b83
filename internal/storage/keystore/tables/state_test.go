package tables

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func requireState(t *testing.T, store *Store, expected map[string][]byte) {
	actual, err := store.ReadState()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestWriteStateMergesChangesIntoManyBlocks(t *testing.T) {
	store, random, expected := openStore(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 0)), map[string][]byte{}
	for round := range 20 {
		changes := map[string][]byte{}
		for range random.IntN(100) {
			name := fmt.Sprint(random.IntN(200))
			if changes[name] = nil; random.IntN(3) > 0 {
				changes[name] = bytes.Repeat([]byte{byte(round)}, random.IntN(3)*stateBlockBytes/16)
			}
		}
		_, err := store.WriteState(changes)
		require.NoError(t, err)
		maps.Copy(expected, changes)
		maps.DeleteFunc(expected, func(_ string, value []byte) bool { return value == nil })
		requireState(t, store, expected)
	}
}

func TestWriteStateDropsAllEarlierEntriesIfALaterBlockIsDamaged(t *testing.T) {
	fs, value := vfs.NewMem(), make([]byte, stateBlockBytes)
	store := openStore(t, fs)
	_, err := store.WriteState(map[string][]byte{"a": value, "c": value, "e": value})
	require.NoError(t, err)
	name := store.ListFiles()[0].Name
	store.Close()
	content, err := store.directory.ReadFile(name)
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, store.directory.WriteFile(name, content))

	store = openStore(t, fs)
	changes := map[string][]byte{"b": {1}, "d": {2}}
	_, err = store.WriteState(changes)
	require.NoError(t, err)
	requireState(t, store, changes)
	require.False(t, store.IsStateDamaged())
}
