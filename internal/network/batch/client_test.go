package batch

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// These tests use scripted peers. Package batchserver tests the Client against the real handler.

var testConfig = ClientConfig{Addrs: testAddrs, RPCTimeout: time.Minute}

// scriptedPeer is a stream that sends Ready, and then what answer returns for each request.
type scriptedPeer struct {
	bytes.Buffer
	answer   func(request Message) Message
	received []Message
}

func newScriptedPeer(answer func(Message) Message) *scriptedPeer {
	peer := &scriptedPeer{answer: answer}
	peer.Buffer.Write([]byte{1, byte(typeReady)})
	return peer
}

func (p *scriptedPeer) Write(frame []byte) (int, error) {
	request, size, err := NewConn(bytes.NewBuffer(frame)).ReadMessage()
	p.received = append(p.received, request)
	if _, isBegin := request.(Begin); err != nil || isBegin {
		return size, err
	}
	return size, NewConn(&p.Buffer).WriteMessage(p.answer(request))
}

// answerWithoutMatch is a peer whose keys always differ.
func answerWithoutMatch(request Message) Message {
	switch request := request.(type) {
	case Update:
		return Updated{StoredCount: len(request.Keys)}
	case Compare:
		return Compared{Verdicts: slices.Repeat([]Verdict{VerdictDifferent}, len(request.Ranges))}
	}
	return Renewed{}
}

// fakeStore is a KeySource, and a Snapshot that reports all keys at position 0.
type fakeStore struct {
	keys              [][]byte
	err               error
	readCount         int
	acknowledgedCount int
	closed            bool
}

// newFakeStore returns keyCount keys that are encoded in 32 bytes each, as sha2-256 keys are.
func newFakeStore(keyCount int) *fakeStore {
	keys := make([][]byte, keyCount)
	for index := range keys {
		keys[index] = binary.BigEndian.AppendUint32(make([]byte, 30), uint32(index))
	}
	slices.SortStableFunc(keys, func(a, b []byte) int { return cmp.Compare(keyspace.Locate(a), keyspace.Locate(b)) })
	return &fakeStore{keys: keys}
}

func (s *fakeStore) ReadKeys(after []byte, limit int) ([][]byte, error) {
	s.readCount++
	remaining := s.keys[1+slices.IndexFunc(s.keys, func(key []byte) bool { return bytes.Equal(key, after) }):]
	return remaining[:min(limit, len(remaining))], s.err
}

func (s *fakeStore) Acknowledge(_ []byte, recordCount int) { s.acknowledgedCount += recordCount }

func (s *fakeStore) ScanKeys(_ keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	for _, key := range s.keys {
		if !visit(0, key) {
			break
		}
	}
	return s.err
}

func (s *fakeStore) Close() error {
	s.closed = true
	return nil
}

func (s *fakeStore) newRenewal() transport.Renewal {
	return transport.Renewal{
		Prefixes:     []keyspace.Prefix{{}},
		Changes:      newFakeStore(0),
		OpenSnapshot: func() (transport.Snapshot, error) { return s, nil },
	}
}

func TestClientReadsNoKeyBeforeReady(t *testing.T) {
	source := newFakeStore(1)
	require.ErrorIs(t, NewClient(new(bytes.Buffer), testConfig).Announce(t.Context(), source), io.EOF)
	require.Zero(t, source.readCount)
}

func TestClientAcknowledgesNothingForInvalidReply(t *testing.T) {
	for _, reply := range []Message{Updated{StoredCount: 1}, Updated{StoredCount: 3}, Refusal{StoredCount: 3}, Renewed{Matched: true}} {
		peer, source := newScriptedPeer(func(Message) Message { return reply }), newFakeStore(2)
		require.ErrorIs(t, NewClient(peer, testConfig).Announce(t.Context(), source), ErrMalformed)
		require.Zero(t, source.acknowledgedCount)
	}
}

func TestClientRejectsWrongVerdictCount(t *testing.T) {
	peer := newScriptedPeer(func(request Message) Message {
		if _, isCompare := request.(Compare); isCompare {
			return Compared{}
		}
		return Renewed{}
	})
	require.ErrorIs(t, NewClient(peer, testConfig).Renew(t.Context(), newFakeStore(1).newRenewal()), ErrMalformed)
}

