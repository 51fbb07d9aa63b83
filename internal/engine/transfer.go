package engine

import (
	"context"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planner"
	"github.com/keysweep/keysweep/internal/transport"
)

// transferSender sends the parts of one transfer in order, and tracks what the peer acknowledges.
type transferSender struct {
	engine     *Engine
	transfer   planner.Transfer
	progress   planner.Progress
	reportedAt time.Time
	// reportProgress and claimNext call the planner's methods of those names.
	reportProgress func(planner.Progress)
	claimNext      func(planner.Progress) keyspace.Set
}

// send sends the transfer. Missing records go before renewals, because a slow peer may not reach the end.
func (s *transferSender) send(ctx context.Context, session transport.Session) error {
	transfer := s.transfer
	renew := !transfer.Due.IsEmpty() && !transfer.OmitsBacklog && session.CanRenew()
	newPositions := planner.JoinPositions(transfer.New)
	if len(transfer.Express) > 0 {
		source := s.engine.newKeySource(transfer.Express, keyspace.Set{})
		source.accept = transfer.IsExpress
		if err := (partSource{source, s, &s.progress.Express}).announce(ctx, session); err != nil {
			return err
		}
	}
	for urgent := transfer.Urgent; !urgent.IsEmpty(); urgent = s.claimNext(s.progress) {
		missing, added := transferPart{positions: transfer.Missing.Intersect(urgent)}, transferPart{positions: newPositions.Intersect(urgent), onlyNew: true}
		if err := s.sendParts(ctx, session, missing, added); err != nil {
			return err
		}
	}
	parts := []transferPart{{positions: transfer.Missing}}
	if !renew {
		parts = append(parts, transferPart{positions: transfer.Due}, transferPart{positions: newPositions, onlyNew: true})
	}
	if err := s.sendParts(ctx, session, parts...); err != nil || !renew {
		return err
	}
	changes := s.openPart(transferPart{positions: newPositions, onlyNew: true})
	err := changes.finish(session.Renew(ctx, transport.Renewal{
		Prefixes:     transfer.Due.Cover(transport.MaxRenewalPrefixes),
		Changes:      changes,
		OpenSnapshot: s.engine.openSnapshot,
	}))
	if err == nil {
		s.progress.All = s.progress.All.Union(transfer.Due)
		s.engine.Counters.Renewals.Add(1)
	}
	return err
}

func (s *transferSender) sendParts(ctx context.Context, session transport.Session, parts ...transferPart) error {
	for _, part := range parts {
		if part.positions.IsEmpty() {
			continue
		}
		if err := s.openPart(part).announce(ctx, session); err != nil {
			return err
		}
	}
	return nil
}

// transferPart is the keys of a transfer at some positions: all of them, or only the new ones.
type transferPart struct {
	positions keyspace.Set
	onlyNew   bool
}

// openPart returns a source for the keys of part that are not acknowledged yet.
func (s *transferSender) openPart(part transferPart) partSource {
	if !part.onlyNew {
		return partSource{s.engine.newKeySource(s.transfer.Select(planner.Selection{Positions: part.positions}), s.progress.All), s, &s.progress.All}
	}
	excluded := planner.JoinPositions(s.transfer.New).Subtract(part.positions).Union(s.progress.All).Union(s.progress.New)
	return partSource{s.engine.newKeySource(s.transfer.New, excluded), s, &s.progress.New}
}

// partSource is a keySource that enters its acknowledgements into the progress of sender.
type partSource struct {
	*keySource
	sender       *transferSender
	acknowledged *keyspace.Set
}

// Acknowledge implements transport.KeySource.
func (p partSource) Acknowledge(last []byte, recordCount int) {
	p.keySource.Acknowledge(last, recordCount)
	s := p.sender
	if s.progress.RecordCount += recordCount; time.Since(s.reportedAt) >= s.transfer.ReportPeriod {
		*p.acknowledged, s.reportedAt = p.acknowledged.Union(p.getAcknowledged(false)), time.Now()
		s.reportProgress(s.progress)
	}
}

func (p partSource) announce(ctx context.Context, session transport.Session) error {
	if p.positions.IsEmpty() {
		return nil
	}
	return p.finish(session.Announce(ctx, p))
}

// finish enters the final progress of a part that ended with err, and returns err.
func (p partSource) finish(err error) error {
	*p.acknowledged = p.acknowledged.Union(p.getAcknowledged(err == nil))
	return err
}

func (e *Engine) openSnapshot() (transport.Snapshot, error) {
	snapshot, err := e.config.Store.Snapshot()
	if err != nil {
		return nil, wrapStoreError(err)
	}
	return yieldingSnapshot{snapshot, e.config.Scheduler}, nil
}
