package noisedial

import (
	"bytes"
	"context"
	"crypto/rand"
	"io"
	"net"
	"reflect"
	"testing"
	"testing/iotest"
	"time"

	"github.com/flynn/noise"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/sec"
	"github.com/libp2p/go-libp2p/p2p/net/upgrader"
	libp2pnoise "github.com/libp2p/go-libp2p/p2p/security/noise"
	"github.com/stretchr/testify/require"
)

var testMuxers = []upgrader.StreamMuxer{{ID: "/yamux/1.0.0"}}

func generateIdentity(t *testing.T, keyType int) (crypto.PrivKey, peer.ID) {
	identity, _, err := crypto.GenerateKeyPair(keyType, 2048)
	require.NoError(t, err)
	id, err := peer.IDFromPrivateKey(identity)
	require.NoError(t, err)
	return identity, id
}

func newDialer(t *testing.T) *Transport {
	identity, _ := generateIdentity(t, crypto.Ed25519)
	dialer, err := New(libp2pnoise.ID, identity, testMuxers)
	require.NoError(t, err)
	return dialer
}

// recordingConn keeps what is written, and corrupts what is read once corruptsReads is set.
type recordingConn struct {
	net.Conn
	written       bytes.Buffer
	corruptsReads bool
}

func (c *recordingConn) Write(data []byte) (int, error) {
	c.written.Write(data)
	return c.Conn.Write(data)
}

func (c *recordingConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if c.corruptsReads && count > 0 {
		buffer[count-1] ^= 1
	}
	return count, err
}

type connPair struct {
	socket            *recordingConn
	remoteSocket      net.Conn
	outbound, inbound sec.SecureConn
}

// connectToStock connects dialer to go-libp2p's transport.
func connectToStock(t *testing.T, dialer *Transport, identity crypto.PrivKey, expectedID peer.ID, muxers []upgrader.StreamMuxer) (pair connPair, err error) {
	responder, err := libp2pnoise.New(libp2pnoise.ID, identity, muxers)
	require.NoError(t, err)
	local, remote := net.Pipe()
	t.Cleanup(func() { _ = local.Close() })
	accepted := make(chan sec.SecureConn)
	go func() {
		inbound, _ := responder.SecureInbound(t.Context(), remote, "")
		accepted <- inbound
	}()
	pair.socket, pair.remoteSocket = &recordingConn{Conn: local}, remote
	pair.outbound, err = dialer.SecureOutbound(t.Context(), pair.socket, expectedID)
	pair.inbound = <-accepted
	return pair, err
}

func TestExchangesDataWithStockResponder(t *testing.T) {
	dialer, data := newDialer(t), make([]byte, 2*maxPlaintextSize+1)
	_, _ = rand.Read(data)
	ephemeralKeys := map[string]bool{}
	for _, keyType := range crypto.KeyTypes {
		identity, id := generateIdentity(t, keyType)
		pair, err := connectToStock(t, dialer, identity, id, testMuxers)
		require.NoError(t, err)
		require.Equal(t, pair.outbound.LocalPeer(), pair.inbound.RemotePeer())
		require.True(t, identity.GetPublic().Equals(pair.outbound.RemotePublicKey()))
		require.Equal(t, network.ConnectionState{StreamMultiplexer: testMuxers[0].ID, UsedEarlyMuxerNegotiation: true}, pair.outbound.ConnState())
		require.Equal(t, pair.outbound.ConnState(), pair.inbound.ConnState())
		ephemeralKeys[string(pair.socket.written.Bytes()[lengthSize:][:32])] = true

		go func() {
			received := make([]byte, len(data))
			_, _ = io.ReadFull(pair.inbound, received)
			_, _ = pair.inbound.Write(received)
			_ = pair.inbound.Close()
		}()
		writtenCount, err := pair.outbound.Write(data)
		require.NoError(t, err)
		require.Equal(t, len(data), writtenCount)
		require.NoError(t, iotest.TestReader(pair.outbound, data))
	}
	require.Len(t, ephemeralKeys, len(crypto.KeyTypes))
}

func TestMuxerIsUnsetIfResponderListsNone(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, nil)
	require.NoError(t, err)
	require.Zero(t, pair.outbound.ConnState())
}

func TestHandshakeFailsWithoutACommonMuxer(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, []upgrader.StreamMuxer{{ID: "/mplex/6.7.0"}})
	require.ErrorContains(t, err, "no common stream muxer")
	require.Empty(t, pair.inbound.RemotePeer(), "the initiator has not revealed its identity")
}

