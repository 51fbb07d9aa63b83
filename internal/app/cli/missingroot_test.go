package cli

import (
	"context"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// writeCARWithoutRoot returns the path of a CAR v1 file whose root is keys[0], and which has the blocks of the other keys.
func writeCARWithoutRoot(t *testing.T, keys []multihash.Multihash) string {
	path := filepath.Join(t.TempDir(), "part.car")
	apitest.WriteCAR(t, path, keys, 1, true)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	const sectionSize = 38
	start := len(content) - len(keys)*sectionSize
	require.NoError(t, os.WriteFile(path, slices.Delete(content, start, start+sectionSize), 0o600))
	return path
}

func TestSyncRefusesCARWithoutItsRootOnlyWithEvidence(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(30)
	serveFakeNode(t, node)
	require.NoError(t, node.Provide(t.Context(), keys[:10]...))
	part, root := writeCARWithoutRoot(t, keys[:5]), keyinput.FormatKey(keys[0])
	newVersion := writeCARWithoutRoot(t, slices.Concat(keys[29:], keys[:5]))
	requireResult(t, runCommand(t, "", "sync", newVersion), exitUsage, "lacks the block of its root", "has 5 keys and replaces 10", "--allow-truncated")
	requireResult(t, runCommand(t, "", "sync", "--dry-run", newVersion), exitUsage, "lacks the block of its root")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:]), "sync", part, "-"), exitUsage, part, "has that root saved")
	requireNodeKeys(t, node, keys[:10])

	for _, arguments := range [][]string{{root, part}, {part, root}, {"--allow-shrink", part}, {"--allow-truncated", part}} {
		requireResult(t, runCommand(t, "", append([]string{"sync", "--dry-run"}, arguments...)...), 0)
	}
	require.NoError(t, node.Remove(t.Context(), slices.Concat(keys[:1], keys[5:10])...))
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:]), "dataset", "add", "other"), 0)
	requireResult(t, runCommand(t, "", "sync", part), 0, "removed 0, unchanged 4")
}

func TestReplacementByCARWithoutItsRootShrinksNoDataset(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(10)
	serveFakeNode(t, node)
	part := writeCARWithoutRoot(t, keys[:5])
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "dataset", "replace", "tree"), 0)
	requireResult(t, runCommand(t, "", "dataset", "replace", "tree", part), exitUsage, "lacks the block of its root", "it has 4 keys and its dataset 10")
	requireNodeKeys(t, node, keys)
	requireResult(t, runCommand(t, "", "dataset", "replace", "tr", part), 0, "has 4 keys")
	requireResult(t, runCommand(t, "", "dataset", "replace", "--allow-shrink", "tree", part), 0, "removed 6")
}

// unverifiedNode tells no key's status.
type unverifiedNode struct{ *apitest.Node }

func (unverifiedNode) KeyStatus(context.Context, multihash.Multihash) (node.KeyStatus, error) {
	return node.KeyStatus{}, node.ErrUnverified
}

func TestUnverifiedNodeJudgesCARWithoutItsRootByItsKeys(t *testing.T) {
	announcer, keys := &apitest.Node{BaseStats: node.Stats{BindingLimit: node.LimitUnverified}}, apitest.NewKeys(5)
	serveFakeNode(t, unverifiedNode{announcer})
	part := writeCARWithoutRoot(t, keys)
	announcer.UpdateKeys(keys[:1], nil)
	requireResult(t, runCommand(t, "", "sync", part), exitUsage, "has that root saved")
	announcer.UpdateKeys(keys[1:2], keys[:1])
	requireResult(t, runCommand(t, "", "sync", part), 0, "added 3")
}

// listingObserver calls afterListing at the end of each listing of the datasets.
type listingObserver struct {
	*node.Node
	afterListing func()
}

func (n listingObserver) Datasets(ctx context.Context) iter.Seq2[node.Dataset, error] {
	return func(yield func(node.Dataset, error) bool) {
		defer n.afterListing()
		n.Node.Datasets(ctx)(yield)
	}
}

func TestShrinkGuardsCountTheKeysOfEarlierCalls(t *testing.T) {
	keys := apitest.NewKeys(minGuardedRemovals + 10)
	part, shortFile := writeCARWithoutRoot(t, keys[:5]), filepath.Join(t.TempDir(), "part.car")
	apitest.WriteCAR(t, shortFile, keys[:5], 1, true)
	for name, test := range map[string]struct {
		arguments       []string
		earlierKeyCount int
		isRefused       bool
	}{
		"replace without root":           {[]string{"replace", "part.car", part}, 5, true},
		"replace with as many keys":      {[]string{"replace", "part.car", part}, 4, false},
		"sync without root":              {[]string{"sync", "--prefix", "cars/", filepath.Dir(part)}, 5, true},
		"sync of a short file":           {[]string{"sync", "--prefix", "cars/", filepath.Dir(shortFile)}, minGuardedRemovals + 6, true},
		"sync within the guard":          {[]string{"sync", "--prefix", "cars/", filepath.Dir(shortFile)}, minGuardedRemovals + 5, false},
		"sync that may shrink a dataset": {[]string{"sync", "--allow-shrink", "--prefix", "cars/", filepath.Dir(part)}, len(keys), false},
	} {
		t.Run(name, func(t *testing.T) {
			announcer, datasetName := apitest.StartAnnouncer(t, nil), "cars/part.car"
			if test.arguments[0] == "replace" {
				datasetName = test.arguments[1]
			}
			// The earlier call has its turn when the command starts, and commits only after the command has listed the datasets.
			hasTurn, isListed, earlierResult := make(chan struct{}), make(chan struct{}), make(chan error, 1)
			serveFakeNode(t, listingObserver{announcer, sync.OnceFunc(func() { close(isListed) })})
			go func() {
				_, err := announcer.PutDataset(t.Context(), datasetName, func(yield func(multihash.Multihash, error) bool) {
					close(hasTurn)
					<-isListed
					keyinput.NewStream(keys[:test.earlierKeyCount]...)(yield)
				}, node.DatasetOptions{})
				earlierResult <- err
			}()
			<-hasTurn
			result := runCommand(t, "", append([]string{"dataset"}, test.arguments...)...)
			require.NoError(t, <-earlierResult)
			if test.isRefused {
				requireResult(t, result, exitUsage, "may be truncated", "--allow-shrink")
				requireNodeKeys(t, announcer, keys[:test.earlierKeyCount])
			} else {
				requireResult(t, result, 0)
			}
		})
	}
}

func TestKeyCounterLeavesOutRepeatsOfItsFirstKeys(t *testing.T) {
	keys := apitest.NewKeys(maxBufferedKeys + 10)
	var counter keyCounter
	require.False(t, counter.hasCounted(keys[0]))
	for index, key := range keys {
		counter.addKey(key)
		counter.addKey(keys[index/2])
	}
	counter.addKey(multihash.Multihash{multihash.IDENTITY, 0})
	require.EqualValues(t, len(keys), counter.keyCount)
	firstUncounted := slices.IndexFunc(keys, func(key multihash.Multihash) bool { return !counter.hasCounted(key) })
	require.Equal(t, maxBufferedKeys, firstUncounted)
}
