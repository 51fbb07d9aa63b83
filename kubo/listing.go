package kubo

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"

	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/dag/walker"
	"github.com/ipfs/boxo/datastore/dshelp"
	"github.com/ipfs/boxo/filestore"
	"github.com/ipfs/boxo/mfs"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/namespace"
	"github.com/ipfs/go-datastore/query"
	format "github.com/ipfs/go-ipld-format"
	"github.com/ipfs/kubo/config"
	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// maxListingPasses bounds how often a listing follows roots that change while blocks are deleted.
const maxListingPasses = 8

// strategyLister lists the keys of Provide.Strategy that no denylist blocks. It replaces Kubo's own listings,
// which only log an error, and read the datastore in goroutines that nothing waits for.
type strategyLister struct {
	fx.In `ignore-unexported:"true"`

	Config      *config.Config
	Datastore   datastore.Datastore
	Blocks      blockstore.Blockstore
	Repins      *repinTracker
	MFSRoot     *mfs.Root
	MFSReader   *mfsRootReader
	FormerRoots *formerRoots
	Denylists   denylists
	Marker      *syncMarker
	// onWithheld, unless nil, receives each block that a denylist keeps out of a listing.
	onWithheld func(cid.Cid)
}

// listKeys is an adapter.KeySource, given the node's saved keys. It lists all keys that it can reach before it yields the first error.
func (s strategyLister) listKeys(ctx context.Context, listSaved adapter.KeySource) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stopped, blocked := false, s.Denylists.loadSnapshot()
		l := &listing{strategyLister: s, emit: func(block cid.Cid) {
			if !stopped && blocked.isWithheld(block) {
				if s.onWithheld != nil {
					s.onWithheld(block)
				}
			} else if stopped = stopped || !yield(block.Hash(), nil); stopped {
				cancel()
			}
		}}
		formerRoots, deleteFormerRoots := s.FormerRoots.readRoots()
		l.listStrategy(ctx, listSaved)
		err := cmp.Or(ctx.Err(), l.firstErr)
		if err == nil && l.unreadableErr != nil {
			err = unreadableBlockError{l.unreadableErr, l.findFormerKeys(ctx, formerRoots)}
		}
		if err == nil {
			deleteFormerRoots()
		} else if !stopped {
			yield(nil, err)
		}
	}
}

// findFormerKeys returns the digests of the keys that roots reach through no node of the finished listing.
func (l *listing) findFormerKeys(ctx context.Context, roots []cid.Cid) *digestSet {
	digests := digestSet{}
	former := &listing{strategyLister: l.strategyLister, visited: l.visited, emit: func(block cid.Cid) { digests[digestKey(block.Hash())] = true }}
	for _, root := range roots {
		former.walkDAG(ctx, root, walkOptions{allowMissing: true})
	}
	return &digests
}

// listing is one pass over the keys.
type listing struct {
	strategyLister
	emit     func(cid.Cid)
	visited  visitedSet
	firstErr error
	// unreadableErr is the first error for a missing or damaged block, and firstErr the first other error.
	unreadableErr error
	// missing has the skipped blocks that may have links, and missingCount counts its additions.
	missing      []missingBlock
	missingCount int
}

type missingBlock struct {
	block   cid.Cid
	options walkOptions
}

// unreadableBlockError ends a listing that is complete but for the links of missing or damaged blocks.
type unreadableBlockError struct {
	error
	// formerKeys has the digestKey of each key below formerRoots that the listing may have omitted. As a pointer it keeps the error comparable.
	formerKeys *digestSet
}

type digestSet map[[16]byte]bool

// recordError marks the listing as incomplete if err is not nil.
func (l *listing) recordError(operation string, err error) {
	if err != nil && l.firstErr == nil {
		l.firstErr = fmt.Errorf("%s: %w", operation, err)
	}
}

func (l *listing) listStrategy(ctx context.Context, listSaved adapter.KeySource) {
	strategy := getStrategy(l.Config)
	if strategy&config.ProvideStrategyAll != 0 {
		l.listAllBlocks(ctx, listSaved)
		return
	}
	l.visited = visitedSet{}
	// Content can move while the roots are read, and garbage collection can delete the old nodes above content that stays.
	// So the current roots are walked again until a further pass skips no new block, or runs beside no deletion.
	// Each pass reads only the nodes that are new.
	l.walkRoots(ctx, strategy)
	for range maxListingPasses - 1 {
		missingCount, deletionCount := l.missingCount, l.Marker.addedCount.Load()
		if l.walkRoots(ctx, strategy); l.missingCount == missingCount || l.Marker.addedCount.Load() == deletionCount {
			return
		}
	}
	l.recordError("list MFS", fmt.Errorf("each of %d passes met further missing blocks", maxListingPasses))
}

// walkRoots reads all roots of strategy, and then walks them.
func (l *listing) walkRoots(ctx context.Context, strategy config.ProvideStrategy) {
	if ctx.Err() != nil {
		return
	}
	var pins pinSet
	var mfsRoot format.Node
	var err error
	if strategy&(config.ProvideStrategyPinned|config.ProvideStrategyRoots) != 0 {
		pins, err = l.Repins.readPins(ctx, l.Datastore)
		l.recordError("list pins", err)
	}
	if strategy&config.ProvideStrategyMFS != 0 {
		mfsRoot, err = l.MFSReader.readRoot(l.MFSRoot)
		l.recordError("list MFS", err)
	}
	l.retryMissingBlocks(ctx)
	onlyEntities := strategy&config.ProvideStrategyEntities != 0
	for index, root := range slices.Concat(pins.recursive, pins.repinned) {
		if strategy&config.ProvideStrategyPinned != 0 {
			l.walkDAG(ctx, root, walkOptions{onlyEntities: onlyEntities, allowMissing: index >= len(pins.recursive)})
		} else {
			l.emitStoredRoot(ctx, root)
		}
	}
	for _, root := range pins.direct {
		l.emitStoredRoot(ctx, root)
	}
	// MFS is last, so that a pinned node in it is read once.
	if mfsRoot != nil {
		l.FormerRoots.addRoot(mfsRoot.Cid())
		// Kubo lists the chunks of MFS files only under +unique.
		l.walkDAG(ctx, mfsRoot.Cid(), walkOptions{onlyEntities: onlyEntities || strategy&config.ProvideStrategyUnique == 0, allowMissing: true})
	}
}

