package cli

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// directoryFixture is a directory and a real node, which the test's commands call.
type directoryFixture struct {
	*node.Node
	t         *testing.T
	fs        vfs.FS
	directory string
	// capacity, unless 0, refuses a dataset whose new keys exceed it.
	capacity int64
	// hooks maps a method to a func() that runs before its next request.
	hooks sync.Map
}

func newDirectoryFixture(t *testing.T) *directoryFixture {
	return newDirectoryFixtureOn(t, vfs.NewMem())
}

func newDirectoryFixtureOn(t *testing.T, fs vfs.FS) *directoryFixture {
	f := &directoryFixture{Node: apitest.StartAnnouncer(t, fs), t: t, fs: fs, directory: t.TempDir()}
	handler := httpapi.NewHandler(f, httpapi.Config{Logger: slog.New(slog.DiscardHandler)})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hook, exists := f.hooks.LoadAndDelete(r.Method); exists {
			hook.(func())()
		}
		handler.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	t.Setenv("KEYSWEEP_API", server.URL)
	return f
}

func (f *directoryFixture) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (node.DatasetResult, error) {
	input, err := keyinput.CollectKeys(keys)
	if err != nil {
		return node.DatasetResult{}, err
	}
	saved, err := keyinput.CollectKeys(f.Keys(ctx))
	assert.NoError(f.t, err)
	counts, err := f.CountFindable(ctx, input)
	assert.NoError(f.t, err)
	if f.capacity > 0 && !options.SavedOnly && counts.Absent > 0 && int64(len(saved))+counts.Absent > f.capacity {
		return node.DatasetResult{}, node.ErrCapacity
	}
	return f.Node.PutDataset(ctx, name, keyinput.NewStream(input...), options)
}

func (f *directoryFixture) Stats() node.Stats {
	stats := f.Node.Stats()
	if f.capacity > 0 {
		stats.CapacityKeys = f.capacity
	}
	return stats
}

func (f *directoryFixture) writeCAR(name string, keys []multihash.Multihash) string {
	path := filepath.Join(f.directory, name)
	require.NoError(f.t, os.MkdirAll(filepath.Dir(path), 0o700))
	apitest.WriteCAR(f.t, path, keys, 1, true)
	return path
}

func (f *directoryFixture) syncDirectory(flags ...string) commandResult {
	return runCommand(f.t, "", append([]string{"dataset", "sync", f.directory}, flags...)...)
}

// requireRefusal requires that a dry run and a real run fail alike, and that keys stay saved.
func (f *directoryFixture) requireRefusal(keys []multihash.Multihash, expectedText string) {
	f.t.Helper()
	requireResult(f.t, f.syncDirectory("--dry-run"), exitUsage, expectedText)
	requireResult(f.t, f.syncDirectory(), exitUsage, expectedText)
	requireSavedKeys(f.t, keys)
}

func TestTextInCARFileReplacesNothing(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(10)
	path := f.writeCAR("maps.car", keys[:9])
	requireResult(t, f.syncDirectory(), 0)
	require.NoError(t, os.WriteFile(path, []byte("failed to resolve /ipfs/"+keyinput.FormatKey(keys[9])+": not found\n"), 0o600))
	f.requireRefusal(keys[:9], "failed to resolve")
	requireResult(t, runCommand(t, "", "dataset", "replace", path, path), exitUsage, "expected a CAR file")
	requireResult(t, runCommand(t, "", "sync", path), exitUsage, "expected a CAR file")
}

func TestShrinkGuardCountsReplacements(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(3300)
	writeFiles := func(keyCounts ...int) {
		for index, name := range []string{"a.car", "b.car", "c.car"} {
			f.writeCAR(name, keys[1100*index:][:keyCounts[index]])
		}
	}
	writeFiles(1100, 1100, 1100)
	requireResult(t, f.syncDirectory(), 0)
	writeFiles(1, 1100, 1100)
	f.requireRefusal(keys, "it has 1 key and its dataset 1,100")
	writeFiles(200, 200, 200)
	f.requireRefusal(keys, "2,700 keys, and the others 600")
	requireResult(t, f.syncDirectory("--dry-run", "--roots-only"), 0)
	requireResult(t, f.syncDirectory("--allow-shrink"), 0, "removed 2,700")
}

func TestFileWithoutItsRootShrinksNoDataset(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(3)
	path := f.writeCAR("a.car", keys)
	requireResult(t, f.syncDirectory(), 0)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	const sectionSize = 38
	require.NoError(t, os.WriteFile(path, slices.Delete(content, len(content)-3*sectionSize, len(content)-2*sectionSize), 0o600))
	f.requireRefusal(keys, "lacks the block of its root")
	requireResult(t, f.syncDirectory("--prefix", "parts/"), 0, "1 written")
}

