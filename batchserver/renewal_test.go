package batchserver

import (
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
)

// sendDigest sends one Renew for keys, without a reconciliation, and returns whether it matched.
func (f *fixture) sendDigest(t *testing.T, keys keySet) (matched bool) {
	hasher := batch.NewHasher(nil)
	for _, entry := range keys {
		hasher.AddKey(entry.key)
	}
	require.NoError(t, f.runStream(testProvider, func(stream io.ReadWriter) error {
		conn := batch.NewConn(stream)
		require.Equal(t, batch.Ready{}, readMessage(t, conn))
		require.NoError(t, conn.WriteMessage(batch.Begin{KeepAlive: batch.MaxKeepAlive, Addrs: f.addrs}))
		require.NoError(t, conn.WriteMessage(batch.Renew{Prefixes: wholeKeyspace, Digest: hasher.TakeDigest()}))
		matched = readMessage(t, conn).(batch.Renewed).Matched
		return nil
	}))
	return matched
}

func readMessage(t *testing.T, conn *batch.Conn) batch.Message {
	message, _, err := conn.ReadMessage()
	require.NoError(t, err)
	return message
}

func TestPeerNeverConfirmsKeysThatItLacks(t *testing.T) {
	keys := generateKeys(0, 50)
	for name, prepare := range map[string]func(*testing.T, *fixture, vfs.FS){
		"empty disk":      func(t *testing.T, f *fixture, _ vfs.FS) { f.openDisk(t, vfs.NewMem()) },
		"old disk":        func(t *testing.T, f *fixture, oldDisk vfs.FS) { f.openDisk(t, oldDisk) },
		"expired records": func(_ *testing.T, f *fixture, _ vfs.FS) { f.advanceClock(testTTL) },
		"records expire during the scan": func(_ *testing.T, f *fixture, _ vfs.FS) {
			f.store.now = func() time.Time { f.advanceClock(testTTL / 2); return f.getTime() }
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			require.NoError(t, f.announceKeys(testProvider, keys[1:]))
			oldDisk := f.cloneSyncedDisk()
			require.NoError(t, f.announceKeys(testProvider, keys[:1]))
			require.True(t, f.sendDigest(t, keys))

			prepare(t, f, oldDisk)
			require.False(t, f.sendDigest(t, keys))
			require.Empty(t, f.listServedKeys(t, testProvider, keys[:1]))
		})
	}
}

func TestOnlyMatchingDigestExtendsRecordsAndReplacesAddrs(t *testing.T) {
	keys, newAddrs := generateKeys(0, 10), []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/127.0.0.1/tcp/4002")}
	for _, matches := range []bool{false, true} {
		f := newFixture(t)
		require.NoError(t, f.announceKeys(testProvider, keys))
		f.advanceClock(testTTL / 2)
		f.addrs = newAddrs
		digestKeys, expectedAddrs, expectedKeys := keys[1:], testAddrs, keySet{}
		if matches {
			digestKeys, expectedAddrs, expectedKeys = keys, newAddrs, keys
		}

		require.Equal(t, matches, f.sendDigest(t, digestKeys))
		providers, err := f.GetProviders(keys[0].key)
		require.NoError(t, err)
		require.Equal(t, []peer.AddrInfo{{ID: testProvider, Addrs: expectedAddrs}}, providers)
		f.advanceClock(testTTL / 2)
		require.Equal(t, expectedKeys, f.listServedKeys(t, testProvider, keys))
	}
}

func TestUnchangedRenewalSendsNoKeyAndRewritesNoRecord(t *testing.T) {
	f, keys := newFixture(t), generateKeys(0, 5000)
	require.NoError(t, f.announceKeys(testProvider, keys))
	writtenBefore := f.store.database.Metrics().WAL.BytesIn
	messageCount := 0
	f.observer.OnMessage = func(int) { messageCount++ }
	f.streamBytes.Store(0)

	require.NoError(t, f.renewKeys(keys))
	require.Equal(t, 2, messageCount)
	require.Less(t, f.streamBytes.Load(), int64(100))
	require.InDelta(t, 150, f.store.database.Metrics().WAL.BytesIn-writtenBefore, 100)
}

