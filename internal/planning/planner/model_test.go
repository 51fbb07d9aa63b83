package planner_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

type modelKey struct {
	position keyspace.Position
	sequence ledger.Sequence
}

func (k modelKey) isSelectedBy(selection ledger.Selection) bool {
	return selection.After < k.sequence && k.sequence <= selection.UpTo && selection.Positions.Contains(k.position)
}

// event is the next step of a task.
type event struct {
	at    time.Time
	apply func()
}

// model stands in for the engine and the keystore, and runs a planner's tasks on a network.
type model struct {
	network
	t       testing.TB
	config  planner.Config
	limits  planner.Limits
	planner *planner.Planner

	now, wakeAt time.Time
	clockOffset time.Duration
	// recordTime is the time that each peer takes for one record.
	recordTime  time.Duration
	isOffline   bool
	addrsDigest uint64
	// isDialRateEnforced delays each task until nextDial.
	isDialRateEnforced bool
	nextDial           time.Time
	// events is sorted by time. running has the tasks that have not finished, with true if they are cancelled.
	events  []event
	running map[*planner.Task]bool
	anchors []peer.ID
	// tick collects the counters for the next Advance.
	tick planner.Tick
	// bytesSent counts one byte for each record since the start.
	bytesSent uint64

	// keys is sorted by position.
	keys      []modelKey
	keySerial int
	sequence  ledger.Sequence
	removedBy map[keyspace.Position]ledger.Sequence

	header  []byte
	records map[peer.ID][]byte
	counts  map[string]int
	// timeCall makes one of the planner's more expensive calls.
	timeCall func(name string, call func())
}

func newModel(t testing.TB) *model {
	return &model{
		network: network{byID: map[peer.ID]*modelPeer{}}, t: t,
		config: planner.Config{Self: "node", Interval: 22 * time.Hour, Grace: 2 * time.Hour, RecordTTL: 48 * time.Hour, Seed: 1},
		limits: planner.Limits{MaxSessions: 64, DialRate: 200},
		now:    time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC), addrsDigest: 1,
		removedBy: map[keyspace.Position]ledger.Sequence{}, records: map[peer.ID][]byte{}, counts: map[string]int{},
		timeCall: func(_ string, call func()) { call() },
	}
}

// start drops the planner and its tasks, as a crash does, and restores a new one from the last checkpoint.
func (m *model) start() {
	m.planner, m.events, m.running = planner.New(m.config, m.now.Add(m.clockOffset)), nil, map[*planner.Task]bool{}
	m.bytesSent = 0
	m.advanceTo(m.now)
	m.planner.SetBootstrap([]peer.AddrInfo{m.peers[0].info})
	m.planner.UpdateAddrs(m.addrsDigest)
	m.reportKeys(m.keys, false)
	if len(m.records) == 0 {
		return
	}
	var header planner.Header
	require.NoError(m.t, json.Unmarshal(m.header, &header))
	records := make([]planner.PeerRecord, len(m.records))
	for index, id := range slices.Sorted(maps.Keys(m.records)) {
		require.NoError(m.t, json.Unmarshal(m.records[id], &records[index]))
	}
	m.planner.Restore(header, records)
}

func (m *model) saveCheckpoint() {
	header, records := m.planner.TakeCheckpoint(func() {})
	var err error
	m.header, err = json.Marshal(header)
	require.NoError(m.t, err)
	for id, record := range records {
		if delete(m.records, id); record != nil {
			m.records[id], err = json.Marshal(record)
			require.NoError(m.t, err)
		}
	}
}

// listKeys returns the keys inside prefix.
func (m *model) listKeys(prefix keyspace.Prefix) []modelKey {
	keys := m.keys[sort.Search(len(m.keys), func(index int) bool { return m.keys[index].position >= prefix.Start }):]
	return keys[:sort.Search(len(keys), func(index int) bool { return !prefix.Contains(keys[index].position) })]
}

func (m *model) generatePositions(count int) (positions []keyspace.Position) {
	for range count {
		positions = append(positions, keyspace.Locate(fmt.Append(nil, "key", m.keySerial)))
		m.keySerial++
	}
	return positions
}

// provideKeys saves keys at positions, which are not saved.
func (m *model) provideKeys(positions []keyspace.Position) (added []modelKey) {
	m.sequence++
	var restored []backlog.LaneKey
	for _, position := range positions {
		if added = append(added, modelKey{position, m.sequence}); m.removedBy[position] != 0 {
			restored = append(restored, backlog.LaneKey{Position: position, RemovedBy: m.removedBy[position]})
			delete(m.removedBy, position)
		}
	}
	m.keys = append(m.keys, added...)
	slices.SortFunc(m.keys, func(a, b modelKey) int { return cmp.Compare(a.position, b.position) })
	m.reportKeys(added, false)
	m.planner.ReportRestoredKeys(restored, m.poll)
	return added
}