func TestDatasetBehindDirectoryLinkStays(t *testing.T) {
	f, keys, target := newDirectoryFixture(t), apitest.NewKeys(12), filepath.Join(t.TempDir(), "moved")
	subdirectory := filepath.Dir(f.writeCAR("2024/a\n.car", keys[5:10]))
	f.writeCAR("b.car", keys[:5])
	requireResult(t, f.syncDirectory(), 0)
	require.NoError(t, os.Rename(subdirectory, target))
	require.NoError(t, os.Symlink(target, subdirectory))
	requireResult(t, f.syncDirectory(), 0, "0 removed, 2 unchanged")
	f.writeCAR("2024/a\n.car", keys[5:])
	requireResult(t, f.syncDirectory(), 0, "1 written")
	require.NoError(t, os.Rename(target, target+"-unmounted"))
	f.requireRefusal(keys, subdirectory)
	require.NoError(t, os.Remove(subdirectory))
	requireResult(t, f.syncDirectory(), 0, "1 removed")
}

func TestUnreadableSubdirectoryStopsOnlyRemovals(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(2)
	removed := f.writeCAR("removed.car", keys[:1])
	requireResult(t, f.syncDirectory(), 0)
	require.NoError(t, os.Remove(removed))
	f.writeCAR("new.car", keys[1:])
	root, err := os.OpenRoot(f.directory)
	require.NoError(t, err)
	defer root.Close()
	require.NoError(t, root.MkdirAll(strings.Repeat(strings.Repeat("d", 250)+"/", 20), 0o700))
	f.requireRefusal(keys, "file name too long")
}

func TestOverlappingDirectorySyncsKeepTheNewestFile(t *testing.T) {
	for method, name := range map[string]string{http.MethodGet: "new.car", http.MethodPut: "changed.car", http.MethodDelete: "removed.car"} {
		t.Run(method, func(t *testing.T) {
			f, keys := newDirectoryFixture(t), apitest.NewKeys(10)
			f.writeCAR("changed.car", keys[:2])
			removed := f.writeCAR("removed.car", keys[:1])
			requireResult(t, f.syncDirectory(), 0)
			require.NoError(t, os.Remove(removed))
			f.writeCAR("changed.car", keys[:3])
			f.hooks.Store(method, func() {
				f.writeCAR(name, keys)
				assert.Zero(t, f.syncDirectory().exitCode)
			})
			requireResult(t, f.syncDirectory(), 0)
			requireSavedKeys(t, keys)
		})
	}
}

func TestOverlappingSyncsOfANewFileKeepItsNewestVersion(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(10)
	f.writeCAR("new.car", keys[:2])
	f.hooks.Store(http.MethodPut, func() {
		f.writeCAR("new.car", keys[1:])
		assert.Zero(t, f.syncDirectory().exitCode)
	})
	requireResult(t, f.syncDirectory(), 0)
	requireSavedKeys(t, keys[1:])
}

func TestDirectorySyncShrinksNodeOverCapacity(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(40)
	f.writeCAR("a.car", keys[:10])
	first, second := f.writeCAR("b.car", keys[10:20]), f.writeCAR("c.car", keys[20:30])
	requireResult(t, f.syncDirectory(), 0)
	f.capacity = 20

	// The new file does not fit yet, and the keys that it shares with the removed one stay.
	require.NoError(t, os.Remove(first))
	f.writeCAR("new.car", slices.Concat(keys[30:33], keys[10:13]))
	requireResult(t, f.syncDirectory(), exitUnavailable, "capacity exceeded", "1 removed")
	requireSavedKeys(t, slices.Concat(keys[:13], keys[20:30]))

	require.NoError(t, os.Remove(second))
	requireResult(t, f.syncDirectory(), 0, "1 written, 1 removed")
	requireSavedKeys(t, slices.Concat(keys[:13], keys[30:33]))
}

func TestKeysThatMoveToARefusedFileStaySaved(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(21)
	f.writeCAR("a.car", keys[:10])
	f.writeCAR("b.car", keys[10:20])
	requireResult(t, f.syncDirectory(), 0)
	f.capacity = 10
	f.writeCAR("a.car", keys[:5])
	f.writeCAR("b.car", slices.Concat(keys[5:10], keys[20:]))
	requireResult(t, f.syncDirectory(), exitUnavailable, "1 written")
	requireSavedKeys(t, keys[:20])
}

