package planner

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/ledger"
	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

var resumeTick = Tick{Now: time.Unix(1e9, 0), Elapsed: resumeDelay, Limits: Limits{MaxSessions: 8, DialRate: 100}}

// newPlannerWithCandidate returns a planner whose only live peer has named a candidate, and that peer.
func newPlannerWithCandidate() (*Planner, *peerState) {
	p := New(Config{Self: "self", Interval: 22 * time.Hour, Grace: 2 * time.Hour, RecordTTL: 48 * time.Hour}, resumeTick.Now)
	p.Advance(resumeTick)
	addrs := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001")}
	referrer := p.env.table.Restore(peertable.Checkpoint{Peer: peer.AddrInfo{ID: "referrer", Addrs: addrs}, Live: true}, 0)
	p.env.table.LearnPeers(referrer, []peer.AddrInfo{{ID: "candidate", Addrs: addrs}})
	p.scheduler.scheduleChangedPeers()
	return p, p.env.peers.get(referrer)
}

func TestLaneKeysOfAKnownHolderDoNotWaitForACandidate(t *testing.T) {
	p, state := newPlannerWithCandidate()
	p.UpdateAddrs(1)
	needs := []need{{content: contentAbsent, recordCount: 1}, {content: contentLane, recordCount: 1}}
	require.Empty(t, state.selectSendableNeeds(needs))

	state.ledger = ledger.Ledger{{Positions: keyspace.FullRange().Set(), Sequence: 1}}
	require.Equal(t, needs[1:], state.selectSendableNeeds(needs))
}

func TestWorkStartsIfItsAssessmentExceedsTheCostOfAnEvent(t *testing.T) {
	p, _ := newPlannerWithCandidate()
	require.Equal(t, scheduler.Discovery, p.env.queue.Peek(true).Work.Kind)

	p.Advance(resumeTick)
	p.env.cost = maxPollCost - 1
	require.Len(t, p.startQueuedTasks(nil), 1)
	require.Greater(t, p.env.cost, maxPollCost)
}