func (m *model) prioritizeKeys(keys []modelKey) {
	var laneKeys []backlog.LaneKey
	for _, key := range keys {
		laneKeys = append(laneKeys, backlog.LaneKey{Position: key.position, Sequence: key.sequence})
	}
	m.planner.Prioritize(laneKeys, m.poll)
}

// removeKeys removes every stride-th key, and returns their positions.
func (m *model) removeKeys(stride int) (positions []keyspace.Position) {
	m.sequence++
	var removed []modelKey
	for index := 0; index < len(m.keys); index += stride {
		key := m.keys[index]
		removed, positions, m.removedBy[key.position] = append(removed, key), append(positions, key.position), m.sequence
	}
	m.keys = slices.DeleteFunc(m.keys, func(key modelKey) bool { return m.removedBy[key.position] != 0 })
	m.reportKeys(removed, true)
	return positions
}

// reportKeys reports the 16-bit prefixes of changed.
func (m *model) reportKeys(changed []modelKey, hasRemoved bool) {
	var updates []backlog.Prefix16Update
	for _, key := range changed {
		update := backlog.Prefix16Update{Prefix16: key.position.Prefix16()}
		for _, saved := range m.listKeys(update.Prefix16.Prefix()) {
			update.Count, update.Latest = update.Count+1, max(update.Latest, saved.sequence)
		}
		updates = append(updates, update)
	}
	slices.SortFunc(updates, func(a, b backlog.Prefix16Update) int { return cmp.Compare(a.Prefix16, b.Prefix16) })
	m.timeCall("keys", func() { m.planner.UpdateKeys(m.sequence, slices.Compact(updates), hasRemoved) })
}

func (m *model) advanceTo(now time.Time) {
	m.tick.Now, m.tick.Elapsed, m.tick.Limits = now.Add(m.clockOffset), now.Sub(m.now), m.limits
	m.bytesSent += m.tick.RecordCount
	m.tick.BytesSent, m.tick.RecordSize = m.bytesSent, 1
	m.planner.Advance(m.tick)
	m.now, m.tick = now, planner.Tick{}
}

// pause lets duration pass without any event.
func (m *model) pause(duration time.Duration) {
	for index := range m.events {
		m.events[index].at = m.events[index].at.Add(duration)
	}
	m.advanceTo(m.now.Add(duration))
}

func (m *model) scheduleEvent(delay time.Duration, apply func()) {
	at := m.now.Add(delay)
	m.events = slices.Insert(m.events, sort.Search(len(m.events), func(index int) bool { return m.events[index].at.After(at) }), event{at, apply})
}

// reserveDial returns the time until limits.DialRate admits the next task.
func (m *model) reserveDial() time.Duration {
	if !m.isDialRateEnforced {
		return 0
	}
	delay := max(0, m.nextDial.Sub(m.now))
	m.nextDial = m.now.Add(delay + time.Duration(float64(time.Second)/m.limits.DialRate))
	return delay
}

func (m *model) poll() {
	var actions planner.Actions
	m.timeCall("poll", func() { actions = m.planner.Poll() })
	if actions.Anchors != nil {
		m.anchors = actions.Anchors
	}
	for _, task := range actions.Cancel {
		if _, isRunning := m.running[task]; isRunning {
			m.running[task] = true
		}
	}
	for _, task := range actions.Start {
		for other := range m.running {
			if other.Peer.ID == task.Peer.ID {
				m.t.Fatalf("peer %s has two tasks", task.Peer.ID)
			}
		}
		m.running[task] = false
		m.scheduleEvent(m.reserveDial(), func() { m.startVisit(task) })
	}
	if len(m.running) > m.limits.MaxSessions || actions.WakeAfter <= 0 {
		m.t.Fatalf("%d tasks run at a limit of %d, and WakeAfter is %v", len(m.running), m.limits.MaxSessions, actions.WakeAfter)
	}
	m.wakeAt = m.now.Add(actions.WakeAfter)
}

// runFor runs the planner's tasks for duration.
func (m *model) runFor(duration time.Duration) {
	const maxEventsPerInstant = 100_000
	end, eventCount := m.now.Add(duration), 0
	for m.advanceTo(m.now); m.now.Before(end); {
		m.poll()
		next := slices.MinFunc([]time.Time{end, m.wakeAt}, time.Time.Compare)
		if len(m.events) == 0 || m.events[0].at.After(next) {
			m.advanceTo(next)
			continue
		}
		first := m.events[0]
		if eventCount++; first.at.After(m.now) {
			eventCount = 0
		} else if eventCount > maxEventsPerInstant {
			m.t.Fatalf("the planner starts tasks without end at %v", m.now)
		}
		m.events = m.events[1:]
		m.advanceTo(first.at)
		first.apply()
	}
}
