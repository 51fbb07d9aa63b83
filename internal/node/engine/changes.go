package engine

import (
	"bytes"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// changeDelayPerPrefix16 spaces reads of the keystore's changes by their size,
// so that one key is planned at once and a stream of keys in batches.
const changeDelayPerPrefix16 = 100 * time.Microsecond

type priorityKey struct {
	key      []byte
	isMarked bool
}

// priorityQueue holds the keys that wait for the planner's priority lane.
type priorityQueue struct {
	mutex sync.Mutex
	keys  []priorityKey
	// added holds one signal.
	added chan struct{}
}

// Prioritize announces the saved ones of keys ahead of the backlog, as far as the priority lane has room. It does not block.
// isMarked is set if the caller has asked for that.
func (e *Engine) Prioritize(keys [][]byte, isMarked bool) {
	q := &e.priorityKeys
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range keys[:min(len(keys), backlog.MaxLaneKeys-len(q.keys))] {
		q.keys = append(q.keys, priorityKey{bytes.Clone(key), isMarked})
	}
	select {
	case q.added <- struct{}{}:
	default:
	}
}

// ReportResentKeys precedes the keystore's Resend of keys, which are saved.
func (e *Engine) ReportResentKeys(keys [][]byte) {
	positions := make([]keyspace.Position, len(keys))
	for index, key := range keys {
		positions[index] = keyspace.Locate(key)
	}
	e.applyEvent(func(p *planner.Planner) { p.ReportResentKeys(positions) })
}

// ResendAll sends every record again, as overdue renewals. After an error the records are sent too, but a restart may end that.
func (e *Engine) ResendAll() error {
	e.applyEvent(func(p *planner.Planner) { p.ResendAll(e.yieldMutex) })
	return e.writeCheckpoint()
}

// DiscardLedger forgets every acknowledgement, also on disk. After an error it is forgotten too, but a restart may restore it.
func (e *Engine) DiscardLedger() error {
	e.applyEvent(func(p *planner.Planner) { p.DiscardLedger(e.yieldMutex) })
	return e.writeCheckpoint()
}

// takePriorityKeys returns the queued keys that are saved.
func (e *Engine) takePriorityKeys() (laneKeys []backlog.LaneKey) {
	q := &e.priorityKeys
	q.mutex.Lock()
	keys := q.keys
	q.keys = nil
	q.mutex.Unlock()
	for _, queued := range keys {
		// A key that cannot be read now is still sent at its release.
		if sequence, isSaved, err := e.config.Keys.Get(queued.key); isSaved && err == nil {
			laneKeys = append(laneKeys, backlog.LaneKey{Position: keyspace.Locate(queued.key), Sequence: ledger.Sequence(sequence), IsMarked: queued.isMarked})
		}
	}
	return laneKeys
}

func (e *Engine) watchKeys() {
	maxDelay := min(e.config.Planner.Grace/24, 500*time.Millisecond)
	for delay := time.Duration(0); e.sleep(delay); {
		select {
		case <-e.ctx.Done():
			return
		case <-e.config.Changes.Changed():
		case <-e.priorityKeys.added:
		}
		// In this order, changes includes the commits of laneKeys.
		laneKeys := e.takePriorityKeys()
		changes, gross := e.config.Changes.TakeGrossChanges()
		e.applyEvent(func(p *planner.Planner) {
			keyCount := p.GetLoad().KeyCount
			e.applyGrossChanges(changes, gross, e.yieldMutex)
			e.keyRate.add(int(max(0, p.GetLoad().KeyCount-keyCount)))
			p.Prioritize(laneKeys, e.yieldMutex)
		})
		delay = min(time.Duration(len(changes.Prefixes))*changeDelayPerPrefix16, maxDelay)
	}
}

// applyChanges is applyGrossChanges for the first changes of a subscription, whose net counts hide nothing.
func (e *Engine) applyChanges(changes keystore.Changes) {
	e.applyGrossChanges(changes, keystore.GrossChanges{AddedCounts: make([]int64, len(changes.Prefixes))}, func() {})
}

// applyGrossChanges passes changes to the planner, which calls yield between the steps of long work.
func (e *Engine) applyGrossChanges(changes keystore.Changes, gross keystore.GrossChanges, yield func()) {
	updates := make([]backlog.Prefix16Update, len(changes.Prefixes))
	for index, summary := range changes.Prefixes {
		updates[index] = backlog.Prefix16Update{Prefix16: summary.Prefix16, Count: summary.Count, Latest: ledger.Sequence(summary.Latest), AddedCount: gross.AddedCounts[index]}
	}
	e.planner.UpdateKeys(ledger.Sequence(changes.Sequence), updates, changes.Removed)
	restored := make([]backlog.LaneKey, len(changes.Restored))
	for index, deletion := range changes.Restored {
		restored[index] = backlog.LaneKey{Position: deletion.Position, RemovedBy: ledger.Sequence(deletion.DeletedBy)}
	}
	e.planner.RemoveLaneKeys(gross.Deleted, restored)
	e.planner.ReportRestoredKeys(restored, yield)
}
