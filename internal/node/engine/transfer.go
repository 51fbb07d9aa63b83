package engine

import (
	"bytes"
	"context"
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

const (
	// minReorderedRecords is the size of a visit below which all transfers in progress fit the keystore's cache.
	minReorderedRecords = 16 << 10
	// firstFlightKeys is credited to the pace of a transfer, whose first round trips carry few records.
	firstFlightKeys = 4 << 10
)

// sendChunk sends chunk until it ends or reaches a limit, and returns what the peer acknowledged, also after an error.
// visitRecordCount estimates the records of the whole visit.
func (e *Engine) sendChunk(ctx context.Context, session transport.Session, chunk scheduler.Chunk, visitRecordCount int) (progress scheduler.Progress, err error) {
	e.storeAddrsDigest()
	if chunk.MayRenew && session.CanRenew() {
		progress, err = e.renewChunk(ctx, session, chunk)
	} else {
		progress, err = e.announceChunk(ctx, session, chunk, visitRecordCount)
	}
	pruner, isPruner := session.(transport.Pruner)
	// After an error the session may have no connection.
	progress.CanPrune = err == nil && isPruner && session.CanRenew()
	if progress.IsPruned = chunk.NeedsPrune && progress.CanPrune && !progress.IsReconciled && !progress.Positions.IsEmpty(); progress.IsPruned {
		// The records outside the scope are those of other shards.
		inScope := progress.Positions.Intersect(e.config.Planner.Scope.Range().Set())
		err = pruner.Prune(ctx, inScope.Cover(transport.MaxRenewalPrefixes), SavedKeys{e.config.Keys, e.config.Scheduler}.OpenSnapshot)
	}
	return progress, err
}

// announceChunk sends a record for each key of chunk, up to its limits.
func (e *Engine) announceChunk(ctx context.Context, session transport.Session, chunk scheduler.Chunk, visitRecordCount int) (scheduler.Progress, error) {
	selected, startedAt := e.newKeySource(chunk.Selections), time.Now()
	defer selected.close()
	source := &chunkSource{engine: e, keys: selected, keyLimit: int(chunk.KeyLimit), deadline: startedAt.Add(chunk.TimeLimit)}
	// The planner finds the last new record of a renewal by its position.
	isReorderable := len(chunk.Changes) == 0 && visitRecordCount >= minReorderedRecords && (source.keyLimit == 0 || source.keyLimit >= visitRecordCount)
	if chunk.KeyPositions != nil {
		source.keys = positionSource{e.config.Keys, chunk.KeyPositions}
	} else if isReorderable {
		// A reordered chunk that ends early leaves a fragmented ledger, so the transfer must be on course for its deadline.
		selected.mayReorder = func() bool {
			expectedCount := float64(visitRecordCount) * time.Since(startedAt).Seconds() / chunk.TimeLimit.Seconds()
			return source.allowsAnyOrder && float64(source.readCount+firstFlightKeys) >= expectedCount
		}
	}
	err := session.Announce(ctx, source)
	progress := scheduler.Progress{RecordCount: source.recordCount, HasRedialed: source.hasRedialed, RedialedAfter: source.redialedAfter}
	if source.lastAcknowledged != nil {
		progress.LastRecord = new(keyspace.Locate(source.lastAcknowledged))
	}
	if lister, mayReject := session.(transport.HashRejectionLister); mayReject {
		progress.HashRejections = lister.ListHashRejections()
	}
	switch {
	case err == nil && !source.isCut:
		progress.Positions = chunk.Positions
	case source.lastAcknowledged == nil:
	default:
		last := keyspace.Locate(source.lastAcknowledged)
		unsent := keyspace.Range{First: last, Last: math.MaxUint32}.Set()
		if source.keys == selected {
			unsent = selected.order.selectUnread(last)
		}
		// After an error, further keys may share the position of the last acknowledged one.
		if err == nil {
			unsent = unsent.Subtract(keyspace.Range{First: last, Last: last}.Set())
		}
		progress.Positions = chunk.Positions.Subtract(unsent)
	}
	return progress, err
}

// renewChunk renews chunk by digest, wholly or not at all.
func (e *Engine) renewChunk(ctx context.Context, session transport.Session, chunk scheduler.Chunk) (scheduler.Progress, error) {
	selected := e.newKeySource(chunk.Changes)
	defer selected.close()
	changes := &chunkSource{engine: e, keys: selected}
	err := session.Renew(ctx, transport.Renewal{Prefixes: chunk.Positions.Cover(transport.MaxRenewalPrefixes), Changes: changes, OpenSnapshot: SavedKeys{e.config.Keys, e.config.Scheduler}.OpenSnapshot})
	if err != nil {
		return scheduler.Progress{RecordCount: changes.recordCount}, err
	}
	e.Counters.Renewals.Add(1)
	return scheduler.Progress{Positions: chunk.Positions, RecordCount: changes.recordCount, IsReconciled: true}, nil
}

// keyReader is the reading half of transport.KeySource.
type keyReader interface {
	ReadKeys(after []byte, limit int) ([][]byte, error)
}

// chunkSource is a transport.KeySource that ends at keyLimit or deadline, unless they are zero, after the keys of a whole position.
type chunkSource struct {
	engine   *Engine
	keys     keyReader
	keyLimit int
	deadline time.Time

	allowsAnyOrder bool
	// lastRead is the last key returned, and readCount the number of keys up to it.
	lastRead  []byte
	readCount int
	// isCut is set if the source ended before its last key.
	isCut            bool
	lastAcknowledged []byte
	recordCount      int
	// These are the fields of scheduler.Progress.
	hasRedialed   bool
	redialedAfter *keyspace.Position
}

// AllowAnyOrder implements transport.ReorderableSource.
func (s *chunkSource) AllowAnyOrder() { s.allowsAnyOrder = true }

// RecordRedial implements transport.RedialObserver.
func (s *chunkSource) RecordRedial() {
	if s.hasRedialed = true; s.lastAcknowledged != nil {
		s.redialedAfter = new(keyspace.Locate(s.lastAcknowledged))
	}
}

// ReadKeys implements transport.KeySource.
func (s *chunkSource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	if !bytes.Equal(after, s.lastRead) {
		// The sender has rewound to its last acknowledgement.
		s.readCount = s.recordCount
	}
	isAtKeyLimit := s.keyLimit > 0 && s.readCount >= s.keyLimit
	isAtLimit := after != nil && (isAtKeyLimit || !s.deadline.IsZero() && !time.Now().Before(s.deadline))
	if isAtLimit {
		limit = 1
	} else if s.keyLimit > 0 {
		limit = min(limit, max(1, s.keyLimit-s.readCount))
	}
	keys, err := s.keys.ReadKeys(after, limit)
	if s.isCut = isAtLimit && len(keys) > 0 && keyspace.Locate(keys[0]) != keyspace.Locate(after); s.isCut {
		return nil, nil
	}
	if len(keys) > 0 {
		s.lastRead, s.readCount = keys[len(keys)-1], s.readCount+len(keys)
	}
	return keys, err
}

// Acknowledge implements transport.KeySource.
func (s *chunkSource) Acknowledge(last []byte, recordCount int) {
	s.lastAcknowledged, s.recordCount = last, s.recordCount+recordCount
	s.engine.Counters.Records.Add(uint64(recordCount))
	s.engine.acknowledgements.Add(1)
	s.engine.rate.add(recordCount)
}
