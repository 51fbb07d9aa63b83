package batchserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"io"
	"net"
	"os"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/network/transport"
)

const (
	testTTL       = 48 * time.Hour
	testSelf      = peer.ID("self")
	testProvider  = peer.ID("provider")
	otherProvider = peer.ID("other provider")
)

var (
	testAddrs     = []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/4001")}
	wholeKeyspace = []keyspace.Prefix{{}}
)

// keySet is keys in keyspace order. It implements transport.Snapshot.
type keySet []locatedKey

type locatedKey struct {
	position keyspace.Position
	key      []byte
}

func compareKeys(a, b locatedKey) int {
	if a.position != b.position {
		return cmp.Compare(a.position, b.position)
	}
	return bytes.Compare(a.key, b.key)
}

func newKeySet(keys ...[]byte) keySet {
	set := make(keySet, len(keys))
	for index, key := range keys {
		set[index] = locatedKey{keyspace.Locate(key), key}
	}
	slices.SortFunc(set, compareKeys)
	return set
}

// generateKeys returns the sha2-256 multihashes of count integers from first on.
func generateKeys(first, count int) keySet {
	keys := make([][]byte, count)
	for index := range keys {
		digest := sha256.Sum256(binary.AppendUvarint(nil, uint64(first+index)))
		keys[index] = append([]byte{0x12, 0x20}, digest[:]...)
	}
	return newKeySet(keys...)
}

func (s keySet) listKeys() [][]byte {
	var keys [][]byte
	for _, entry := range s {
		keys = append(keys, entry.key)
	}
	return keys
}

func (s keySet) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	for _, entry := range s[sort.Search(len(s), func(index int) bool { return s[index].position >= keyRange.First }):] {
		if entry.position > keyRange.Last || !visit(entry.position, entry.key) {
			break
		}
	}
	return nil
}

func (keySet) Close() error { return nil }

// keySource implements transport.KeySource.
type keySource struct {
	keys              keySet
	acknowledgedCount atomic.Int64
	lastAcknowledged  []byte
}

func (s *keySource) ReadKeys(after []byte, limit int) ([][]byte, error) {
	start := 0
	if after != nil {
		start, _ = slices.BinarySearchFunc(s.keys, locatedKey{keyspace.Locate(after), after}, compareKeys)
		start++
	}
	return s.keys[start:min(start+limit, len(s.keys))].listKeys(), nil
}

func (s *keySource) Acknowledge(last []byte, recordCount int) {
	s.lastAcknowledged = last
	s.acknowledgedCount.Add(int64(recordCount))
}

// fixture is a Server on an in-memory disk with a manual clock and no background collector.
type fixture struct {
	*Server
	config     Config
	clock      atomic.Int64
	addrs      []multiaddr.Multiaddr
	observer   StreamObserver
	rpcTimeout time.Duration
	// streamBytes counts both directions of all streams.
	streamBytes atomic.Int64
}

// testContext is the common part of testing.TB and rapid.T.
type testContext interface {
	require.TestingT
	Cleanup(cleanup func())
}

func newFixture(t testContext, configure ...func(*Config)) *fixture {
	f := &fixture{config: DefaultConfig(), addrs: testAddrs, rpcTimeout: time.Minute}
	f.config.FS, f.config.RecordTTL = vfs.NewCrashableMem(), testTTL
	for _, apply := range configure {
		apply(&f.config)
	}
	f.clock.Store(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC).UnixNano())
	f.openDisk(t, f.config.FS)
	t.Cleanup(func() { require.NoError(t, f.store.Close()) })
	return f
}

// openDisk closes the current store, if any, and opens the one in fs.
func (f *fixture) openDisk(t require.TestingT, fs vfs.FS) {
	if f.Server != nil {
		require.NoError(t, f.store.Close())
	}
	f.config.FS = fs
	store, err := openStore("records", f.config, f.getTime)
	require.NoError(t, err)
	f.Server = store.NewServer(testSelf, func(peer.ID) StreamObserver { return f.observer })
}

