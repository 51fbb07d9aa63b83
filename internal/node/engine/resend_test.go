package engine_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

func TestResentKeysAreNotHeldBehindABacklogAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		config.Planner.Interval, config.Planner.Grace, config.Planner.RecordTTL = 110*time.Second, 10*time.Second, 240*time.Second
		network.peers, network.recordTime = network.peers[:keyspace.ReplicaCount], 50*time.Millisecond
		keys := saveKeys(t, config, "key", 40)
		runEngine(t, config, 2*config.Planner.Grace)
		saveKeys(t, config, "backlog", 5000)
		resent, others := keys[:20], keys[20:]
		_, err := getStore(config).Resend(t.Context(), resent)
		require.NoError(t, err)
		e := startEngine(t, config)
		time.Sleep(2 * config.Planner.Grace)

		// Repairs and renewals carry the keys that the ledger covers.
		isUncovered := func(key []byte) bool {
			sequence, _, err := getStore(config).Get(key)
			require.NoError(t, err)
			return len(e.GetKeyReport(keyspace.Locate(key), ledger.Sequence(sequence)).Holders) == 0
		}
		require.False(t, slices.ContainsFunc(others, isUncovered))
		var violation error
		if slices.ContainsFunc(resent, isUncovered) {
			violation = errors.New("a resent key is still held two graces after the restart")
		}
		expectfail.Check(t, "PLAN-13", violation)
	})
}

// rejectingNetwork has peers that refuse the key of every audit.
type rejectingNetwork struct{ *fakeNetwork }

type rejectingSession struct{ transport.Session }

func (n rejectingNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, hooks)
	return rejectingSession{session}, err
}

func (s rejectingSession) GetProviders(ctx context.Context, key []byte) (transport.Reply, error) {
	reply, err := s.FindNode(ctx, key)
	reply.IsKeyRejected = true
	return reply, err
}

func TestAuditOfARejectedKeyCausesNoResend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		config.Network = rejectingNetwork{network}
		saveKeys(t, config, "key", 50)
		e := startEngine(t, config)
		time.Sleep(20 * time.Second)
		require.Positive(t, network.takeRecordCount())
		time.Sleep(time.Hour)
		require.Zero(t, network.takeRecordCount())
		require.Greater(t, e.GetReport().AuditFailureRate, 0.5)
	})
}
