package batchserver

import (
	"bytes"
	"cmp"
	"flag"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/keysweep/keysweep/internal/keyspace"
)

func TestMain(m *testing.M) {
	// The command line overrides this default; -rapid.seed=0 draws a random seed.
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
	m.Run()
}

// TestStoreMatchesModel runs the real client and handler against a model that
// keeps one expiry per record and has no leases or digests.
func TestStoreMatchesModel(t *testing.T) {
	t.Parallel()
	pool := generateKeyPool(t)
	rapid.Check(t, func(t *rapid.T) {
		t.Repeat(rapid.StateMachineActions(&storeModel{fixture: newFixture(t), pool: pool, expiries: map[modelRecord]time.Time{}}))
	})
}

// generateKeyPool returns keys of several lengths, some of which share a position.
func generateKeyPool(t *testing.T) keySet {
	var keys [][]byte
	candidates := generateKeys(1000, 200_000)
	for index := 1; index < len(candidates); index++ {
		if candidates[index-1].position == candidates[index].position {
			keys = append(keys, candidates[index-1].key, candidates[index].key)
		}
	}
	require.NotEmpty(t, keys)
	for _, length := range []int{1, 2, 3, 34, 80} {
		keys = append(keys, bytes.Repeat([]byte{0xff}, length))
	}
	return newKeySet(append(keys, generateKeys(0, 15).listKeys()...)...)
}

type modelRecord struct {
	provider peer.ID
	key      string
}

type storeModel struct {
	fixture        *fixture
	pool           keySet
	expiries       map[modelRecord]time.Time
	backupDisk     vfs.FS
	backupExpiries map[modelRecord]time.Time
}

var modelProviders = []peer.ID{testProvider, otherProvider}

func drawProvider(t *rapid.T) peer.ID { return rapid.SampledFrom(modelProviders).Draw(t, "provider") }

func drawSubset(t *rapid.T, keys keySet) keySet {
	percent := rapid.SampledFrom([]int{0, 3, 50, 97, 100}).Draw(t, "percent")
	random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "subset seed"), 0))
	return slices.DeleteFunc(slices.Clone(keys), func(locatedKey) bool { return random.IntN(100) >= percent })
}

func (m *storeModel) drawPrefixes(t *rapid.T) []keyspace.Prefix {
	var prefixes []keyspace.Prefix
	for range rapid.IntRange(1, 6).Draw(t, "prefix count") {
		position := m.pool[rapid.IntRange(0, len(m.pool)-1).Draw(t, "key index")].position
		prefix := keyspace.NewPrefix(position, rapid.SampledFrom([]uint8{0, 1, 2, 3, 5, 31, 32}).Draw(t, "length"))
		if !slices.ContainsFunc(prefixes, func(p keyspace.Prefix) bool { return p.Contains(prefix.Start) || prefix.Contains(p.Start) }) {
			prefixes = append(prefixes, prefix)
		}
	}
	slices.SortFunc(prefixes, func(a, b keyspace.Prefix) int { return cmp.Compare(a.Start, b.Start) })
	return prefixes
}

func (m *storeModel) isServed(provider peer.ID, entry locatedKey) bool {
	return m.expiries[modelRecord{provider, string(entry.key)}].After(m.fixture.getTime())
}

func (m *storeModel) storeKeys(provider peer.ID, keys keySet, receiveTime time.Time) {
	for _, entry := range keys {
		if name := (modelRecord{provider, string(entry.key)}); receiveTime.Add(testTTL).After(m.expiries[name]) {
			m.expiries[name] = receiveTime.Add(testTTL)
		}
	}
}

func (m *storeModel) AnnounceKeys(t *rapid.T) {
	provider, keys := drawProvider(t), drawSubset(t, m.pool)
	require.NoError(t, m.fixture.announceKeys(provider, keys))
	m.storeKeys(provider, keys, m.fixture.getTime())
}

// AddStockRecords stores records late, as the DHT's write buffer does.
func (m *storeModel) AddStockRecords(t *rapid.T) {
	provider, keys := drawProvider(t), drawSubset(t, m.pool)
	receiveTime := m.fixture.getTime().Add(-drawDuration(t))
	receiveTimes := map[string]time.Time{}
	for _, entry := range keys {
		receiveTimes[string(entry.key)] = receiveTime
	}
	require.NoError(t, m.fixture.addStockRecords(provider, receiveTimes))
	require.NoError(t, m.fixture.store.database.LogData(nil, pebble.Sync))
	m.storeKeys(provider, keys, receiveTime)
}

