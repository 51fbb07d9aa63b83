package engine

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node/priority"
	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/planner"
)

const (
	headerName     = "header"
	peerNamePrefix = "peer/"
	// minCheckpointPeriod bounds the rate of synced writes at short intervals.
	minCheckpointPeriod = 200 * time.Millisecond
	// maxCheckpointPeriod bounds the work that a crash repeats.
	maxCheckpointPeriod = 5 * time.Second
	// entriesPerTurn is how many entries are encoded between two yields.
	entriesPerTurn = 16
)

// checkpointHeader ties a ledger to the identity and the network that it describes.
type checkpointHeader struct {
	planner.Header
	Self     string      `json:"self"`
	Protocol protocol.ID `json:"protocol"`
	// SentAddrsDigest identifies the addresses that records may have carried after this checkpoint.
	SentAddrsDigest uint64                       `json:"sent_addrs_digest,omitempty"`
	NameScopes      transport.NameScopes         `json:"name_scopes,omitempty"`
	Admission       capacity.AdmissionCheckpoint `json:"admission,omitzero"`
	// Scope is the bits of planner.Config.Scope.
	Scope string `json:"scope,omitempty"`
}

func (e *Engine) runCheckpoints() {
	for failedBefore := false; e.sleep(min(max(e.config.Planner.Interval/1000, minCheckpointPeriod), maxCheckpointPeriod)); {
		err := e.writeCheckpoint()
		if err != nil && !failedBefore {
			e.config.Logger.Warn("ledger checkpoint failed and will be retried", "error", err)
		}
		failedBefore = err != nil
	}
}

// writeCheckpoint stores the changes of the ledger. If there are none, the
// stored cursor may lag: the slots that a restart repeats changed nothing.
func (e *Engine) writeCheckpoint() error {
	e.checkpointLock <- struct{}{}
	defer func() { <-e.checkpointLock }()
	return e.writeCheckpointLocked(e.sentAddrsDigest.Load())
}

// writeCheckpointLocked is writeCheckpoint with the given SentAddrsDigest, for a caller that holds checkpointLock.
func (e *Engine) writeCheckpointLocked(addrsDigest uint64) error {
	e.mutex.Lock()
	header, records := e.planner.TakeCheckpoint(e.yieldMutex)
	e.mutex.Unlock()
	if len(records) == 0 && len(e.unwritten) == 0 && addrsDigest == e.sentAddrsDigest.Load() {
		return nil
	}
	var encodeErr error
	encode := func(name string, value any) {
		if len(e.unwritten)%entriesPerTurn == 0 {
			e.config.Scheduler.Yield(priority.Maintenance)
		}
		data, err := json.Marshal(value)
		e.unwritten[name], encodeErr = data, errors.Join(encodeErr, err)
	}
	var nameScopes transport.NameScopes
	if e.config.Scopes != nil {
		nameScopes = e.config.Scopes.GetNameScopes()
	}
	var admission capacity.AdmissionCheckpoint
	if e.config.Admission != nil {
		admission = e.config.Admission.TakeCheckpoint()
	}
	encode(headerName, checkpointHeader{header, e.config.Planner.Self.String(), e.config.Protocol, addrsDigest, nameScopes, admission, e.config.Planner.Scope.String()})
	for id, record := range records {
		if e.unwritten[peerNamePrefix+string(id)] = nil; record != nil {
			encode(peerNamePrefix+string(id), record)
		}
	}
	if err := errors.Join(encodeErr, e.getLedgerState().WriteState(e.unwritten)); err != nil {
		return fmt.Errorf("write ledger checkpoint: %w", err)
	}
	e.unwritten = map[string][]byte{}
	return nil
}

// restoreCheckpoint loads the stored ledger. After an error the planner is
// unchanged, and the next checkpoint deletes what was stored.
func (e *Engine) restoreCheckpoint() error {
	var header checkpointHeader
	var records []planner.PeerRecord
	var decodeErr error
	err := e.getLedgerState().ReadState(func(name string, value []byte) error {
		e.unwritten[name] = nil
		var target any = &header
		if strings.HasPrefix(name, peerNamePrefix) {
			records = append(records, planner.PeerRecord{})
			target = &records[len(records)-1]
		}
		if err := json.Unmarshal(value, target); err != nil {
			decodeErr = fmt.Errorf("decode ledger entry %q: %w", name, err)
		}
		return nil
	})
	if err = errors.Join(err, decodeErr); err != nil || len(e.unwritten) == 0 {
		return err
	}
	if header.Self != e.config.Planner.Self.String() || header.Protocol != e.config.Protocol {
		return fmt.Errorf("ledger belongs to peer %q on protocol %q", header.Self, header.Protocol)
	}
	addedBits, isWithinScope := strings.CutPrefix(e.config.Planner.Scope.String(), header.Scope)
	if !isWithinScope {
		return fmt.Errorf("ledger belongs to the scope %q", header.Scope)
	} else if addedBits == "" {
		clear(e.unwritten)
	} else {
		// The shard results from a split. The next checkpoint replaces all entries of its parent.
		records = e.planner.NarrowCheckpoint(&header.Header, records, len(addedBits))
		for _, record := range records {
			e.unwritten[peerNamePrefix+string(record.Peer.ID)], _ = json.Marshal(record) // It has just been decoded.
		}
	}
	expiry := clock.Wall(e.config.Now().UnixNano()).Add(header.ClockOffset - e.config.Planner.RecordTTL)
	e.hasBeenOnline.Store(slices.ContainsFunc(records, func(record planner.PeerRecord) bool {
		return slices.ContainsFunc(record.Ledger, func(entry ledger.Entry) bool { return entry.SentAfter > expiry })
	}))
	e.restoreAddrsDigest(header.SentAddrsDigest, records)
	if e.config.Scopes != nil {
		e.config.Scopes.RestoreNameScopes(header.NameScopes)
	}
	if e.config.Admission != nil {
		e.config.Admission.Restore(header.Admission)
	}
	e.planner.Restore(header.Header, records)
	return nil
}