func TestExhaustedNonceTerminatesTheConnection(t *testing.T) {
	for _, isSending := range []bool{true, false} {
		identity, id := generateIdentity(t, crypto.Ed25519)
		pair, err := connectToStock(t, newDialer(t), identity, id, testMuxers)
		require.NoError(t, err)
		if c := pair.outbound.(*conn); isSending {
			c.sendCipher.SetNonce(noise.MaxNonce + 1)
			_, err = c.Write([]byte("request"))
		} else {
			c.receiveCipher.SetNonce(noise.MaxNonce + 1)
			go func() { _, _ = pair.inbound.Write([]byte("reply")) }()
			_, err = c.Read(make([]byte, 5))
		}
		require.ErrorIs(t, err, noise.ErrMaxNonce)
		require.ErrorIs(t, pair.socket.SetDeadline(time.Time{}), io.ErrClosedPipe)
	}
}

// mismatchedKey has one identity's public key and another's signatures.
type mismatchedKey struct {
	crypto.PrivKey
	publicKey crypto.PubKey
}

func (k mismatchedKey) GetPublic() crypto.PubKey { return k.publicKey }

func TestRejectsWrongIdentity(t *testing.T) {
	expected, expectedID := generateIdentity(t, crypto.Ed25519)
	actual, actualID := generateIdentity(t, crypto.Ed25519)
	_, err := connectToStock(t, newDialer(t), actual, expectedID, testMuxers)
	require.ErrorIs(t, err, sec.ErrPeerIDMismatch{Expected: expectedID, Actual: actualID})
	_, err = connectToStock(t, newDialer(t), mismatchedKey{actual, expected.GetPublic()}, expectedID, testMuxers)
	require.ErrorIs(t, err, errInvalidSignature)
}

func TestRejectsCorruptedMessage(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, testMuxers)
	require.NoError(t, err)
	pair.socket.corruptsReads = true
	go func() { _, _ = pair.inbound.Write([]byte("reply")) }()
	_, err = pair.outbound.Read(make([]byte, 5))
	require.ErrorContains(t, err, "decrypt")
}

func TestFailedHandshakeClosesSocket(t *testing.T) {
	for _, reply := range [][]byte{nil, {0, 0}, {0, 3, 1, 2, 3}, append([]byte{0, 96}, make([]byte, 96)...)} {
		ctx, cancel := context.WithCancel(t.Context())
		local, remote := net.Pipe()
		go func() {
			_, _ = remote.Read(make([]byte, 100))
			if reply == nil {
				cancel()
			}
			_, _ = remote.Write(reply)
		}()
		_, err := newDialer(t).SecureOutbound(ctx, local, "peer")
		require.Error(t, err)
		if reply == nil {
			require.ErrorIs(t, err, context.Canceled)
		}
		_, err = local.Write([]byte{0})
		require.ErrorIs(t, err, io.ErrClosedPipe)
		cancel()
	}
}

// panickingConn stands for a defect in a decoder of the peer's handshake message.
type panickingConn struct{ net.Conn }

func (panickingConn) Write(data []byte) (int, error) { return len(data), nil }
func (panickingConn) Read([]byte) (int, error)       { panic("invalid index") }

func TestPanicInHandshakeFailsOnlyTheDial(t *testing.T) {
	local, _ := net.Pipe()
	require.NotPanics(t, func() {
		_, err := newDialer(t).SecureOutbound(t.Context(), panickingConn{local}, "peer")
		require.ErrorContains(t, err, "invalid index")
	})
}

func TestConnectionDoesNotRetainEphemeralKey(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, testMuxers)
	require.NoError(t, err)
	suite := reflect.ValueOf(pair.outbound.(*conn).sendCipher).Elem().FieldByName("cs").Elem()
	require.Zero(t, suite.FieldByName("DHFunc").Elem().Type().Size(), "the key exchange has no state")
}

func TestInvalidMessageEndsAllReads(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, testMuxers)
	require.NoError(t, err)
	go func() {
		_, _ = pair.remoteSocket.Write([]byte{0, 1, 0})
		_, _ = pair.inbound.Write([]byte("reply"))
	}()
	for range 2 {
		_, err = pair.outbound.Read(make([]byte, 5))
		require.ErrorContains(t, err, "decrypt")
	}
}

func TestTruncatedMessageIsNotEndOfStream(t *testing.T) {
	identity, id := generateIdentity(t, crypto.Ed25519)
	pair, err := connectToStock(t, newDialer(t), identity, id, testMuxers)
	require.NoError(t, err)
	go func() {
		_, _ = pair.remoteSocket.Write([]byte{0, 20})
		_ = pair.remoteSocket.Close()
	}()
	_, err = pair.outbound.Read(make([]byte, 5))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
}

func TestRejectsLowOrderEphemeralKey(t *testing.T) {
	local, remote := net.Pipe()
	go func() {
		_, _ = remote.Read(make([]byte, 100))
		_, _ = remote.Write(append([]byte{0, 96}, make([]byte, 96)...))
	}()
	_, err := newDialer(t).SecureOutbound(t.Context(), local, "peer")
	require.ErrorContains(t, err, "low order point")
}