func TestReconciliationSendsOnlyTheDifference(t *testing.T) {
	t.Parallel()
	// Enough differences for several Compare and Update messages at the last depth.
	const keyCount, differenceCount = 20_000, 2500
	f, saved := newFixture(t), generateKeys(differenceCount, keyCount)
	require.NoError(t, f.announceKeys(testProvider, generateKeys(0, keyCount)))
	storedCount, deletedCount := 0, 0
	f.observer = StreamObserver{OnStore: func([]byte) { storedCount++ }, OnDelete: func([]byte) { deletedCount++ }}

	require.NoError(t, f.renewKeys(saved))
	require.Equal(t, differenceCount, deletedCount)
	require.LessOrEqual(t, storedCount, 2*differenceCount, "the added keys, and one neighbour of each removed key")
	require.Len(t, f.listServedKeys(t, testProvider, saved[:200]), 200)
	require.EqualValues(t, keyCount, f.Usage().Records)
}

func TestRenewalOfEmptySetDeletesEveryRecord(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.renewKeys(generateKeys(0, 6000)))
	require.Equal(t, Usage{Records: 6000, Providers: 1}, f.Usage())
	require.NoError(t, f.renewKeys(keySet{}))
	require.Zero(t, f.Usage())
	f.checkConsistency(t)
}

// partialSnapshot is a keySet that lacks the saved keys of omitted.
type partialSnapshot struct {
	keySet
	omitted keyspace.Range
}

func (s partialSnapshot) HasOmittedKeys(keyRange keyspace.Range) bool {
	return s.omitted.First <= keyRange.Last && keyRange.First <= s.omitted.Last
}

func TestRecordsOfUnreadableKeysAreKeptUntilTheyExpire(t *testing.T) {
	f, keys := newFixture(t), generateKeys(0, 1000)
	readable, unreadable, removed := slices.Concat(keys[:400], keys[500:900]), keys[400:500], keys[900:]
	snapshot := partialSnapshot{readable, keyspace.Range{First: unreadable[0].position, Last: unreadable[99].position}}
	require.NoError(t, f.announceKeys(testProvider, keys))
	f.advanceClock(testTTL / 2)

	require.NoError(t, f.runStream(testProvider, func(stream io.ReadWriter) error {
		return f.newClient(stream).PrunePrefixes(t.Context(), wholeKeyspace, newRenewal(nil, snapshot, nil).OpenSnapshot)
	}))
	require.Len(t, f.listServedKeys(t, testProvider, unreadable), len(unreadable))
	require.Empty(t, f.listServedKeys(t, testProvider, removed))
	require.NoError(t, f.renewKeys(snapshot))
	require.Len(t, f.listServedKeys(t, testProvider, unreadable), len(unreadable))

	f.advanceClock(testTTL / 2)
	require.Equal(t, readable, f.listServedKeys(t, testProvider, keys))
}

// slowSnapshot delays each scan beyond the peer's idle timeout.
type slowSnapshot struct{ keySet }

func (s slowSnapshot) ScanKeys(keyRange keyspace.Range, visit func(keyspace.Position, []byte) bool) error {
	time.Sleep(3 * batch.IdleTimeout)
	return s.keySet.ScanKeys(keyRange, visit)
}

func TestLongScansExceedNoDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, keys := newFixture(t), generateKeys(0, 10)
		f.rpcTimeout = 10 * time.Second
		require.NoError(t, f.announceKeys(testProvider, keys))
		f.observer.OnDelete = func([]byte) { time.Sleep(10 * f.rpcTimeout) }
		f.observer.OnRenew = func([]byte) { time.Sleep(f.rpcTimeout) }

		require.NoError(t, f.renewKeys(slowSnapshot{keys[1:]}))
		require.Equal(t, keys[1:], f.listServedKeys(t, testProvider, keys))
	})
}

func TestLeaseCountIsBounded(t *testing.T) {
	f, keys := newFixture(t), generateKeys(0, 1)
	require.NoError(t, f.announceKeys(testProvider, keys))
	prefixes := make([]keyspace.Prefix, maxLeases+1)
	for index := range prefixes {
		prefixes[index] = keyspace.NewPrefix(keyspace.Position(index), keyspace.PositionBits)
	}
	for chunk := range slices.Chunk(prefixes[:maxLeases], batch.MaxPrefixes) {
		require.NoError(t, f.sendRenewal(testProvider, newRenewal(chunk, keys, nil)))
	}
	requireRefusal(t, f.sendRenewal(testProvider, newRenewal(prefixes[maxLeases:], keys, nil)), batch.ReasonProviderQuota, "leased ranges")
	require.NoError(t, f.renewKeys(keys), "one prefix replaces the leases that it covers")
}
