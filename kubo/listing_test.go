package kubo

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/boxo/blockservice"
	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/boxo/mfs"
	pin "github.com/ipfs/boxo/pinning/pinner"
	"github.com/ipfs/boxo/pinning/pinner/dspinner"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"
	dssync "github.com/ipfs/go-datastore/sync"
	format "github.com/ipfs/go-ipld-format"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core/node"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

// truncatingDatastore sorts its queries and, unless maxResults is negative, ends them early without an error, as LevelDB does at a failed read.
type truncatingDatastore struct {
	datastore.Batching
	maxResults int
	// beforeQuery may be nil.
	beforeQuery func()
}

func (d *truncatingDatastore) Query(ctx context.Context, request query.Query) (query.Results, error) {
	if d.beforeQuery != nil {
		d.beforeQuery()
	}
	request.Orders = []query.Order{query.OrderByKey{}}
	results, err := d.Batching.Query(ctx, request)
	if err != nil || d.maxResults < 0 {
		return results, err
	}
	entries, err := results.Rest()
	return query.ResultsWithEntries(request, entries[:min(len(entries), d.maxResults)]), err
}

// hookedDAG calls beforeGet, once, when the pinner next reads a node.
type hookedDAG struct {
	format.DAGService
	beforeGet func()
}

func (d *hookedDAG) Get(ctx context.Context, block cid.Cid) (format.Node, error) {
	if hook := d.beforeGet; hook != nil {
		d.beforeGet = nil
		hook()
	}
	return d.DAGService.Get(ctx, block)
}

// repositoryFixture is a repository in memory, with boxo's own pinner and MFS.
type repositoryFixture struct {
	strategyLister
	t      *testing.T
	store  *truncatingDatastore
	dag    *hookedDAG
	pinner pin.Pinner
	// expected has the keys of all directories of addDirectory, and stands for the saved keys.
	expected []multihash.Multihash
}

func newRepositoryFixture(t *testing.T, strategy string) *repositoryFixture {
	f := &repositoryFixture{t: t, store: &truncatingDatastore{Batching: dssync.MutexWrap(datastore.NewMapDatastore()), maxResults: -1}}
	f.Config = &config.Config{Provide: config.Provide{Strategy: config.NewOptionalString(strategy)}}
	f.Datastore, f.Blocks, f.Repins = f.store, blockstore.NewBlockstore(f.store), newRepinTracker()
	f.MFSReader, f.FormerRoots = newMFSRootReader(), &formerRoots{path: filepath.Join(t.TempDir(), formerRootsFile)}
	f.Marker = &syncMarker{path: filepath.Join(t.TempDir(), markerFile)}
	dag := merkledag.NewDAGService(blockservice.New(f.Blocks, nil))
	f.dag = &hookedDAG{DAGService: dag}
	pinner, err := dspinner.New(t.Context(), f.store, f.dag)
	require.NoError(t, err)
	f.pinner = unpinRecorder{trackRepins(pinner, f.Repins), f.FormerRoots}
	f.MFSRoot, err = mfs.NewRoot(t.Context(), dag, unixfs.EmptyDirNode(), nil, nil)
	require.NoError(t, err)
	return f
}

// addDirectory stores a new directory with one file.
func (f *repositoryFixture) addDirectory() format.Node {
	content := fmt.Append(nil, len(f.expected))
	directory, file := unixfs.EmptyDirNode(), merkledag.NodeWithData(unixfs.FilePBData(content, uint64(len(content))))
	require.NoError(f.t, directory.AddNodeLink("file", file))
	require.NoError(f.t, f.dag.AddMany(f.t.Context(), []format.Node{directory, file}))
	f.expected = append(f.expected, directory.Cid().Hash(), file.Cid().Hash())
	return directory
}

// collectKeys returns a listing, and calls afterFirstKey, unless nil, during it.
func (f *repositoryFixture) collectKeys(afterFirstKey func()) (keys []multihash.Multihash, err error) {
	listSaved := func(context.Context) iter.Seq2[multihash.Multihash, error] {
		return func(yield func(multihash.Multihash, error) bool) {
			for _, key := range f.expected {
				if !yield(key, nil) {
					return
				}
			}
		}
	}
	for key, err := range f.listKeys(f.t.Context(), listSaved) {
		if err != nil {
			return keys, err
		}
		if keys = append(keys, key); len(keys) == 1 && afterFirstKey != nil {
			afterFirstKey()
		}
	}
	return keys, nil
}

func (f *repositoryFixture) requireCompleteListing(afterFirstKey func()) {
	f.t.Helper()
	keys, err := f.collectKeys(afterFirstKey)
	require.NoError(f.t, err)
	require.Subset(f.t, keys, f.expected)
}

