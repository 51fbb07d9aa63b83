package carsource

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// readBlockHeaders reads the start of each block from a store with a latency of 1 s, in virtual time.
func readBlockHeaders(t *testing.T, blockSizes []int64) (roundTripCount, requestCount int) {
	fill := func(buffer []byte, offset int64) []byte {
		for index := range buffer {
			buffer[index] = byte((offset + int64(index)) % 251)
		}
		return buffer
	}
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int64
		reader := &rangeReader{fetchRange: func(buffer []byte, offset int64) error {
			requests.Add(1)
			time.Sleep(time.Second)
			fill(buffer, offset)
			return nil
		}}
		for _, size := range blockSizes {
			reader.size += size
		}
		startedAt, offset := time.Now(), int64(0)
		for _, size := range blockSizes {
			header := make([]byte, 512)
			_, err := reader.ReadAt(header, offset)
			require.NoError(t, err)
			require.Equal(t, fill(make([]byte, len(header)), offset), header, "at offset %d", offset)
			offset += size
		}
		roundTripCount, requestCount = int(time.Since(startedAt)/time.Second), int(requests.Load())
	})
	return roundTripCount, requestCount
}

func TestHeadersOfEqualBlocksAreRequestedConcurrently(t *testing.T) {
	const chunkSize = 1<<20 + 39
	random := rand.New(rand.NewPCG(1, 2))
	var unevenSizes []int64
	for range 1000 {
		unevenSizes = append(unevenSizes, minSkippedBytes+1000+random.Int64N(1<<20))
	}
	for name, test := range map[string]struct {
		blockSizes                 []int64
		maxRoundTrips, maxRequests int
	}{
		"one size":                  {slices.Repeat([]int64{chunkSize}, 1000), 25, 1000},
		"174 chunks between nodes":  {slices.Repeat(append(slices.Repeat([]int64{chunkSize}, 174), 8700), 6), 70, 1300},
		"files of three chunks":     {slices.Repeat([]int64{chunkSize, chunkSize, chunkSize, 700_000}, 250), 1000, 1250},
		"chunks of different sizes": {unevenSizes, 1000, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			roundTripCount, requestCount := readBlockHeaders(t, test.blockSizes)
			t.Log(roundTripCount, "round trips and", requestCount, "requests")
			require.LessOrEqual(t, roundTripCount, test.maxRoundTrips)
			require.LessOrEqual(t, requestCount, test.maxRequests)
		})
	}
}
