package planner

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// visitDuration is how long every visit of the model takes.
const visitDuration = 500 * time.Millisecond

type modelKey struct {
	position keyspace.Position
	sequence Sequence
}

type modelPeer struct {
	info     peer.AddrInfo
	position keyspace.Position
	// behavior is "", "unreachable" (still in routing tables), "departed", "discarding", "stalling" or "lying".
	behavior string
	expiries map[modelKey]time.Time
}

func (m *modelPeer) isLive() bool { return m.behavior != "unreachable" && m.behavior != "departed" }

// model runs a planner's tasks on peers that have perfect routing tables.
type model struct {
	t           *testing.T
	config      Config
	planner     *Planner
	now         time.Time
	clockOffset time.Duration
	offline     bool
	addrsDigest uint64
	peers       []*modelPeer
	peerSerial  int
	keys        []modelKey // sorted by position
	sequence    Sequence
	header      Header
	records     map[peer.ID][]byte
	counts      map[string]int
}

func newModel(t *testing.T) *model {
	return &model{
		t:           t,
		config:      Config{Self: "node", Interval: 22 * time.Hour, Grace: 2 * time.Hour, RecordTTL: 48 * time.Hour, MaxTasks: 64, Seed: 1},
		now:         time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC),
		addrsDigest: 1,
		records:     map[peer.ID][]byte{},
		counts:      map[string]int{},
	}
}

func (m *model) generatePeer() *modelPeer {
	m.peerSerial++
	id, err := multihash.Sum(fmt.Append(nil, m.peerSerial), multihash.SHA2_256, -1)
	require.NoError(m.t, err)
	info := peer.AddrInfo{ID: peer.ID(id), Addrs: []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/1")}}
	return &modelPeer{info: info, position: keyspace.Locate(id), expiries: map[modelKey]time.Time{}}
}

// start replaces the planner with one that is restored from the last checkpoint.
func (m *model) start() {
	m.planner = New(m.config, m.now.Add(m.clockOffset))
	m.planner.SetBootstrap([]peer.AddrInfo{m.peers[0].info})
	m.planner.UpdateAddrs(m.addrsDigest)
	m.reportKeys(0)
	var records []PeerRecord
	for _, id := range slices.Sorted(maps.Keys(m.records)) {
		records = append(records, PeerRecord{})
		require.NoError(m.t, json.Unmarshal(m.records[id], &records[len(records)-1]))
	}
	if len(records) > 0 {
		m.planner.Restore(m.header, records)
	}
}

func (m *model) saveCheckpoint() {
	var records map[peer.ID]*PeerRecord
	m.header, records = m.planner.TakeCheckpoint()
	for id, record := range records {
		if delete(m.records, id); record != nil {
			data, err := json.Marshal(record)
			require.NoError(m.t, err)
			m.records[id] = data
		}
	}
}

func (m *model) provideKeys(count int) {
	m.sequence++
	for range count {
		m.keys = append(m.keys, modelKey{keyspace.Locate(fmt.Append(nil, "key", len(m.keys))), m.sequence})
	}
	slices.SortFunc(m.keys, func(a, b modelKey) int { return cmp.Compare(a.position, b.position) })
	m.reportKeys(m.sequence)
}

// reportKeys reports the buckets that have a key with a sequence of at least minSequence.
func (m *model) reportKeys(minSequence Sequence) {
	var updates []BucketUpdate
	for _, key := range m.keys {
		if len(updates) == 0 || updates[len(updates)-1].Bucket != key.position.Bucket() {
			updates = append(updates, BucketUpdate{Bucket: key.position.Bucket()})
		}
		last := &updates[len(updates)-1]
		last.Count, last.Latest = last.Count+1, max(last.Latest, key.sequence)
	}
	m.planner.UpdateKeys(m.sequence, slices.DeleteFunc(updates, func(u BucketUpdate) bool { return u.Latest < minSequence }), false)
}

func (m *model) advanceTo(now time.Time) {
	m.now = now
	m.planner.Advance(now.Add(m.clockOffset))
}

// runFor runs the planner's tasks, in rounds, for duration.
func (m *model) runFor(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); {
		m.advanceTo(m.now)
		var finishers []func()
		actions := m.planner.Poll()
		for ; len(actions.Start) > 0; actions = m.planner.Poll() {
			for _, task := range actions.Start {
				key, audit, found := m.chooseQueryKey(task)
				if !found {
					m.planner.Finish(task, Outcome{Result: ResultNoKeys})
					continue
				}
				m.planner.Admit(task, true)
				finishers = append(finishers, func() { m.planner.Finish(task, m.visitPeer(task, key, audit)) })
			}
		}
		require.LessOrEqual(m.t, len(finishers), m.config.MaxTasks)
		require.True(m.t, actions.WakeAt.After(m.now.Add(m.clockOffset)), "WakeAt must be in the future")
		if len(finishers) == 0 {
			m.advanceTo(slices.MinFunc([]time.Time{end, actions.WakeAt.Add(-m.clockOffset)}, time.Time.Compare))
			continue
		}
		m.advanceTo(m.now.Add(visitDuration))
		for _, finish := range finishers {
			finish()
		}
	}
}

