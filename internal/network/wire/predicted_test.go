package wire

import (
	"sync/atomic"
	"testing"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// auditFixture is a session after its first query, whose peer is known to pipeline and holds the record of auditKey.
type auditFixture struct {
	server   *mockServer
	session  transport.Session
	auditKey []byte
	// auditCount counts the GET_PROVIDERS that the server has answered.
	auditCount atomic.Int32
}

// startAuditFixture takes the server's admit function for the session with the predicted audit.
func startAuditFixture(t *testing.T, admit func(request) bool) *auditFixture {
	source := newSource(10)
	f := &auditFixture{auditKey: source.keys[9]}
	var provider atomic.Pointer[pb.Message_Peer]
	f.server = startMock(t, &mockServer{
		admit: func(r request) bool { return provider.Load() == nil || admit(r) },
		listProviders: func(key []byte) []*pb.Message_Peer {
			if f.auditCount.Add(1); string(key) != string(f.auditKey) {
				return nil
			}
			return []*pb.Message_Peer{provider.Load()}
		},
	})
	n := newNetwork(t, f.server)
	require.NoError(t, visitPeer(t.Context(), n, f.server, source))
	provider.Store(&pb.Message_Peer{Id: []byte(n.host.ID())})

	var err error
	f.session, err = n.Open(t.Context(), *host.InfoFromHost(f.server), transport.Hooks{PredictAudit: func() []byte { return f.auditKey }})
	require.NoError(t, err)
	t.Cleanup(f.session.Close)
	reply, err := f.session.FindNode(t.Context(), source.keys[0])
	require.NoError(t, err)
	require.False(t, reply.HasRecord)
	return f
}

func (f *auditFixture) requireAudit(t *testing.T, key []byte, hasRecord bool, expectedAuditCount int) {
	reply, err := f.session.GetProviders(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, hasRecord, reply.HasRecord)
	require.EqualValues(t, expectedAuditCount, f.auditCount.Load())
}

func admitAll(request) bool { return true }

func TestPredictedAuditAnswersOneCallForItsKey(t *testing.T) {
	f := startAuditFixture(t, admitAll)
	require.EqualValues(t, 1, f.auditCount.Load())
	f.requireAudit(t, newSource(1).keys[0], false, 2)
	f.requireAudit(t, f.auditKey, true, 2)
	f.requireAudit(t, f.auditKey, true, 3)
}

func TestPredictedAuditIsDroppedAtATransfer(t *testing.T) {
	f := startAuditFixture(t, admitAll)
	require.NoError(t, f.session.Announce(t.Context(), newSource(1)))
	f.requireAudit(t, f.auditKey, true, 2)
}

func TestPeerThatResetsAtThePredictedAuditAnswersBothQueries(t *testing.T) {
	f := startAuditFixture(t, func(r request) bool { return r.index == 0 })
	f.requireAudit(t, f.auditKey, true, 1)
}
