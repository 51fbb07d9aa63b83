package batchserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/network/batch"
)

// crashImage is the disk after a power loss, and what the announcer had been told before it.
type crashImage struct {
	disk              vfs.FS
	acknowledgedCount int64
}

// crashRecorder takes crash images before each sync, with none, most and all of the unsynced blocks.
type crashRecorder struct {
	mutex  sync.Mutex
	source keySource
	images []crashImage
}

func (r *crashRecorder) wrapDisk(config *Config) {
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	config.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			for _, percent := range []int{0, 90, 100} {
				acknowledgedCount := r.source.acknowledgedCount.Load()
				r.images = append(r.images, crashImage{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), acknowledgedCount})
			}
		}
		return nil
	}))
}

func (r *crashRecorder) takeImages(t *testing.T) (images []crashImage) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	require.NotEmpty(t, r.images)
	images, r.images = r.images, nil
	return images
}

func TestCrashDuringAnnouncementKeepsAcknowledgedRecords(t *testing.T) {
	t.Parallel()
	keys := generateKeys(0, (batch.MaxInFlight+1)*batch.MaxKeys)
	recorder := &crashRecorder{source: keySource{keys: keys}}
	f := newFixture(t, recorder.wrapDisk)
	require.NoError(t, f.announceSource(testProvider, &recorder.source))

	images := recorder.takeImages(t)
	require.Positive(t, images[len(images)-1].acknowledgedCount)
	for _, image := range images {
		f.openDisk(t, image.disk)
		f.checkConsistency(t)
		require.GreaterOrEqual(t, f.Usage().Records, image.acknowledgedCount)
		require.True(t, f.sendDigest(t, keys[:f.Usage().Records]), "the records are the leading keys")
	}
}

func TestCrashDuringRenewalExtendsNoRemovedOrExpiredKey(t *testing.T) {
	t.Parallel()
	// The expired records take several commits to delete.
	expired, removed, saved := generateKeys(0, 3000), generateKeys(10_000, 20), generateKeys(20_000, 100)
	recorder := &crashRecorder{}
	f := newFixture(t, recorder.wrapDisk)
	require.NoError(t, f.announceKeys(testProvider, expired))
	f.advanceClock(testTTL / 2)
	require.NoError(t, f.announceKeys(testProvider, removed))
	require.NoError(t, f.announceKeys(testProvider, saved))
	f.advanceClock(testTTL / 2)
	recorder.takeImages(t)
	leased := slices.Clone(saved) // the saved keys that the reconciliation does not resend
	f.observer.OnStore = func(key []byte) {
		leased = slices.DeleteFunc(leased, func(entry locatedKey) bool { return bytes.Equal(entry.key, key) })
	}
	require.NoError(t, f.renewKeys(saved))
	require.GreaterOrEqual(t, len(leased), len(saved)-len(removed))
	f.advanceClock(testTTL / 2)

	servedCounts := map[int]bool{}
	for _, image := range recorder.takeImages(t) {
		f.openDisk(t, image.disk)
		f.checkConsistency(t)
		require.Empty(t, f.listServedKeys(t, testProvider, removed))
		served := f.listServedKeys(t, testProvider, saved)
		require.True(t, f.sendDigest(t, served), "no other record is unexpired")
		servedCounts[len(f.listServedKeys(t, testProvider, leased))] = true
	}
	require.Equal(t, map[int]bool{0: true, len(leased): true}, servedCounts, "the lease is atomic")
}

func TestCollectorDeletesExpiredRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordTTL = collectionsPerTTL * time.Second
		f := newFixture(t, func(config *Config) { config.RecordTTL = recordTTL })
		require.NoError(t, f.store.Close())
		store, err := Open("records", f.config)
		require.NoError(t, err)
		f.Server = store.NewServer(testSelf, nil)
		keys := generateKeys(0, 100)
		require.NoError(t, f.announceKeys(testProvider, keys))
		require.NoError(t, f.announceKeys(otherProvider, keys))
		time.Sleep(recordTTL / 2)
		require.NoError(t, f.renewKeys(keys))

		time.Sleep(recordTTL/2 + 2*time.Second)
		require.Equal(t, Usage{Records: 100, Providers: 1}, f.Usage())
		time.Sleep(recordTTL / 2)
		require.Zero(t, f.Usage())
		f.checkConsistency(t)
	})
}

func TestServersOfOneStoreAreIndependent(t *testing.T) {
	f, keys := newFixture(t, func(config *Config) { config.MaxRecords = 10 }), generateKeys(0, 20)
	first, second := f.Server, f.store.NewServer("second peer", nil)
	require.NoError(t, first.AddProvider(testProvider, keys[:10].listKeys()...))
	require.NoError(t, second.AddProvider(testProvider, keys[10:].listKeys()...))
	require.Equal(t, keys[:10], f.listServedKeys(t, testProvider, keys))

	require.Equal(t, Usage{Records: 10, Providers: 1}, first.Usage())
	f.Server = second
	require.Equal(t, keys[10:], f.listServedKeys(t, testProvider, keys))
}

func TestGetProvidersReturnsBoundedRandomSubset(t *testing.T) {
	const providerCount = maxProvidersPerKey + 44
	f, key := newFixture(t), []byte("popular key")
	for index := range providerCount {
		require.NoError(t, f.AddProvider(peer.ID(fmt.Sprint(index)), key))
	}
	seen := map[peer.ID]bool{}
	for range 30 {
		providers, err := f.GetProviders(key)
		require.NoError(t, err)
		require.Len(t, providers, maxProvidersPerKey)
		for _, provider := range providers {
			seen[provider.ID] = true
		}
	}
	require.Len(t, seen, providerCount)
}

func TestOpenRefusesOtherFormats(t *testing.T) {
	for databaseKey, expected := range map[string]string{"v": `format version is "batchserver/2"`, "other": "no format version"} {
		config := DefaultConfig()
		config.FS = vfs.NewMem()
		database, err := pebble.Open("records", &pebble.Options{FS: config.FS})
		require.NoError(t, err)
		require.NoError(t, database.Set([]byte(databaseKey), []byte("batchserver/2"), pebble.Sync))
		require.NoError(t, database.Close())

		_, err = Open("records", config)
		require.ErrorContains(t, err, expected)
	}
}

func TestOpenNamesTheInvalidField(t *testing.T) {
	for field, invalidate := range map[string]func(*Config){
		"RecordTTL":             func(config *Config) { config.RecordTTL = 0 },
		"MaxRecords":            func(config *Config) { config.MaxRecords = 0 },
		"MaxRecordsPerProvider": func(config *Config) { config.MaxRecordsPerProvider = -1 },
		"MaxProviders":          func(config *Config) { config.MaxProviders = 0 },
	} {
		config := DefaultConfig()
		invalidate(&config)
		_, err := Open(t.TempDir(), config)
		require.ErrorContains(t, err, field+" is")
	}
}

func TestRunningTransactionsAreBounded(t *testing.T) {
	f := newFixture(t)
	limit := int64(transactionsPerCore * runtime.GOMAXPROCS(0))
	var runningCount atomic.Int64
	var providers errgroup.Group
	for index := range 4 * limit {
		providers.Go(func() error {
			return f.runTransaction(peer.ID(fmt.Sprint(index)), func(*transaction) error {
				defer runningCount.Add(-1)
				if count := runningCount.Add(1); count > limit {
					return fmt.Errorf("%d transactions are running, the limit is %d", count, limit)
				}
				time.Sleep(20 * time.Millisecond)
				return nil
			})
		})
	}
	require.NoError(t, providers.Wait())
}
