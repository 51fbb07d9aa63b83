package records_test

import (
	"encoding/binary"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/records"
)

const ttl = 48 * time.Hour

func newStore(sampleRate float64, expectedKeys int) *records.Store {
	return records.NewStore(&swarm.Config{Compression: 1, RecordTTL: ttl, SampleRate: sampleRate, ExpectedKeys: int64(expectedKeys)})
}

func makeKeys(first, count int) (keys [][]byte) {
	for index := range count {
		keys = append(keys, binary.BigEndian.AppendUint64(make([]byte, 26, 34), uint64(first+index)))
	}
	return keys
}

func countHeld(store *records.Store, provider peer.ID, keys [][]byte) (count int) {
	for _, key := range keys {
		for _, record := range store.ListRecords(key) {
			if record.Provider == provider {
				count++
			}
		}
	}
	return count
}

func TestSampledRecordsAreExact(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, keys := newStore(1, 0), makeKeys(0, 5000)
		store.AddRecords("a", time.Now(), keys[:2000]...)
		store.AddRecords("b", time.Now(), keys[2000:]...)
		time.Sleep(ttl - time.Nanosecond)
		require.Equal(t, 2000, countHeld(store, "a", keys))
		store.AddRecords("a", time.Now(), keys[:10]...)
		time.Sleep(time.Nanosecond)
		require.Equal(t, 10, countHeld(store, "a", keys))
		store.Clear()
		require.Zero(t, countHeld(store, "a", keys))
	})
}

func TestFilterKeepsRenewedRecordsAndExpiresTheRest(t *testing.T) {
	const keyCount = 5000
	for _, expectedKeys := range []int{0, 3 * keyCount} {
		synctest.Test(t, func(t *testing.T) {
			store, renewed := newStore(0, expectedKeys), makeKeys(0, keyCount)
			for round := 1; round <= 12; round++ {
				store.AddRecords("a", time.Now(), renewed...)
				store.AddRecords("a", time.Now(), makeKeys(round*keyCount, keyCount)...)
				time.Sleep(22 * time.Hour)
				require.Equal(t, keyCount, countHeld(store, "a", renewed))
				require.Equal(t, keyCount, countHeld(store, "a", makeKeys((round-1)*keyCount, keyCount)), "records at the age of 44 h")
				for expired := 1; expired <= round-2; expired++ {
					require.Less(t, countHeld(store, "a", makeKeys(expired*keyCount, keyCount)), keyCount/25, "round %d in round %d", expired, round)
				}
			}
			time.Sleep(2*ttl - 22*time.Hour)
			require.Zero(t, countHeld(store, "a", renewed), "records whose epoch tag has wrapped")
		})
	}
}

func BenchmarkAddRecords(b *testing.B) {
	const keyCount = 1_400_000
	keys := makeKeys(0, keyCount)
	for _, sampleRate := range []float64{0, 1} {
		b.Run(fmt.Sprint("sample rate ", sampleRate), func(b *testing.B) {
			for b.Loop() {
				newStore(sampleRate, keyCount).AddRecords("a", time.Now(), keys...)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/record")
			store := newStore(sampleRate, keyCount)
			store.AddRecords("a", time.Now(), keys...)
			b.ReportMetric(float64(countHeld(store, "a", makeKeys(keyCount, keyCount)))/keyCount, "false-positives/query")
		})
	}
}