// emitStoredRoot omits a pin whose block was deleted below the pinner, as by `ipfs repo verify --drop`.
func (l *listing) emitStoredRoot(ctx context.Context, root cid.Cid) {
	stored, err := uncachedBlocks{l.Blocks, l.Datastore}.Has(ctx, root)
	if l.recordError("look up block "+root.String(), err); stored {
		l.emit(root)
	}
}

// retryMissingBlocks walks the skipped blocks that are stored again. A root that links to one may have been visited.
func (l *listing) retryMissingBlocks(ctx context.Context) {
	// All lookups precede the walks, so that they follow the read of the roots closely.
	var returned []missingBlock
	l.missing = slices.DeleteFunc(l.missing, func(missing missingBlock) bool {
		stored, err := uncachedBlocks{l.Blocks, l.Datastore}.Has(ctx, missing.block)
		if l.recordError("look up block "+missing.block.String(), err); stored {
			returned = append(returned, missing)
		}
		return stored
	})
	for _, missing := range returned {
		l.visited.forgetBlock(missing.block)
		l.walkDAG(ctx, missing.block, missing.options)
	}
}

// listAllBlocks lists the datastore, whose query may end early without an error. It therefore looks up each saved key that the query has omitted.
func (l *listing) listAllBlocks(ctx context.Context, listSaved adapter.KeySource) {
	prefixes, difference := []datastore.Key{blockstore.BlockPrefix}, newKeyDifference()
	if l.Config.Experimental.FilestoreEnabled || l.Config.Experimental.UrlstoreEnabled {
		prefixes = append(prefixes, filestore.FilestorePrefix)
	}
	for _, prefix := range prefixes {
		l.recordError("list "+prefix.String(), l.listNamespace(ctx, prefix, difference))
	}
	l.recordError("look up unlisted blocks", difference.visitUnlistedKeys(ctx, listSaved, func(key multihash.Multihash) error {
		stored, err := isStored(ctx, l.Datastore, prefixes, key)
		if stored {
			l.emit(cid.NewCidV1(cid.Raw, key))
		}
		return err
	}))
}

func (l *listing) listNamespace(ctx context.Context, prefix datastore.Key, difference keyDifference) error {
	for entry, err := range datastore.QueryIter(ctx, namespace.Wrap(l.Datastore, prefix), query.Query{KeysOnly: true}) {
		if err != nil {
			return err
		}
		// An entry with any other name is not a block.
		if key, err := dshelp.DsKeyToMultihash(datastore.RawKey(entry.Key)); err == nil {
			difference.addListedKey(key)
			l.emit(cid.NewCidV1(cid.Raw, key))
		}
	}
	return nil
}

type walkOptions struct {
	// onlyEntities omits the chunks of files.
	onlyEntities bool
	// allowMissing skips blocks that are not stored, which MFS may link to.
	allowMissing bool
}

func (l *listing) walkDAG(ctx context.Context, root cid.Cid, options walkOptions) {
	readNode := walker.NodeFetcherFromBlockstore(l.Blocks)
	type edge struct{ parent, block cid.Cid }
	for stack := []edge{{block: root}}; len(stack) > 0 && ctx.Err() == nil; {
		parent, block := stack[len(stack)-1].parent, stack[len(stack)-1].block
		links, err := l.visitBlock(ctx, parent, block, readNode, options)
		if err != nil && !durable.IsDataLoss(err) {
			l.recordError(fmt.Sprintf("read block %s under %s", block, root), err)
		} else if err != nil && l.unreadableErr == nil {
			l.unreadableErr = fmt.Errorf("read block %s under %s: %w", block, root, err)
		}
		stack = stack[:len(stack)-1]
		for _, link := range links {
			stack = append(stack, edge{block, link})
		}
	}
}

// visitBlock emits block if it is stored, and returns the links that the walk follows.
func (l *listing) visitBlock(ctx context.Context, parent, block cid.Cid, readNode walker.NodeFetcher, options walkOptions) ([]cid.Cid, error) {
	// A raw block has no links, so it is neither read nor remembered.
	isRaw := block.Type() == cid.Raw
	if !isRaw && !l.visited.visitBlock(block, !options.onlyEntities) {
		return nil, nil
	}
	stored, err := uncachedBlocks{l.Blocks, l.Datastore}.Has(ctx, block)
	if stored {
		l.emit(block)
	}
	if err != nil || isRaw {
		return nil, err
	}
	links, entity, err := readNode(ctx, block)
	if options.allowMissing && format.IsNotFound(err) {
		l.missing = append(l.missing, missingBlock{block, options})
		l.missingCount++
		return nil, nil
	}
	// The lookup above has decided about the block's own key.
	if err != nil && durable.IsDataLoss(err) && isLeafOf(ctx, l.Blocks, parent, block) {
		return nil, nil
	}
	if options.onlyEntities && entity == walker.EntityFile {
		return nil, err
	}
	return links, err
}
