package engine

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/httpaddr"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

// runTask visits the peer of task.
func (e *Engine) runTask(ctx context.Context, task *planner.Task) planner.Result {
	key, audit, err := e.chooseQueryKey(task)
	if err == nil && key == nil {
		return planner.ResultNoKeys
	}
	if err == nil {
		err = e.visitPeer(ctx, task, key, audit)
	}
	if err != nil {
		e.config.Logger.Debug("visit failed", "peer", task.Peer.ID, "error", err)
	}
	return e.classifyError(err)
}

func (e *Engine) classifyError(err error) planner.Result {
	switch {
	case err == nil:
		return planner.ResultComplete
	case errors.Is(err, transport.ErrLocal) || e.ctx.Err() != nil:
		return planner.ResultLocalFailure
	default:
		return planner.ResultPeerFailure
	}
}

// visitPeer queries the peer of task for key, and then sends it chunks for as long as the planner has any.
func (e *Engine) visitPeer(ctx context.Context, task *planner.Task, key []byte, audit bool) error {
	var isQueryOver atomic.Bool
	var predicted predictedCheck
	session, err := e.config.Network.Open(ctx, task.Peer, transport.Hooks{
		RecordCount: task.RecordCount,
		Admitted: func(dialing bool) {
			e.applyEvent(func(p *planner.Planner) {
				p.Admit(task, dialing)
				predicted.targets = p.PredictLastRecordCheck(task)
			})
		},
		PredictAudit: func() []byte {
			predicted.key, _, _ = e.findTargetKey(predicted.targets) // The check meets the same error.
			return predicted.key
		},
		HasAddrs: e.answered.contains,
		ObserveWait: func(isWaiting bool) {
			if !isQueryOver.Load() {
				e.applyEvent(func(p *planner.Planner) { p.SetThrottled(task, isWaiting) })
			}
		},
	})
	if err != nil {
		e.answered.set(task.Peer.ID, false)
		return err
	}
	defer session.Close()

	var chunk scheduler.Chunk
	var hasChunk bool
	var checkTargets []planner.Target
	err = e.queryPeer(ctx, session, task, key, audit, func(p *planner.Planner, answer planner.Reply) {
		p.Answer(task, answer)
		if checkTargets = p.PlanLastRecordCheck(task); checkTargets == nil {
			chunk, hasChunk = p.NextChunk(task)
		}
	})
	isQueryOver.Store(true)
	e.answered.set(task.Peer.ID, err == nil)
	if checkTargets != nil {
		chunk, hasChunk, err = e.checkLastRecord(ctx, session, task, checkTargets, predicted)
	}
	for hasChunk && err == nil {
		var progress scheduler.Progress
		progress, err = e.sendChunk(ctx, session, chunk, task.RecordCount)
		e.applyEvent(func(p *planner.Planner) {
			checkTargets = p.PlanRedialCheck(task, progress)
			p.SetLastRecord(task, progress)
			if p.FinishChunk(task, progress, e.classifyError(err)); err == nil && checkTargets == nil {
				chunk, hasChunk = p.NextChunk(task)
			}
		})
		if err == nil && checkTargets != nil {
			chunk, hasChunk, err = e.checkLastRecord(ctx, session, task, checkTargets, predictedCheck{})
		}
	}
	return err
}

// predictedCheck is the likely targets of a visit's first checkLastRecord, and their key if it has been read.
type predictedCheck struct {
	targets []planner.Target
	key     []byte
}

// checkLastRecord audits the first of targets that has a key, if any, and returns the next chunk of task.
func (e *Engine) checkLastRecord(
	ctx context.Context, session transport.Session, task *planner.Task, targets []planner.Target, predicted predictedCheck,
) (chunk scheduler.Chunk, hasChunk bool, err error) {
	var reply transport.Reply
	key := predicted.key
	if key == nil || !slices.Equal(targets, predicted.targets) {
		key, _, err = e.findTargetKey(targets)
	}
	if key != nil {
		e.Counters.Queries.Add(1)
		reply, err = session.GetProviders(ctx, key)
	}
	e.applyEvent(func(p *planner.Planner) {
		if targets = nil; key != nil {
			targets = p.FinishLastRecordCheck(task, !reply.HasRecord && !reply.IsKeyRejected, e.classifyError(err))
		}
		if err == nil && targets == nil {
			chunk, hasChunk = p.NextChunk(task)
		}
	})
	if targets != nil {
		return e.checkLastRecord(ctx, session, task, targets, predictedCheck{})
	}
	return chunk, hasChunk, err
}

// queryPeer asks for the peers closest to key, and for those near the node or in an adjacent prefix
// if the planner needs them. Unless a query fails, it applies handleAnswer as an event.
func (e *Engine) queryPeer(
	ctx context.Context, session transport.Session, task *planner.Task, key []byte, audit bool, handleAnswer func(*planner.Planner, planner.Reply),
) error {
	query := session.FindNode
	if audit {
		query = session.GetProviders
	}
	e.Counters.Queries.Add(1)
	reply, err := query(ctx, key)
	if err != nil {
		return err
	}
	answer := planner.Reply{Position: keyspace.Locate(key), Closer: reply.Closer, Audited: audit, HasRecord: reply.HasRecord, IsKeyRejected: reply.IsKeyRejected}
	answer.ConnectionID = reply.ConnectionID
	// Only the exact spelling counts: identify has just given the peer an alias, which expires within minutes.
	gatewayAddrs := httpaddr.Select(e.config.Network.Addrs())
	answer.HasGateway, answer.HasGatewayAddr = len(gatewayAddrs) > 0, httpaddr.IncludesAny(reply.ProviderAddrs, gatewayAddrs)
	if self := []byte(e.config.Planner.Self); task.NeedsNearSelf && !bytes.Equal(key, self) {
		if answer.NearSelf, err = e.findCloser(ctx, session, self); err != nil {
			return err
		}
	}
	// Most visits need no adjacent prefix, and then wait for the planner only once.
	var prefix keyspace.Prefix
	var needsPrefix bool
	e.applyEvent(func(p *planner.Planner) {
		if prefix, needsPrefix = p.ChooseAdjacentPrefix(task, answer); !needsPrefix {
			handleAnswer(p, answer)
		}
	})
	if !needsPrefix {
		return nil
	}
	if answer.Adjacent, err = e.findCloser(ctx, session, prefix.FindKey()); err == nil {
		e.applyEvent(func(p *planner.Planner) { handleAnswer(p, answer) })
	}
	return err
}

func (e *Engine) findCloser(ctx context.Context, session transport.Session, key []byte) ([]peer.AddrInfo, error) {
	e.Counters.Queries.Add(1)
	reply, err := session.FindNode(ctx, key)
	return reply.Closer, err
}

// chooseQueryKey returns the query key of task, or nil.
func (e *Engine) chooseQueryKey(task *planner.Task) (key []byte, audit bool, err error) {
	if key, audit, err = e.findTargetKey(task.Targets); err == nil && key == nil && task.QuerySelf {
		key = e.homeKey
	}
	return key, audit, err
}

// findTargetKey returns a key for the first of targets that has one, or nil.
func (e *Engine) findTargetKey(targets []planner.Target) (key []byte, audit bool, err error) {
	for _, target := range targets {
		for _, keyRange := range []keyspace.Range{{First: target.From, Last: keyspace.FullRange().Last}, {Last: target.From}} {
			if key, err = findFirstKey(e.config.Keys, target.Selection, keyRange); err != nil || key != nil {
				return key, target.Audit, err
			}
		}
	}
	return nil, false, nil
}
