package engine

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sort"
	"sync"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	// minTurnKeys lets a small transfer finish in one turn.
	minTurnKeys = 128
	// maxReadTurns is the turns after which ReadKeys returns the keys that it has, so that its stream does not go idle.
	maxReadTurns = 8
)

// keyLists holds *[][]byte values without elements, for keySource.keys.
var keyLists = sync.Pool{New: func() any { return new([][]byte) }}

// keySource reads the keys of disjoint selections. Every read goes to the
// store, so it never returns a removed key and pins nothing while a peer is slow.
type keySource struct {
	engine     *Engine
	selections []ledger.Selection
	positions  keyspace.Set // the union of selections
	spans      scanSpans
	upTo       ledger.Sequence // the highest UpTo of selections
	turnKeys   int             // how many more keys may be read without a new turn
	keys       [][]byte
	// turnCount counts the turns of the current ReadKeys.
	turnCount int
	order     *readOrder
	// mayReorder reports whether the next keys may be out of keyspace order. If it is nil, they may not.
	mayReorder func() bool
}

// newKeySource returns a source that the caller closes.
func (e *Engine) newKeySource(selections []ledger.Selection) *keySource {
	source := &keySource{engine: e, selections: selections, positions: ledger.JoinPositions(selections), keys: *keyLists.Get().(*[][]byte)}
	for _, selection := range selections {
		source.upTo = max(source.upTo, selection.UpTo)
	}
	source.order, source.spans = newReadOrder(source.positions), planScanSpans(selections, source.positions)
	return source
}

// close invalidates the last result of ReadKeys.
func (s *keySource) close() {
	clear(s.keys)
	keyLists.Put(new(s.keys[:0]))
	s.keys = nil
}

// ReadKeys implements keyReader.
func (s *keySource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	if s.turnKeys <= 0 {
		s.engine.config.Scheduler.Yield(priority.Transfer)
		s.turnKeys = minTurnKeys
	}
	// A stale element would retain the whole batch of its key.
	clear(s.keys)
	s.keys, s.turnCount = s.keys[:0], 1
	index := 0
	if after != nil {
		start := keyspace.Locate(after)
		if index = s.order.findSegment(start); index < 0 {
			return nil, fmt.Errorf("read after key %x, which the source has not returned", after)
		}
		if err := s.scanRange(keyspace.Range{First: start, Last: s.order.segments[index].Last}, after, limit); err != nil {
			return nil, err
		}
		index++
	}
	for ; s.needsKeys(limit); index++ {
		keyRange, isFound, err := s.getNextRange(index)
		if isFound {
			err = s.scanRange(keyRange, nil, limit)
		}
		if err != nil {
			return nil, err
		} else if !isFound {
			break
		}
		// The range may have extended the previous segment.
		index = min(index, len(s.order.segments)-1)
	}
	s.turnKeys -= len(s.keys)
	return s.keys, nil
}

// getNextRange returns the segment at index, or else extends the order.
func (s *keySource) getNextRange(index int) (keyRange keyspace.Range, isFound bool, err error) {
	switch {
	case index < len(s.order.segments):
		return s.order.segments[index], true, nil
	case s.mayReorder != nil && s.mayReorder():
		keyRange, isFound, err = s.order.chooseBatch(s)
	default:
		// A source that may be reordered later commits to one batch at a time.
		if keyRange, isFound = s.order.findGap(0); isFound && s.mayReorder != nil {
			keyRange.Last, err = s.loadBatch(keyRange)
		}
	}
	if isFound = isFound && err == nil; isFound {
		s.order.addSegment(keyRange)
	}
	return keyRange, isFound, err
}

func (s *keySource) needsKeys(limit int) bool {
	return len(s.keys) == 0 || len(s.keys) < limit && s.turnCount < maxReadTurns
}

func (s *keySource) yieldTurn() {
	s.turnCount++
	s.engine.config.Scheduler.Yield(priority.Transfer)
}

func (s *keySource) scanBatches(keyRange keyspace.Range, visit func(keystore.Batch) bool) error {
	needsMore := true
	for part, after := range s.spans.splitRange(keyRange) {
		err := s.engine.config.Keys.ScanUpTo(part, after, keystore.Sequence(s.upTo), s.yieldTurn, func(page keystore.Batch) bool {
			needsMore = visit(page)
			return needsMore
		})
		if err != nil || !needsMore {
			return err
		}
	}
	return nil
}

