package planner

import (
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/planning/peertable"
	"github.com/keysweep/keysweep/internal/planning/scheduler"
)

func TestWorkStartsIfItsAssessmentExceedsTheCostOfAnEvent(t *testing.T) {
	tick := Tick{Now: time.Unix(1e9, 0), Elapsed: resumeDelay, Limits: Limits{MaxSessions: 8, DialRate: 100}}
	p := New(Config{Self: "self", Interval: 22 * time.Hour, Grace: 2 * time.Hour, RecordTTL: 48 * time.Hour}, tick.Now)
	p.Advance(tick)
	addrs := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001")}
	referrer := p.env.table.Restore(peertable.Checkpoint{Peer: peer.AddrInfo{ID: "referrer", Addrs: addrs}, Live: true}, 0)
	p.env.table.LearnPeers(referrer, []peer.AddrInfo{{ID: "candidate", Addrs: addrs}})
	p.scheduler.scheduleChangedPeers()
	require.Equal(t, scheduler.Discovery, p.env.queue.Peek(true).Work.Kind)

	p.Advance(tick)
	p.env.cost = maxPollCost - 1
	require.Len(t, p.startQueuedTasks(nil), 1)
	require.Greater(t, p.env.cost, maxPollCost)
}
