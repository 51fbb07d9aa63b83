package engine_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/transport"
)

func TestRepeatedResendKeepsTheFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		config.Planner.Interval, config.Planner.Grace, config.Planner.RecordTTL = 110*time.Second, 10*time.Second, 240*time.Second
		// A peer takes 20 s for all keys.
		network.recordTime = 100 * time.Millisecond
		keys := saveKeys(t, config, "key", 200)
		network.peers = network.peers[:keyspace.ReplicaCount]
		startEngine(t, config)
		for range 40 {
			time.Sleep(3 * time.Second)
			_, err := config.Store.Resend(t.Context(), keys)
			require.NoError(t, err)
		}
		var violation error
		if holderCount := network.countMinHolders(keys...); holderCount < keyspace.FindableCount {
			violation = fmt.Errorf("a key has %d holders after %d records in interval + grace", holderCount, network.takeRecordCount())
		}
		expectfail.Check(t, "PLAN-13", violation)
	})
}

// rejectingNetwork has peers that refuse the key of every audit.
type rejectingNetwork struct{ *fakeNetwork }

type rejectingSession struct{ transport.Session }

func (n rejectingNetwork) Open(ctx context.Context, target peer.AddrInfo, admitted func(bool)) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, admitted)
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