func TestFileNameIsNeverTakenAsKey(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(5)
	t.Chdir(f.directory)
	name := keyinput.FormatKey(keys[4])
	for path, listed := range map[string][]multihash.Multihash{"10": keys[:1], "11": keys[1:2], name: keys[2:4]} {
		require.NoError(t, os.WriteFile(path, []byte(apitest.FormatLines(listed)), 0o600))
	}
	requireResult(t, runCommand(t, "", "sync", "10", "11", "./"+name), 0, "added 4")
	for _, command := range []string{"sync", "provide", "remove", "deny", "verify"} {
		requireResult(t, runCommand(t, "", command, name), exitUsage, "is both a file and a key")
	}
	require.NoError(t, os.Remove("11"))
	requireResult(t, runCommand(t, "", "sync", "10", "11"), exitUsage, "neither a file nor a key")
	requireResult(t, runCommand(t, "", "provide", "ipfs://"+name), 0)
	requireSavedKeys(t, keys)
}

func TestKeysThatMoveToARefusedNewFileStaySaved(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(50)
	f.writeCAR("a.car", keys[:10])
	requireResult(t, f.syncDirectory(), 0)
	f.capacity = 25
	f.writeCAR("a.car", slices.Concat(keys[:5], keys[10:15]))
	f.writeCAR("new.car", slices.Concat(keys[5:10], keys[20:]))
	requireResult(t, f.syncDirectory(), exitUnavailable, "1 written")
	requireSavedKeys(t, keys[:15])
}

// fullNode refuses the replacements of a dataset while it has over maxKeys keys.
type fullNode struct {
	*node.Node
	maxKeys int64
}

func (n fullNode) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (node.DatasetResult, error) {
	if options.Replace && n.Stats().Keys > n.maxKeys {
		return node.DatasetResult{}, node.ErrCapacity
	}
	return n.Node.PutDataset(ctx, name, keys, options)
}

func TestStaleNodeCatchesUpIfItMustRemoveFirst(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(20)
	removed := f.writeCAR("january.car", keys[:10])
	requireResult(t, f.syncDirectory(), 0)
	restored := apitest.StartRestoredAnnouncer(t, f.Node, f.fs)
	require.NotNil(t, restored.Stats().Stale)
	require.NoError(t, os.Remove(removed))
	f.writeCAR("march.car", keys[7:])

	serveFakeNode(t, fullNode{restored, 2})
	requireResult(t, f.syncDirectory(), exitUnavailable, "capacity exceeded", "1 removed")
	requireNodeKeys(t, restored, keys[7:10])
	serveFakeNode(t, fullNode{restored, 3})
	requireResult(t, f.syncDirectory(), 0, "1 written")
	requireNodeKeys(t, restored, keys[7:])
}

func TestNewFileLeavesRoomForAReplacement(t *testing.T) {
	for _, replacementKeyCount := range []int{10, 9} {
		f, keys := newDirectoryFixture(t), apitest.NewKeys(32)
		f.writeCAR("a.car", keys[:10])
		requireResult(t, f.syncDirectory(), 0)
		f.capacity = 25
		f.writeCAR("a.car", keys[20-replacementKeyCount:20])
		f.writeCAR("new.car", keys[20:])
		requireResult(t, f.syncDirectory(), 0, "2 written")
		requireSavedKeys(t, keys[20-replacementKeyCount:])
	}
}

func TestKeysThatMoveToANewFileStaySavedAfterAnUnforeseenRefusal(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(50)
	f.writeCAR("a.car", keys[:10])
	requireResult(t, f.syncDirectory(), 0)
	f.writeCAR("a.car", slices.Concat(keys[:5], keys[10:15]))
	f.writeCAR("new.car", slices.Concat(keys[5:10], keys[20:]))
	f.hooks.Store(http.MethodPut, func() { f.capacity = 25 })
	requireResult(t, f.syncDirectory(), exitUnavailable, "1 written")
	requireSavedKeys(t, keys[:15])
}

func TestKeysThatMoveBetweenReplacedFilesStaySavedAfterAnUnforeseenRefusal(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(50)
	f.writeCAR("a.car", keys[:10])
	f.writeCAR("b.car", keys[10:20])
	requireResult(t, f.syncDirectory(), 0)
	f.writeCAR("a.car", slices.Concat(keys[:5], keys[20:25]))
	f.writeCAR("b.car", slices.Concat(keys[5:20], keys[25:]))
	f.hooks.Store(http.MethodPut, func() { f.capacity = 25 })
	requireResult(t, f.syncDirectory(), exitUnavailable, "1 written")
	requireSavedKeys(t, keys[:25])
}