func TestListingSurvivesGarbageCollectionOfOldMFSNodes(t *testing.T) {
	f := newRepositoryFixture(t, "mfs")
	require.NoError(t, mfs.Mkdir(f.MFSRoot, "/a", mfs.MkdirOpts{}))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/a/documents", f.addDirectory()))
	// MFS may link to content that the node has never fetched.
	remote := unixfs.EmptyDirNode()
	require.NoError(t, remote.AddNodeLink("absent", merkledag.NodeWithData([]byte("absent"))))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/remote", remote))
	directory, err := mfs.Lookup(f.MFSRoot, "/a")
	require.NoError(t, err)
	parent, err := directory.GetNode()
	require.NoError(t, err)
	f.requireCompleteListing(func() {
		require.NoError(t, mfs.Mkdir(f.MFSRoot, "/a/new", mfs.MkdirOpts{Flush: true}))
		require.NoError(t, f.Blocks.DeleteBlock(t.Context(), parent.Cid()))
	})
}

// A temporary file replaces /a, the collection deletes the old node, and the file's removal restores it.
func TestListingRetriesMFSNodeThatReturnsUnderAVisitedRoot(t *testing.T) {
	f := newRepositoryFixture(t, "mfs")
	first, collected := f.addDirectory(), f.addDirectory()
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/0", first))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/a", collected))
	var keys []multihash.Multihash
	for key, err := range f.listKeys(t.Context(), nil) {
		require.NoError(t, err)
		// The walk visits the root, /a and /0 in this order.
		if keys = append(keys, key); len(keys) == 1 {
			require.NoError(t, f.Blocks.DeleteBlock(t.Context(), collected.Cid()))
		} else if len(keys) == 2 {
			require.Equal(t, first.Cid().Hash(), key)
			require.NoError(t, f.Blocks.Put(t.Context(), collected))
		}
	}
	require.Subset(t, keys, f.expected)
}

// Each listed directory is followed by the download of its subdirectory.
func TestListingEndsDuringDownloadIntoMFS(t *testing.T) {
	f := newRepositoryFixture(t, "pinned+mfs")
	directory, subdirectories := unixfs.EmptyDirNode(), map[string]format.Node{}
	for range 4 * maxListingPasses {
		parent := unixfs.EmptyDirNode()
		require.NoError(t, parent.AddNodeLink("subdirectory", directory))
		subdirectories[string(parent.Cid().Hash())], directory = directory, parent
	}
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/download", directory))
	var next format.Node
	// Each pass starts with a query of the pins.
	f.store.beforeQuery = func() {
		if next != nil {
			require.NoError(t, f.Blocks.Put(t.Context(), next))
		}
	}
	for key, err := range f.listKeys(t.Context(), nil) {
		require.NoError(t, err)
		next = cmp.Or(subdirectories[string(key)], next)
	}
}

// shortNameDatastore refuses a key that is too long for a file name, as flatfs does.
type shortNameDatastore struct{ datastore.Datastore }

func (d shortNameDatastore) Has(ctx context.Context, key datastore.Key) (bool, error) {
	if len(key.Name()) > 255 {
		return false, syscall.ENAMETOOLONG
	}
	return d.Datastore.Has(ctx, key)
}

func TestListingSkipsLongInlineBlock(t *testing.T) {
	f := newRepositoryFixture(t, "mfs")
	f.Datastore = shortNameDatastore{f.store}
	inline, err := multihash.Sum(make([]byte, 200), multihash.IDENTITY, -1)
	require.NoError(t, err)
	directory := unixfs.EmptyDirNode()
	require.NoError(t, directory.AddRawLink("inline", &format.Link{Cid: cid.NewCidV1(cid.Raw, inline)}))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/directory", directory))
	f.expected = []multihash.Multihash{directory.Cid().Hash()}
	f.requireCompleteListing(nil)
}

func TestQueryThatEndsEarlyOmitsNoKeySilently(t *testing.T) {
	for _, strategy := range []string{"all", "pinned"} {
		f := newRepositoryFixture(t, strategy)
		for range 3 {
			require.NoError(t, f.pinner.Pin(t.Context(), f.addDirectory(), true, "name"))
		}
		require.NoError(t, f.pinner.Pin(t.Context(), f.addDirectory(), false, ""))
		f.expected = f.expected[:len(f.expected)-1]
		f.requireCompleteListing(nil)
		for f.store.maxResults = range 16 {
			if keys, err := f.collectKeys(nil); err == nil {
				require.Subset(t, keys, f.expected, "strategy %s, maxResults %d", strategy, f.store.maxResults)
			}
		}
	}
}