// scanRange collects the selected keys of keyRange for as long as needsKeys is true. At the first position it takes only those that follow after.
func (s *keySource) scanRange(keyRange keyspace.Range, after []byte, limit int) error {
	for from, more := s.positions.FindNext(keyRange.First); more && from <= keyRange.Last && s.needsKeys(limit); {
		more = false
		err := s.scanBatches(keyspace.Range{First: from, Last: keyRange.Last}, func(page keystore.Batch) bool {
			s.collectKeys(page, sort.Search(page.Len(), func(index int) bool {
				return page.Position(index) > keyRange.First || bytes.Compare(page.Key(index), after) > 0
			}), limit)
			if end := page.Position(page.Len() - 1); !s.positions.Contains(end) {
				// The page ends in a gap of the selections: seek past it.
				from, more = s.positions.FindNext(end)
				return false
			}
			return s.needsKeys(limit)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *keySource) findCached(keyRange keyspace.Range) (keyspace.Range, bool) {
	for part, after := range s.spans.splitRange(keyRange) {
		if cached, isCached := s.engine.config.Keys.FindCachedRange(part, after, keystore.Sequence(s.upTo)); isCached {
			return cached, true
		}
	}
	return keyspace.Range{}, false
}

func (s *keySource) loadBatch(keyRange keyspace.Range) (keyspace.Position, error) {
	last := keyRange.Last
	err := s.scanBatches(keyRange, func(page keystore.Batch) bool {
		last = page.Position(page.Len() - 1)
		return false
	})
	return last, err
}

// collectKeys appends the selected keys of page from index on, until there are limit.
func (s *keySource) collectKeys(page keystore.Batch, index, limit int) {
	s.keys = slices.Grow(s.keys, min(page.Len()-index, limit-len(s.keys)))
	keys := s.keys[:len(s.keys):min(cap(s.keys), limit)]
	for index < page.Len() && len(keys) < limit {
		selection, runLast := s.findSelection(page.Position(index))
		keys, index = page.AppendKeys(keys, index, runLast, keystore.Sequence(selection.After), keystore.Sequence(selection.UpTo))
	}
	s.keys = s.keys[:len(keys)]
}

// findSelection returns the selection that contains position, or an empty one,
// and a position up to which the answer stays the same.
func (s *keySource) findSelection(position keyspace.Position) (ledger.Selection, keyspace.Position) {
	gapLast := keyspace.FullRange().Last
	for _, selection := range s.selections {
		member, last := selection.Positions.FindRun(position)
		if member {
			return selection, last
		}
		gapLast = min(gapLast, last)
	}
	return ledger.Selection{}, gapLast
}

// positionSource reads the keys at a sorted list of positions.
type positionSource struct {
	store     KeyReader
	positions []keyspace.Position
}

// ReadKeys implements keyReader.
func (s positionSource) ReadKeys(after []byte, limit int) (keys [][]byte, err error) {
	var start keyspace.Position
	if after != nil {
		start = keyspace.Locate(after)
	}
	for next, _ := slices.BinarySearch(s.positions, start); next < len(s.positions) && len(keys) < limit && err == nil; next++ {
		position := s.positions[next]
		err = s.store.ScanUpTo(keyspace.Range{First: position, Last: position}, 0, math.MaxUint64, func() {}, func(page keystore.Batch) bool {
			for index := 0; index < page.Len() && len(keys) < limit; index++ {
				if position > start || bytes.Compare(page.Key(index), after) > 0 {
					keys = append(keys, page.Key(index))
				}
			}
			return len(keys) < limit
		})
	}
	return keys, err
}

// findFirstKey returns the first key of selection in keyRange, or nil.
func findFirstKey(store KeyReader, selection ledger.Selection, keyRange keyspace.Range) ([]byte, error) {
	keyRange.Last = min(keyRange.Last, selection.Positions.Bounds().Range().Last)
	for {
		first, found := selection.Positions.FindNext(keyRange.First)
		if !found || first > keyRange.Last {
			return nil, nil
		}
		inGap := false
		key, err := store.First(keyspace.Range{First: first, Last: keyRange.Last}, keystore.Sequence(selection.After),
			func(position keyspace.Position, sequence keystore.Sequence) bool {
				keyRange.First, inGap = position, !selection.Positions.Contains(position)
				return inGap || ledger.Sequence(sequence) <= selection.UpTo
			})
		if err != nil {
			return nil, wrapStoreError(err)
		}
		if !inGap {
			return key, nil
		}
	}
}

// wrapStoreError marks a keystore error as no fault of the peer.
func wrapStoreError(err error) error {
	return fmt.Errorf("%w: read keystore: %w", transport.ErrLocal, err)
}

// keysPerTurn is how many keys of a snapshot are visited between two yields.
const keysPerTurn = 2048

// yieldingSnapshot gives the scans of a renewal the priority of a transfer.
type yieldingSnapshot struct {
	transport.PartialSnapshot
	scheduler *priority.Scheduler
}

// ScanKeys implements transport.Snapshot.
func (s yieldingSnapshot) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	keyCount := 0
	return s.PartialSnapshot.ScanKeys(keyRange, func(position keyspace.Position, key []byte) bool {
		if keyCount++; keyCount%keysPerTurn == 0 {
			s.scheduler.Yield(priority.Transfer)
		}
		return visit(position, key)
	})
}
