package kubo

import (
	"cmp"
	"context"
	"fmt"
	"iter"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/dag/walker"
	"github.com/ipfs/boxo/datastore/dshelp"
	"github.com/ipfs/boxo/filestore"
	"github.com/ipfs/boxo/mfs"
	pin "github.com/ipfs/boxo/pinning/pinner"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/namespace"
	"github.com/ipfs/go-datastore/query"
	"github.com/ipfs/kubo/config"
	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"
)

// strategyLister lists the keys of Provide.Strategy that no denylist blocks. It replaces Kubo's own listings,
// which only log an error, and read the datastore in goroutines that nothing waits for.
type strategyLister struct {
	fx.In
	Config    *config.Config
	Datastore datastore.Datastore
	Blocks    blockstore.Blockstore
	Pinner    pin.Pinner
	MFSRoot   *mfs.Root
	Blocker   *nopfs.Blocker `optional:"true"`
}

// listKeys is an adapter.KeySource. It lists all keys that it can reach before it yields the first error.
func (s strategyLister) listKeys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stopped, blocked := false, denylists{s.Blocker}.loadSnapshot()
		l := &listing{strategyLister: s, emit: func(key multihash.Multihash) {
			if stopped = stopped || !blocked.isKeyBlocked(key) && !yield(key, nil); stopped {
				cancel()
			}
		}}
		l.listStrategy(ctx)
		if err := cmp.Or(ctx.Err(), l.firstErr); err != nil && !stopped {
			yield(nil, err)
		}
	}
}

// listing is one pass over the keys.
type listing struct {
	strategyLister
	emit     func(multihash.Multihash)
	visited  walker.VisitedTracker
	firstErr error
}

// recordError marks the listing as incomplete if err is not nil.
func (l *listing) recordError(operation string, err error) {
	if err != nil && l.firstErr == nil {
		l.firstErr = fmt.Errorf("%s: %w", operation, err)
	}
}

func (l *listing) listStrategy(ctx context.Context) {
	strategy := getStrategy(l.Config)
	if strategy&config.ProvideStrategyAll != 0 {
		l.recordError("list blockstore", l.listNamespace(ctx, blockstore.BlockPrefix))
		if l.Config.Experimental.FilestoreEnabled || l.Config.Experimental.UrlstoreEnabled {
			l.recordError("list filestore", l.listNamespace(ctx, filestore.FilestorePrefix))
		}
		return
	}
	if l.visited, l.firstErr = l.newTracker(strategy); l.firstErr != nil {
		return
	}
	onlyEntities := strategy&config.ProvideStrategyEntities != 0
	emitRoot := func(root cid.Cid) { l.emit(root.Hash()) }
	visitRecursivePin := emitRoot
	if strategy&config.ProvideStrategyPinned != 0 {
		visitRecursivePin = func(root cid.Cid) { l.walkDAG(ctx, root, walkOptions{onlyEntities: onlyEntities}) }
	}
	if strategy&(config.ProvideStrategyPinned|config.ProvideStrategyRoots) != 0 {
		l.listPins(l.Pinner.RecursiveKeys(ctx, false), visitRecursivePin)
		l.listPins(l.Pinner.DirectKeys(ctx, false), emitRoot)
	}
	// MFS is last, because a file that was visited without its chunks would hide them from a pin's walk.
	if strategy&config.ProvideStrategyMFS != 0 {
		// Kubo lists the chunks of MFS files only under +unique.
		options := walkOptions{onlyEntities: onlyEntities || strategy&config.ProvideStrategyUnique == 0, allowMissing: true}
		l.recordError("list MFS", l.walkMFS(ctx, options))
	}
}

func (l *listing) newTracker(strategy config.ProvideStrategy) (walker.VisitedTracker, error) {
	if strategy&config.ProvideStrategyUnique == 0 {
		return walker.NewMapTracker(), nil
	}
	return walker.NewBloomTracker(walker.DefaultBloomInitialCapacity, uint(l.Config.Provide.BloomFPRate.WithDefault(config.DefaultProvideBloomFPRate)))
}

func (l *listing) listNamespace(ctx context.Context, prefix datastore.Key) error {
	for entry, err := range datastore.QueryIter(ctx, namespace.Wrap(l.Datastore, prefix), query.Query{KeysOnly: true}) {
		if err != nil {
			return err
		}
		// An entry with any other name is not a block.
		if key, err := dshelp.DsKeyToMultihash(datastore.RawKey(entry.Key)); err == nil {
			l.emit(key)
		}
	}
	return nil
}

// listPins reads pins until the pinner closes the channel, so the pinner's goroutine has left the datastore.
func (l *listing) listPins(pins <-chan pin.StreamedPin, visit func(root cid.Cid)) {
	for streamed := range pins {
		if l.recordError("list pins", streamed.Err); streamed.Err == nil {
			visit(streamed.Pin.Key)
		}
	}
}

func (l *listing) walkMFS(ctx context.Context, options walkOptions) error {
	if err := l.MFSRoot.FlushMemFree(ctx); err != nil {
		return err
	}
	root, err := l.MFSRoot.GetDirectory().GetNode()
	if err == nil {
		l.walkDAG(ctx, root.Cid(), options)
	}
	return err
}

type walkOptions struct {
	// onlyEntities omits the chunks of files.
	onlyEntities bool
	// allowMissing skips blocks that are not stored, which MFS may link to.
	allowMissing bool
}

func (l *listing) walkDAG(ctx context.Context, root cid.Cid, options walkOptions) {
	readNode := walker.NodeFetcherFromBlockstore(l.Blocks)
	for stack := []cid.Cid{root}; len(stack) > 0 && ctx.Err() == nil; {
		block := stack[len(stack)-1]
		links, err := l.visitBlock(ctx, block, readNode, options)
		if err != nil {
			l.recordError(fmt.Sprintf("read block %s under %s", block, root), err)
		}
		stack = append(stack[:len(stack)-1], links...)
	}
}

// visitBlock emits block if it is stored, and returns the links that the walk follows.
func (l *listing) visitBlock(ctx context.Context, block cid.Cid, readNode walker.NodeFetcher, options walkOptions) ([]cid.Cid, error) {
	// A raw block has no links, so it is neither read nor remembered.
	isRaw := block.Type() == cid.Raw
	if !isRaw && !l.visited.Visit(block) {
		return nil, nil
	}
	stored, err := l.Blocks.Has(ctx, block)
	if stored {
		l.emit(block.Hash())
	}
	if err != nil || isRaw || !stored && options.allowMissing {
		return nil, err
	}
	links, entity, err := readNode(ctx, block)
	if options.onlyEntities && entity == walker.EntityFile {
		return nil, err
	}
	return links, err
}