// cloneSyncedDisk returns what a power loss would leave.
func (f *fixture) cloneSyncedDisk() vfs.FS {
	return f.config.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (f *fixture) getTime() time.Time { return time.Unix(0, f.clock.Load()) }

func (f *fixture) advanceClock(duration time.Duration) { f.clock.Add(int64(duration)) }

// runStream passes the announcer's end of a new stream to use, and waits for the handler.
func (f *fixture) runStream(provider peer.ID, use func(io.ReadWriter) error) error {
	clientEnd, serverEnd := net.Pipe()
	replies := make(chan []byte, 1024)
	var handler sync.WaitGroup
	handler.Go(func() {
		_ = f.ServeStream(provider, serverStream{serverEnd, replies})
		_ = serverEnd.Close()
		close(replies)
	})
	defer handler.Wait()
	defer clientEnd.Close()
	return use(&clientStream{fixture: f, conn: clientEnd, replies: replies})
}

func (f *fixture) newClient(stream io.ReadWriter) *batch.Client {
	return batch.NewClient(stream, batch.ClientConfig{Addrs: f.addrs, RPCTimeout: f.rpcTimeout})
}

func (f *fixture) announceSource(provider peer.ID, source transport.KeySource) error {
	return f.runStream(provider, func(stream io.ReadWriter) error {
		return f.newClient(stream).Announce(context.Background(), source)
	})
}

func (f *fixture) announceKeys(provider peer.ID, keys keySet) error {
	return f.announceSource(provider, &keySource{keys: keys})
}

func newRenewal(prefixes []keyspace.Prefix, saved transport.Snapshot, changes keySet) transport.Renewal {
	return transport.Renewal{
		Prefixes:     prefixes,
		Changes:      &keySource{keys: changes},
		OpenSnapshot: func() (transport.Snapshot, error) { return saved, nil },
	}
}

func (f *fixture) sendRenewal(provider peer.ID, renewal transport.Renewal) error {
	return f.runStream(provider, func(stream io.ReadWriter) error {
		return f.newClient(stream).Renew(context.Background(), renewal)
	})
}

// renewKeys renews the whole keyspace of testProvider without changes.
func (f *fixture) renewKeys(saved transport.Snapshot) error {
	return f.sendRenewal(testProvider, newRenewal(wholeKeyspace, saved, nil))
}

// listServedKeys returns those of candidates for which GetProviders names provider.
func (f *fixture) listServedKeys(t require.TestingT, provider peer.ID, candidates keySet) keySet {
	served := keySet{}
	for _, entry := range candidates {
		providers, err := f.GetProviders(entry.key)
		if err != nil {
			require.NoError(t, err)
		}
		if slices.ContainsFunc(providers, func(info peer.AddrInfo) bool { return info.ID == provider }) {
			served = append(served, entry)
		}
	}
	return served
}

func (f *fixture) countEntries(t require.TestingT, prefix ...byte) (count int64) {
	require.NoError(t, f.store.scanEntries(prefix, getPrefixEnd(prefix), func(_, _ []byte) (bool, error) {
		count++
		return true, nil
	}))
	return count
}

// checkConsistency compares the usage counters, the records and the index.
func (f *fixture) checkConsistency(t require.TestingT) {
	countTag := func(tag byte) int64 { return f.countEntries(t, append([]byte{tag}, f.partition[:]...)...) }
	require.Equal(t, Usage{Records: countTag(tagRecord), Providers: countTag(tagProvider)}, f.Usage())
	require.Equal(t, countTag(tagRecord), countTag(tagIndex))
}

// serverStream buffers the handler's writes, as a libp2p stream does.
type serverStream struct {
	net.Conn
	replies chan<- []byte
}

func (s serverStream) Write(data []byte) (int, error) {
	s.replies <- bytes.Clone(data)
	return len(data), nil
}

// clientStream applies the RPC timeout to reads, and counts bytes.
type clientStream struct {
	fixture *fixture
	conn    net.Conn
	replies <-chan []byte
	unread  []byte
}

func (s *clientStream) Write(data []byte) (int, error) {
	s.fixture.streamBytes.Add(int64(len(data)))
	return s.conn.Write(data)
}

func (s *clientStream) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		select {
		case s.unread = <-s.replies:
		case <-time.After(s.fixture.rpcTimeout):
			return 0, os.ErrDeadlineExceeded
		}
		if s.unread == nil {
			return 0, io.EOF
		}
		s.fixture.streamBytes.Add(int64(len(s.unread)))
	}
	size := copy(buffer, s.unread)
	s.unread = s.unread[size:]
	return size, nil
}

func requireRefusal(t *testing.T, err error, reason batch.Reason, detail string) {
	t.Helper()
	var refusal batch.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, reason, refusal.Reason)
	require.Contains(t, refusal.Detail, detail)
}