func TestListingDuringRepinHasThePin(t *testing.T) {
	f := newRepositoryFixture(t, "pinned")
	root := f.addDirectory()
	require.NoError(t, f.pinner.Pin(t.Context(), root, true, ""))
	var keys []multihash.Multihash
	var err error
	f.dag.beforeGet = func() { keys, err = f.collectKeys(nil) }
	require.NoError(t, f.pinner.Pin(t.Context(), root, true, "archive"))
	require.NoError(t, err)
	require.Subset(t, keys, f.expected)
}

func TestListingHasContentThatMovesFromMFSToAPin(t *testing.T) {
	f := newRepositoryFixture(t, "pinned+mfs")
	require.NoError(t, f.pinner.Pin(t.Context(), f.addDirectory(), true, ""))
	staged := f.addDirectory()
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/staged", staged))
	f.requireCompleteListing(func() {
		require.NoError(t, f.pinner.Pin(t.Context(), staged, true, ""))
		require.NoError(t, f.MFSRoot.GetDirectory().Unlink("staged"))
	})
}

func TestListingFollowsEachCodecOfABlock(t *testing.T) {
	f := newRepositoryFixture(t, "pinned")
	manifest := blocks.NewBlock(fmt.Appendf(nil, `{"content":{"/":"%s"}}`, f.addDirectory().Cid()))
	require.NoError(t, f.Blocks.Put(t.Context(), manifest))
	for _, codec := range []multicodec.Code{multicodec.Json, multicodec.DagJson} {
		require.NoError(t, f.pinner.PinWithMode(t.Context(), cid.NewCidV1(uint64(codec), manifest.Multihash()), pin.Recursive, ""))
	}
	f.requireCompleteListing(nil)
}

func TestListingKeepsMFSWriteInProgress(t *testing.T) {
	f := newRepositoryFixture(t, "mfs")
	require.NoError(t, mfs.Mkdir(f.MFSRoot, "/uploads", mfs.MkdirOpts{}))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/uploads/video", merkledag.NodeWithData(unixfs.FilePBData(nil, 0))))
	findFile := func() *mfs.File {
		file, err := mfs.Lookup(f.MFSRoot, "/uploads/video")
		require.NoError(t, err)
		return file.(*mfs.File)
	}
	writer, err := findFile().Open(t.Context(), mfs.Flags{Write: true, Sync: true})
	require.NoError(t, err)
	f.requireCompleteListing(nil)
	findFile()
	_, err = io.WriteString(writer, "content")
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	size, err := findFile().Size()
	require.NoError(t, err)
	require.EqualValues(t, len("content"), size)
}

// At this rate, a Bloom filter has dozens of false positives among the 15,000 nodes.
func TestUniqueStrategyListsEveryBlock(t *testing.T) {
	f := newRepositoryFixture(t, "pinned+unique")
	f.Config.Provide.BloomFPRate = config.NewOptionalInteger(2)
	root := unixfs.EmptyDirNode()
	for index := range 7500 {
		require.NoError(t, root.AddNodeLink(fmt.Sprint(index), f.addDirectory()))
	}
	require.NoError(t, f.dag.Add(t.Context(), root))
	require.NoError(t, f.pinner.PinWithMode(t.Context(), root.Cid(), pin.Recursive, ""))
	keys, err := f.collectKeys(nil)
	require.NoError(t, err)
	require.Equal(t, len(f.expected)+1, len(keys))
}

func TestListingHasChunksOfMFSFileThatIsPinnedMeanwhile(t *testing.T) {
	f := newRepositoryFixture(t, "pinned+mfs")
	chunk, file := merkledag.NewRawNode([]byte("chunk")), merkledag.NodeWithData(unixfs.FilePBData(nil, 5))
	require.NoError(t, file.AddNodeLink("", chunk))
	require.NoError(t, f.dag.AddMany(t.Context(), []format.Node{chunk, file}))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/file", file))
	f.expected = []multihash.Multihash{file.Cid().Hash(), chunk.Cid().Hash()}
	f.requireCompleteListing(func() { require.NoError(t, f.pinner.Pin(t.Context(), file, true, "")) })
}