func isSelected(key modelKey, selection Selection) bool {
	return selection.After < key.sequence && key.sequence <= selection.UpTo && selection.Positions.Contains(key.position)
}

func (m *model) chooseQueryKey(task *Task) (key modelKey, audit, found bool) {
	for _, target := range task.Targets {
		start, _ := slices.BinarySearchFunc(m.keys, target.From, func(key modelKey, from keyspace.Position) int { return cmp.Compare(key.position, from) })
		for offset := range m.keys {
			if key := m.keys[(start+offset)%len(m.keys)]; isSelected(key, target.Selection) {
				return key, target.Audit, true
			}
		}
	}
	return modelKey{position: m.planner.selfPosition}, false, task.QuerySelf
}

// findClosest returns the 20 peers closest to position among those that include accepts.
func (m *model) findClosest(position keyspace.Position, include func(*modelPeer) bool) (closest []*modelPeer) {
	for _, candidate := range m.peers {
		full := len(closest) == keyspace.ReplicaCount
		if full && candidate.position^position > closest[len(closest)-1].position^position || !include(candidate) {
			continue
		}
		index, _ := slices.BinarySearchFunc(closest, candidate, func(a, b *modelPeer) int { return cmp.Compare(a.position^position, b.position^position) })
		closest = slices.Insert(closest, index, candidate)
		closest = closest[:min(len(closest), keyspace.ReplicaCount)]
	}
	return closest
}

func (m *model) answerQuery(target *modelPeer, position keyspace.Position) (closer []peer.AddrInfo) {
	for _, named := range m.findClosest(position, func(other *modelPeer) bool { return other != target && other.behavior != "departed" }) {
		if target.behavior == "lying" {
			named = m.generatePeer()
		}
		closer = append(closer, named.info)
	}
	return closer
}

func (m *model) visitPeer(task *Task, key modelKey, audit bool) Outcome {
	m.counts["dials"]++
	index := slices.IndexFunc(m.peers, func(target *modelPeer) bool { return target.info.ID == task.Peer.ID })
	if index < 0 || !m.peers[index].isLive() || m.offline {
		m.counts["failed dials"]++
		return Outcome{Result: ResultPeerFailure}
	}
	target := m.peers[index]
	reply := Reply{Position: key.position, Audited: audit, HasRecord: m.now.Before(target.expiries[key])}
	reply.Closer = m.answerQuery(target, key.position)
	if prefix, needed := m.planner.ChooseAdjacentPrefix(reply); needed {
		m.counts["second queries"]++
		reply.Adjacent = m.answerQuery(target, prefix.Start)
	}
	transfer := m.planner.Answer(task, reply)
	if target.behavior == "stalling" && !transfer.IsEmpty() {
		m.counts["failed transfers"]++
		return Outcome{Result: ResultPeerFailure}
	}
	recordCount := 0
	for _, key := range m.keys {
		selectsKey := func(selection Selection) bool { return isSelected(key, selection) }
		switch {
		case slices.ContainsFunc(transfer.Express, selectsKey) && transfer.IsExpress(key.position, key.sequence):
			m.counts["express records"]++
		case !slices.ContainsFunc(transfer.released, selectsKey):
			continue
		case transfer.Missing.Contains(key.position):
			m.counts["missing records"]++
		case transfer.Due.Contains(key.position):
			m.counts["renewed records"]++
		case slices.ContainsFunc(transfer.New, selectsKey):
			m.counts["new records"]++
		default:
			continue
		}
		if recordCount++; target.behavior != "discarding" {
			target.expiries[key] = m.now.Add(m.config.RecordTTL)
		}
	}
	m.planner.CountRecords(uint64(recordCount))
	return Outcome{Progress: Progress{
		RecordCount: recordCount, All: transfer.Missing.Union(transfer.Due), New: JoinPositions(transfer.New), Express: JoinPositions(transfer.Express),
	}}
}

// countMinHolders returns the fewest holders that any of keys has among its 20 closest peers that can store it.
func (m *model) countMinHolders(keys []modelKey) int {
	minHolders := keyspace.ReplicaCount
	for _, key := range keys {
		closest := m.findClosest(key.position, func(other *modelPeer) bool { return other.behavior == "" || other.behavior == "lying" })
		minHolders = min(minHolders, len(slices.DeleteFunc(closest, func(other *modelPeer) bool { return !m.now.Before(other.expiries[key]) })))
	}
	return minHolders
}
