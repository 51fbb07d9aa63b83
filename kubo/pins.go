package kubo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	pin "github.com/ipfs/boxo/pinning/pinner"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/go-datastore"
	"github.com/ipfs/go-datastore/query"
	format "github.com/ipfs/go-ipld-format"
	"github.com/multiformats/go-multibase"
)

// The keys of the pins in a Kubo repository. An index key continues with the pin's CID in a multibase, a slash and the pin's ID.
const (
	pinsPrefix           = "/pins"
	directIndexPrefix    = "/pins/index/cidDindex/"
	recursiveIndexPrefix = "/pins/index/cidRindex/"
	// pinStateKey is written before the first pin, and sorts after the indexes.
	pinStateKey = "/pins/state/dirty"
)

// pinSet is the pins at one instant.
type pinSet struct {
	recursive, direct []cid.Cid
	// repinned has the roots whose pin is being replaced. Blocks below them may still be missing.
	repinned []cid.Cid
}

// repinTracker knows the pinned roots that are being pinned again. The pinner deletes such a pin, walks the DAG and then adds the new one.
type repinTracker struct {
	mutex      sync.Mutex
	callCounts map[cid.Cid]int
}

func newRepinTracker() *repinTracker { return &repinTracker{callCounts: map[cid.Cid]int{}} }

func (t *repinTracker) addCalls(root cid.Cid, delta int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.callCounts[root] += delta; t.callCounts[root] == 0 {
		delete(t.callCounts, root)
	}
}

// readPins returns every pin, or an error. The pinner's own listing ends without an
// error at a failed read, because the LevelDB datastore drops its iterator's error.
func (t *repinTracker) readPins(ctx context.Context, store datastore.Datastore) (pins pinSet, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pins.repinned = slices.Collect(maps.Keys(t.callCounts))
	expectsState, err := store.Has(ctx, datastore.NewKey(pinStateKey))
	if err != nil {
		return pins, err
	}
	for entry, err := range datastore.QueryIter(ctx, store, query.Query{Prefix: pinsPrefix, KeysOnly: true}) {
		if rest, isRecursive := strings.CutPrefix(entry.Key, recursiveIndexPrefix); err == nil && isRecursive {
			pins.recursive, err = appendIndexedCID(pins.recursive, rest)
		} else if rest, isDirect := strings.CutPrefix(entry.Key, directIndexPrefix); err == nil && isDirect {
			pins.direct, err = appendIndexedCID(pins.direct, rest)
		}
		if err != nil {
			return pins, err
		}
		expectsState = expectsState && entry.Key != pinStateKey
	}
	if expectsState {
		return pins, errors.New("the datastore's query ended before its last key, as after a failed read")
	}
	return pins, nil
}

func appendIndexedCID(roots []cid.Cid, indexKey string) ([]cid.Cid, error) {
	encoded, _, _ := strings.Cut(indexKey, "/")
	_, binary, decodeErr := multibase.Decode(encoded)
	root, castErr := cid.Cast(binary)
	if err := errors.Join(decodeErr, castErr); err != nil {
		return roots, fmt.Errorf("parse index key %q: %w", indexKey, err)
	}
	return append(roots, root), nil
}

// trackedPinner reports to a repinTracker.
type trackedPinner struct {
	pin.Pinner
	tracker *repinTracker
}

func trackRepins(pinner pin.Pinner, tracker *repinTracker) pin.Pinner {
	return trackedPinner{pinner, tracker}
}

func (p trackedPinner) Pin(ctx context.Context, root format.Node, isRecursive bool, name string) error {
	return p.runTracked(ctx, root.Cid(), func() error { return p.Pinner.Pin(ctx, root, isRecursive, name) })
}

func (p trackedPinner) PinWithMode(ctx context.Context, root cid.Cid, mode pin.Mode, name string) error {
	return p.runTracked(ctx, root, func() error { return p.Pinner.PinWithMode(ctx, root, mode, name) })
}

func (p trackedPinner) runTracked(ctx context.Context, root cid.Cid, addPin func() error) error {
	for _, mode := range []pin.Mode{pin.Recursive, pin.Direct} {
		if _, isPinned, err := p.IsPinnedWithType(ctx, root, mode); isPinned || err != nil {
			p.tracker.addCalls(root, 1)
			defer p.tracker.addCalls(root, -1)
		}
	}
	return addPin()
}