func TestRenewalIsBoundedInMessageSize(t *testing.T) {
	peer, snapshot := newScriptedPeer(answerWithoutMatch), newFakeStore(MaxKeys+1)
	err := NewClient(peer, ClientConfig{Addrs: slices.Repeat(testAddrs, MaxAddrs+1), RPCTimeout: time.Minute}).Renew(t.Context(), snapshot.newRenewal())
	require.NoError(t, err)
	require.True(t, snapshot.closed)
	require.Len(t, peer.received[0].(Begin).Addrs, MaxAddrs)
	require.Contains(t, peer.received, Update{Ranges: []keyspace.Range{keyspace.FullRange()}, Keys: snapshot.keys[:MaxKeys]})
	require.Contains(t, peer.received, Update{Ranges: []keyspace.Range{}, Keys: snapshot.keys[MaxKeys:]})
}

// spreadStore is a fakeStore that reports the true positions.
type spreadStore struct{ *fakeStore }

func (s spreadStore) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	first, _ := slices.BinarySearchFunc(s.keys, keyRange.First, func(key []byte, position keyspace.Position) int { return cmp.Compare(keyspace.Locate(key), position) })
	for _, key := range s.keys[first:] {
		if position := keyspace.Locate(key); position > keyRange.Last || !visit(position, key) {
			break
		}
	}
	return nil
}

func TestPeerWhoseDigestAlwaysDiffersCostsLessThanAStockPeer(t *testing.T) {
	const keyCount, stockRecordSize = 20_000, 91
	peer, store := newScriptedPeer(answerWithoutMatch), spreadStore{newFakeStore(keyCount)}
	renewal := store.newRenewal()
	renewal.OpenSnapshot = func() (transport.Snapshot, error) { return store, nil }

	require.NoError(t, NewClient(peer, testConfig).Renew(t.Context(), renewal), "a failed renewal would be repeated")

	var sent bytes.Buffer
	var lastKeys [][]byte
	for _, message := range peer.received {
		require.NoError(t, NewConn(&sent).WriteMessage(message))
		switch message := message.(type) {
		case Renew:
			lastKeys = nil
		case Update:
			lastKeys = append(lastKeys, message.Keys...)
		}
	}
	t.Logf("%.1f bytes per key", float64(sent.Len())/keyCount)
	require.Less(t, sent.Len(), keyCount*stockRecordSize)
	require.Equal(t, store.keys, lastKeys, "every key is stored for a full TTL after the last mismatch")
}

func TestLocalFailureSendsNoRequest(t *testing.T) {
	store := newFakeStore(1)
	store.err = errors.New("disk error")
	peer := newScriptedPeer(answerWithoutMatch)
	require.ErrorIs(t, NewClient(peer, ClientConfig{RPCTimeout: time.Minute}).Announce(t.Context(), newFakeStore(1)), transport.ErrLocal)
	client := NewClient(peer, testConfig)
	require.ErrorIs(t, client.Announce(t.Context(), store), transport.ErrLocal)
	require.ErrorIs(t, client.Renew(t.Context(), store.newRenewal()), transport.ErrLocal)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	renewal := store.newRenewal()
	renewal.OpenSnapshot = func() (transport.Snapshot, error) { cancel(); return newFakeStore(1), nil }
	require.ErrorIs(t, client.Renew(ctx, renewal), context.Canceled)
	require.Len(t, peer.received, 1, "only Begin")
}

// stalledPeer sends Progress once a second and never a reply.
type stalledPeer struct{ io.Writer }

func (stalledPeer) Read(buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return copy(buffer, []byte{1, byte(typeProgress)}), nil
}

func TestProgressCannotDelayReplyWithoutBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		err := NewClient(stalledPeer{io.Discard}, ClientConfig{Addrs: testAddrs, RPCTimeout: 10 * time.Second}).Announce(t.Context(), newFakeStore(1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, replyTimeoutFactor*10*time.Second, time.Since(start))
	})
}

func TestProgressFloodEndsTheStream(t *testing.T) {
	stream := bytes.NewBuffer(bytes.Repeat([]byte{1, byte(typeProgress)}, 100*progressBurst))
	require.ErrorIs(t, NewClient(stream, testConfig).Announce(t.Context(), newFakeStore(1)), ErrMalformed)
}