func TestUnreadablePinDoesNotStopOtherRemovals(t *testing.T) {
	f, announcer := newRepositoryFixture(t, "pinned+mfs"), startAnnouncer(t, t.TempDir())
	damaged, unpinned, repinned, unlinked := f.addDirectory(), f.addDirectory(), f.addDirectory(), f.addDirectory()
	for _, root := range []format.Node{damaged, unpinned, repinned} {
		require.NoError(t, f.pinner.Pin(t.Context(), root, true, ""))
	}
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/unlinked", unlinked))
	runSync := func() error {
		_, err := announcer.Sync(t.Context(), announcer.newKeySource(f.strategyLister)(t.Context()))
		return err
	}
	require.NoError(t, runSync())

	require.NoError(t, f.Blocks.DeleteBlock(t.Context(), damaged.Cid()))
	require.NoError(t, f.pinner.Unpin(t.Context(), unpinned.Cid(), true))
	require.NoError(t, f.pinner.Unpin(t.Context(), repinned.Cid(), true))
	require.NoError(t, f.pinner.Pin(t.Context(), repinned, true, ""))
	require.NoError(t, f.MFSRoot.GetDirectory().Unlink("unlinked"))
	expected := slices.Concat(f.expected[0:2], f.expected[4:6], []multihash.Multihash{unixfs.EmptyDirNode().Cid().Hash()})
	for range 2 {
		require.ErrorContains(t, runSync(), damaged.Cid().String())
		requireSavedKeys(t, announcer, expected...)
	}

	require.NoError(t, f.Blocks.Put(t.Context(), damaged))
	require.NoError(t, runSync())
	roots, _ := f.FormerRoots.readRoots()
	require.NotContains(t, roots, unpinned.Cid())
}

func TestListingOmitsPinWhoseBlockWasDeleted(t *testing.T) {
	for strategy, mode := range map[string]pin.Mode{"roots": pin.Recursive, "pinned": pin.Direct} {
		f := newRepositoryFixture(t, strategy)
		kept, deleted := f.addDirectory().Cid(), f.addDirectory().Cid()
		require.NoError(t, f.pinner.PinWithMode(t.Context(), kept, mode, ""))
		require.NoError(t, f.pinner.PinWithMode(t.Context(), deleted, mode, ""))
		require.NoError(t, f.Blocks.DeleteBlock(t.Context(), deleted))

		keys, err := f.collectKeys(nil)

		require.NoError(t, err, strategy)
		require.Contains(t, keys, kept.Hash(), strategy)
		require.NotContains(t, keys, deleted.Hash(), strategy)
	}
}

// blockingService refuses to add the block blocked, as Kubo does for one on a denylist.
type blockingService struct {
	blockservice.BlockService
	blocked cid.Cid
}

func (s *blockingService) AddBlock(ctx context.Context, added blocks.Block) error {
	if added.Cid() == s.blocked {
		return nopfs.StatusResponse{Cid: s.blocked, Status: nopfs.StatusBlocked}.ToError()
	}
	return s.BlockService.AddBlock(ctx, added)
}

// blockMFSDirectory returns an MFS with the blocked, cached directory site and an import that was never flushed, as after `ipfs add --to-files`.
func blockMFSDirectory(t *testing.T) (f *repositoryFixture, site format.Node) {
	f = newRepositoryFixture(t, "mfs")
	imported, service := f.addDirectory(), &blockingService{BlockService: blockservice.New(f.Blocks, nil)}
	site = f.addDirectory()
	var err error
	f.MFSRoot, err = mfs.NewRoot(t.Context(), wrapDAGService(nil, service, f.MFSReader, denylists{blocker: &nopfs.Blocker{}}), unixfs.EmptyDirNode(), nil, nil)
	require.NoError(t, err)
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/site", site))
	_, err = mfs.Lookup(f.MFSRoot, "/site")
	require.NoError(t, err)
	published, err := f.MFSRoot.GetDirectory().GetNode()
	require.NoError(t, err)
	require.NoError(t, f.store.Put(t.Context(), node.FilesRootDatastoreKey, published.Cid().Bytes()))
	require.NoError(t, mfs.PutNode(f.MFSRoot, "/import", imported))
	service.blocked = site.Cid()
	return f, site
}

func TestListingIsCompleteBesideABlockedMFSDirectory(t *testing.T) {
	f, site := blockMFSDirectory(t)
	f.requireCompleteListing(nil)
	require.ErrorAs(t, mfs.PutNode(f.MFSRoot, "/copy", site), new(*nopfs.StatusError), "outside a listing the denylist applies as before")
}

func TestListingBesideABlockedMFSDirectoryOmitsNoImportWithoutAnError(t *testing.T) {
	f, site := blockMFSDirectory(t)
	require.NoError(t, f.Blocks.DeleteBlock(t.Context(), site.Cid()))
	_, err := f.collectKeys(nil)
	require.ErrorAs(t, err, new(*nopfs.StatusError))
	require.NotErrorAs(t, err, new(unreadableBlockError), "a sync may skip that error and remove the unlisted keys")
}
