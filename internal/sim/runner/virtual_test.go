package runner

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/sim/oracle"
	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

var seedCount = flag.Int("seeds", 6, "the number of seeds of TestPromisesHoldInVirtualTime")

func loadSmallScenario(t *testing.T, overrides ...string) *scenario.Scenario {
	return loadScenario(t, "virtual/small", overrides...)
}

// Each seed takes the next of these event lists.
var eventLists = []string{
	"[{at: 3h, action: kill, duration: 1m, repeat: 5, every: 47m}]",
	"[{at: 5h, action: partition, prefix: '01', duration: 8h}, {at: 17h, action: join, share: 1}, {at: 22h, action: depart, share: 0.5}]",
	"[{at: 3h, action: stop, ledger: save}, {at: 6h, action: kill, ledger: restore}, {at: 8h, action: kill, ledger: delete}]",
	"[{at: 3h, action: pause, duration: 2h}, {at: 6h, action: offline, duration: 2h}]",
	"[{at: 3h, action: disk_errors, duration: 1h}, {at: 4h1s, action: kill}]",
	"[{at: 3h, action: clock_jump, offset: 30h}, {at: 7h, action: clock_jump, offset: -60h}]",
}

func TestPromisesHoldInVirtualTime(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			batchShare := float64((seed+seed/len(eventLists))%3) / 2
			s := loadSmallScenario(t, fmt.Sprint("seed=", seed), fmt.Sprint("network.batch_share=", batchShare), "events="+eventLists[seed%len(eventLists)])
			result := runScenario(t, s, Options{})
			requirePassed(t, result)
			require.Len(t, result.Faults, len(s.ListOccurrences()))
			require.Positive(t, result.Promises.P3.Checks)
		})
	}
}

// announceFunc replaces Session.Announce in a faulty announcer.
type announceFunc func(ctx context.Context, session faultySession, source transport.KeySource) error

type faultyNetwork struct {
	transport.Network
	announce announceFunc
}

type faultySession struct {
	transport.Session
	network faultyNetwork
	target  peer.AddrInfo
}

func (n faultyNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.Network.Open(ctx, target, hooks)
	return faultySession{session, n, target}, err
}

func (s faultySession) Announce(ctx context.Context, source transport.KeySource) error {
	return s.network.announce(ctx, s, source)
}

// fixedSource is a source of one key.
type fixedSource []byte

func (s fixedSource) Acknowledge([]byte, int) {}

func (s fixedSource) ReadKeys(after []byte, _ int) ([][]byte, error) {
	if after != nil {
		return nil, nil
	}
	return [][]byte{s}, nil
}

func TestFaultyAnnouncerFails(t *testing.T) {
	var firstValues sync.Map
	for name, test := range map[string]struct {
		expectedFailure string
		announce        announceFunc
	}{
		"omits the records of half the peers": {"P2", func(ctx context.Context, session faultySession, source transport.KeySource) error {
			if id := session.target.ID; id[len(id)-1]%2 == 0 {
				return nil
			}
			return session.Session.Announce(ctx, source)
		}},
		"sends each peer's records to one of 16": {"P2", func(ctx context.Context, session faultySession, source transport.KeySource) error {
			id := session.target.ID
			target, _ := firstValues.LoadOrStore(id[len(id)-1]%16, session.target)
			other, err := session.network.Network.Open(ctx, target.(peer.AddrInfo), transport.Hooks{})
			if err != nil {
				return err
			}
			defer other.Close()
			return other.Announce(ctx, source)
		}},
		"keeps announcing removed keys": {"P3", func(ctx context.Context, session faultySession, source transport.KeySource) error {
			if keys, _ := source.ReadKeys(nil, 1); len(keys) > 0 {
				stale, _ := firstValues.LoadOrStore(session.target.ID, fixedSource(keys[0]))
				if err := session.Session.Announce(ctx, stale.(fixedSource)); err != nil {
					return err
				}
			}
			return session.Session.Announce(ctx, source)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := loadSmallScenario(t, "network={peers: 60}", "duration=25h",
				"traffic=[{name: archive, keys: 100}, {name: deletions, operation: remove, from: archive, keys: 50, start: 1h}]")
			result := runScenario(t, s, Options{wrapNetwork: func(network transport.Network) transport.Network { return faultyNetwork{network, test.announce} }})
			require.False(t, result.Passed)
			require.Contains(t, strings.Join(result.Failures, "\n"), test.expectedFailure)
		})
	}
}

func TestViolationsNameThePeersThatLackTheKey(t *testing.T) {
	var omittedPeers sync.Map
	omitHalf := func(ctx context.Context, session faultySession, source transport.KeySource) error {
		if id := session.target.ID; id[len(id)-1]%2 == 0 {
			omittedPeers.Store(formatKademliaID([]byte(id)), true)
			return nil
		}
		return session.Session.Announce(ctx, source)
	}
	s := loadSmallScenario(t, "network={peers: 40}", "duration=25h", "traffic=[{name: archive, keys: 20}]")
	result := runScenario(t, s, Options{wrapNetwork: func(network transport.Network) transport.Network { return faultyNetwork{network, omitHalf} }})
	require.NotEmpty(t, result.Violations)
	require.Len(t, result.Violations, int(result.Promises.P2.Violations))
	for _, violation := range result.Violations {
		require.Equal(t, "archive", violation.Stream)
		require.Len(t, violation.MissingPeers, oracle.ReplicaCount-violation.Holders)
		for _, missing := range violation.MissingPeers {
			_, isOmitted := omittedPeers.Load(missing.KademliaID)
			require.True(t, isOmitted, missing.KademliaID)
			require.Nil(t, missing.JoinedAt)
			require.Nil(t, missing.ReceivedAt)
		}
	}
}

func TestPeerLoadSeparatesPhasesAndNewcomers(t *testing.T) {
	s := loadSmallScenario(t, "network={peers: 40}", "nodes.count=2", "duration=12h", "traffic=[{name: archive, keys: 200}]",
		"events=[{at: 2h10m, action: join, share: 0.25}, {at: 8h, action: kill, duration: 5m}]")
	var phases []string
	windows := runScenario(t, s, Options{}).PeerLoad
	for _, window := range windows {
		phases = append(phases, window.Phase)
	}
	require.Equal(t, []string{"", "", "", report.PhaseSteady, report.PhaseRestart, ""}, phases)
	require.Equal(t, 40, windows[0].Established.RecordRate.Count)
	require.Zero(t, windows[0].Newcomers)
	require.Equal(t, 10, windows[1].Newcomers.RecordRate.Count)
	require.Positive(t, windows[1].Newcomers.RecordRate.Median)
	require.Zero(t, windows[3].Newcomers)
}

func TestStaggeredPartitionEndsGradually(t *testing.T) {
	s := loadSmallScenario(t, "network={peers: 80}", "duration=7h", "traffic=[{name: archive, keys: 20}]",
		"events=[{at: 30m, action: partition, share: 1, except_bootstrap: true, duration: 5h, stagger: 4h}, {at: 6h30m, action: depart_bootstrap}]")
	var liveCounts []int
	for _, point := range runScenario(t, s, Options{}).Series {
		liveCounts = append(liveCounts, point.LivePeers)
	}
	require.Equal(t, 3, liveCounts[0])
	require.IsIncreasing(t, liveCounts[:6])
	require.Equal(t, []int{80, 77}, liveCounts[5:])
}
