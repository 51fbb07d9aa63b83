package planner_test

import (
	"slices"
	"sort"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

const queryDuration, roundTripTime = 400 * time.Millisecond, 100 * time.Millisecond

func (m *model) finishTask(task *planner.Task, result planner.Result) {
	delete(m.running, task)
	m.planner.Finish(task, result)
}

func (m *model) chooseQueryKey(task *planner.Task) (position keyspace.Position, isAudit, isFound bool) {
	for _, target := range task.Targets {
		keys := m.listKeys(target.Positions.Bounds())
		start := sort.Search(len(keys), func(index int) bool { return keys[index].position >= target.From })
		for offset := range keys {
			if key := keys[(start+offset)%len(keys)]; key.isSelectedBy(target.Selection) {
				return key.position, target.Audit, true
			}
		}
	}
	return keyspace.Locate([]byte(m.config.Self)), false, task.QuerySelf
}

func (m *model) findReachablePeer(task *planner.Task) *modelPeer {
	target := m.byID[task.Peer.ID]
	if target == nil || target.behavior == unreachable || target.behavior == departed || m.isOffline || m.running[task] {
		return nil
	}
	return target
}

func (m *model) startVisit(task *planner.Task) {
	position, isAudit, isFound := m.chooseQueryKey(task)
	if !isFound {
		m.finishTask(task, planner.ResultNoKeys)
		return
	}
	m.counts["dials"]++
	m.planner.Admit(task, true)
	m.scheduleEvent(queryDuration, func() {
		target := m.findReachablePeer(task)
		if target == nil {
			m.counts["failed-dials"]++
			m.finishTask(task, planner.ResultPeerFailure)
			return
		}
		reply := planner.Reply{
			Position: position, Closer: m.answerQuery(m.t, target, position), Audited: isAudit, HasRecord: m.now.Before(target.expiries[position]),
		}
		if prefix, isNeeded := m.planner.ChooseAdjacentPrefix(task, reply); isNeeded {
			reply.Adjacent = m.answerQuery(m.t, target, prefix.Start)
		}
		if selfPosition := keyspace.Locate([]byte(m.config.Self)); task.NeedsNearSelf && position != selfPosition {
			reply.NearSelf = m.answerQuery(m.t, target, selfPosition)
		}
		m.timeCall("answer", func() { m.planner.Answer(task, reply) })
		m.sendNextChunk(task)
	})
}

// readChunk returns the keys that chunk sends within its limits, and the progress once they are acknowledged.
func (m *model) readChunk(chunk scheduler.Chunk) (positions []keyspace.Position, progress scheduler.Progress) {
	progress.Positions = chunk.Positions
	for _, key := range m.listKeys(chunk.Positions.Bounds()) {
		if _, isListed := slices.BinarySearch(chunk.KeyPositions, key.position); !isListed && !slices.ContainsFunc(chunk.Selections, key.isSelectedBy) {
			continue
		}
		if count := len(positions); count > 0 && (count == int(chunk.KeyLimit) || time.Duration(count)*m.recordTime >= chunk.TimeLimit) {
			progress.Positions = chunk.Positions.Intersect(keyspace.Range{Last: positions[count-1]}.Set())
			break
		}
		positions = append(positions, key.position)
	}
	progress.RecordCount = len(positions)
	return positions, progress
}

func (m *model) sendNextChunk(task *planner.Task) {
	chunk, hasChunk := m.planner.NextChunk(task)
	if !hasChunk {
		m.finishTask(task, planner.ResultComplete)
		return
	}
	positions, progress := m.readChunk(chunk)
	m.scheduleEvent(roundTripTime+time.Duration(len(positions))*m.recordTime, func() {
		target := m.findReachablePeer(task)
		if target == nil || target.behavior == stalling {
			m.planner.FinishChunk(task, scheduler.Progress{}, planner.ResultPeerFailure)
			m.finishTask(task, planner.ResultPeerFailure)
			return
		}
		for _, position := range positions {
			if target.behavior != discarding {
				target.expiries[position] = m.now.Add(m.config.RecordTTL)
			}
		}
		m.counts["records"] += len(positions)
		m.tick.RecordCount, m.tick.AcknowledgementCount = uint64(len(positions)), uint64(len(positions))
		m.advanceTo(m.now)
		m.planner.FinishChunk(task, progress, planner.ResultComplete)
		m.sendNextChunk(task)
	})
}