// RenewPrefixes renews a saved set that differs from the served one in a drawn subset.
func (m *storeModel) RenewPrefixes(t *rapid.T) {
	provider, prefixes, flipped := drawProvider(t), m.drawPrefixes(t), drawSubset(t, m.pool)
	var saved, expected keySet
	for _, entry := range m.pool {
		_, isFlipped := slices.BinarySearchFunc(flipped, entry, compareKeys)
		isSaved := m.isServed(provider, entry) != isFlipped
		isInside := slices.ContainsFunc(prefixes, func(p keyspace.Prefix) bool { return p.Contains(entry.position) })
		if isSaved {
			saved = append(saved, entry)
		}
		if isInside && isSaved {
			expected = append(expected, entry)
		} else if isInside {
			delete(m.expiries, modelRecord{provider, string(entry.key)})
		}
	}
	changes := drawSubset(t, saved)
	var renewedKeys [][]byte
	m.fixture.observer.OnRenew = func(key []byte) { renewedKeys = append(renewedKeys, bytes.Clone(key)) }
	require.NoError(t, m.fixture.sendRenewal(provider, newRenewal(prefixes, saved, changes)))
	require.Equal(t, expected.listKeys(), renewedKeys)
	m.storeKeys(provider, append(expected, changes...), m.fixture.getTime())
}

func drawDuration(t *rapid.T) time.Duration {
	return rapid.SampledFrom([]time.Duration{testTTL / 2, testTTL / 3, time.Millisecond, testTTL - time.Millisecond, testTTL}).Draw(t, "duration")
}

func (m *storeModel) AdvanceClock(t *rapid.T) { m.fixture.advanceClock(drawDuration(t)) }

// RunInterval makes the most common sequence more likely than its two steps would be.
func (m *storeModel) RunInterval(t *rapid.T) {
	m.AdvanceClock(t)
	m.RenewPrefixes(t)
}

func (m *storeModel) CollectGarbage(t *rapid.T) {
	require.NoError(t, m.fixture.store.collectGarbage())
	maps.DeleteFunc(m.expiries, func(_ modelRecord, expiry time.Time) bool { return !expiry.After(m.fixture.getTime()) })
	require.EqualValues(t, len(m.expiries), m.fixture.Usage().Records)
	m.fixture.checkConsistency(t)
}

func (m *storeModel) CrashPeer(t *rapid.T) { m.fixture.openDisk(t, m.fixture.cloneSyncedDisk()) }

// SaveOrRestoreDisk alternates between taking a backup and restarting on it.
func (m *storeModel) SaveOrRestoreDisk(t *rapid.T) {
	if m.backupDisk == nil {
		m.backupDisk, m.backupExpiries = m.fixture.cloneSyncedDisk(), maps.Clone(m.expiries)
		return
	}
	m.fixture.openDisk(t, m.backupDisk)
	m.expiries, m.backupDisk = m.backupExpiries, nil
}

// Check compares the expiry of every unexpired record, and GetProviders for one key.
func (m *storeModel) Check(t *rapid.T) {
	now := m.fixture.getTime()
	expected, actual, recordCount := maps.Clone(m.expiries), map[modelRecord]time.Time{}, 0
	maps.DeleteFunc(expected, func(_ modelRecord, expiry time.Time) bool { return !expiry.After(now) })
	sample := m.pool[rapid.IntRange(0, len(m.pool)-1).Draw(t, "queried key index")]
	providers, err := m.fixture.GetProviders(sample.key)
	require.NoError(t, err)
	for _, provider := range modelProviders {
		require.Equal(t, m.isServed(provider, sample), slices.ContainsFunc(providers, func(info peer.AddrInfo) bool { return info.ID == provider }))
		require.NoError(t, m.fixture.runTransaction(provider, func(records *transaction) error {
			return records.scanRecords(keyspace.FullRange(), func(key []byte, expiry int64) error {
				if recordCount++; expiry > records.now {
					actual[modelRecord{provider, string(key)}] = time.UnixMilli(expiry)
				}
				return nil
			})
		}))
	}
	if !maps.EqualFunc(expected, actual, time.Time.Equal) {
		require.Equal(t, expected, actual) // prints the difference
	}
	require.EqualValues(t, recordCount, m.fixture.Usage().Records)
}
