package batchserver

import (
	"encoding/hex"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/batch"
)

func TestQuotaRefusalFollowsAcknowledgementOfStoredKeys(t *testing.T) {
	const limit = batch.MaxKeys + 100
	keys := generateKeys(0, 8*batch.MaxKeys)
	for reason, configure := range map[batch.Reason]func(*Config){
		batch.ReasonProviderQuota: func(config *Config) { config.MaxRecordsPerProvider = limit },
		batch.ReasonTotalQuota:    func(config *Config) { config.MaxRecords = limit },
	} {
		t.Run(reason.String(), func(t *testing.T) {
			f, source := newFixture(t, configure), &keySource{keys: keys}
			requireRefusal(t, f.announceSource(testProvider, source), reason, fmt.Sprint(limit, " records"))
			require.EqualValues(t, limit, source.acknowledgedCount.Load())
			require.Equal(t, keys[limit-1].key, source.lastAcknowledged)

			f.openDisk(t, f.cloneSyncedDisk())
			require.True(t, f.sendDigest(t, keys[:limit]))
			require.NoError(t, f.announceKeys(testProvider, keys[:limit]), "stored keys use no more quota")
			require.Equal(t, reason == batch.ReasonTotalQuota, f.announceKeys(otherProvider, keys[:1]) != nil)
			f.checkConsistency(t)

			f.advanceClock(testTTL)
			require.NoError(t, f.store.collectGarbage())
			require.NoError(t, f.announceKeys(testProvider, keys[limit:2*limit]))
		})
	}
}

func TestConcurrentProvidersNeverExceedQuotas(t *testing.T) {
	f := newFixture(t, func(config *Config) { config.MaxRecords, config.MaxProviders = 2200, 5 })
	keys := generateKeys(0, 500)
	var providers sync.WaitGroup
	for index := range 16 {
		providers.Go(func() { _ = f.announceKeys(peer.ID(fmt.Sprint(index)), keys) })
	}
	providers.Wait()
	require.Equal(t, Usage{Records: 2200, Providers: 5}, f.Usage())
	requireRefusal(t, f.announceKeys(testProvider, keys), batch.ReasonTotalQuota, "5 providers")
	f.checkConsistency(t)
}

func TestStockRecordsAreRefreshedAtTheQuota(t *testing.T) {
	f, keys := newFixture(t, func(config *Config) { config.MaxRecords = 10 }), generateKeys(0, 50)
	require.NoError(t, f.AddProvider(testProvider, keys[:10].listKeys()...))
	f.advanceClock(testTTL / 2)
	requireRefusal(t, f.AddProvider(testProvider, keys.listKeys()...), batch.ReasonTotalQuota, "10 records")
	f.advanceClock(testTTL / 2)
	require.Equal(t, keys[:10], f.listServedKeys(t, testProvider, keys))
}

func TestInvalidInputIsRefusedWithItsCause(t *testing.T) {
	const begin = "0d 01 c413 01 08 047f000001060fa1 "
	f := newFixture(t)
	for _, test := range []struct {
		input  string
		reason batch.Reason
		detail string
	}{
		{"818010", batch.ReasonTooLarge, "message size is 262145, the maximum is 262144"},
		{begin + "04 02 00 8110", batch.ReasonTooLarge, "key count is 2049"},
		{begin + "05 02 00 01 01 51", batch.ReasonTooLarge, "key length is 81"},
		{begin + "07 02 00 02 02 01 aa aa", batch.ReasonMalformed, "keyspace order"},
		{"06 02 00 01 01 01 aa", batch.ReasonMalformed, "before batch.Begin"},
		{begin + begin, batch.ReasonMalformed, "batch.Begin is not a request"},
		{"04 01 c413 00", batch.ReasonMalformed, "address count is 0"},
	} {
		input, err := hex.DecodeString(strings.ReplaceAll(test.input, " ", ""))
		require.NoError(t, err)
		requireRefusal(t, f.runStream(testProvider, func(stream io.ReadWriter) error {
			conn := batch.NewConn(stream)
			require.Equal(t, batch.Ready{}, readMessage(t, conn))
			_, err := stream.Write(input)
			require.NoError(t, err)
			return readMessage(t, conn).(batch.Refusal)
		}), test.reason, test.detail)
	}
	require.Zero(t, f.Usage())
}

func TestExcessStreamIsRefusedUnlessAnotherIsIdle(t *testing.T) { synctest.Test(t, checkStreamLimits) }

func checkStreamLimits(t *testing.T) {
	f, keys := newFixture(t), generateKeys(0, 1)
	var holdStreams func(providers []peer.ID, check func())
	holdStreams = func(providers []peer.ID, check func()) {
		if len(providers) == 0 {
			check()
			return
		}
		_ = f.runStream(providers[0], func(stream io.ReadWriter) error {
			require.Equal(t, batch.Ready{}, readMessage(t, batch.NewConn(stream)))
			holdStreams(providers[1:], check)
			return nil
		})
	}
	providers := make([]peer.ID, maxStreams)
	for index := range providers {
		providers[index] = peer.ID(fmt.Sprint(index / maxStreamsPerProvider))
	}
	holdStreams(providers[:maxStreamsPerProvider], func() {
		requireRefusal(t, f.announceKeys(providers[0], keys), batch.ReasonRetryLater, "concurrent streams")
		require.NoError(t, f.announceKeys(testProvider, keys))
	})
	holdStreams(providers, func() {
		requireRefusal(t, f.announceKeys(testProvider, keys), batch.ReasonRetryLater, "concurrent streams")
		time.Sleep(2 * minEvictionIdleTime)
		require.NoError(t, f.announceKeys(testProvider, keys))
	})
	require.NoError(t, f.announceKeys(providers[0], keys))
}

func TestIdleStreamIsClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, start := newFixture(t), time.Now()
		f.rpcTimeout = time.Hour
		require.NoError(t, f.runStream(testProvider, func(stream io.ReadWriter) error {
			_, err := io.ReadAll(stream)
			return err
		}))
		require.Equal(t, batch.IdleTimeout, time.Since(start))
	})
}

func TestClosedStoreRefusesRequests(t *testing.T) {
	f, keys := newFixture(t), generateKeys(0, 1)
	require.NoError(t, f.store.Close())
	requireRefusal(t, f.announceKeys(testProvider, keys), batch.ReasonRetryLater, "unavailable")
	_, err := f.GetProviders(keys[0].key)
	require.ErrorIs(t, err, ErrClosed)
}
