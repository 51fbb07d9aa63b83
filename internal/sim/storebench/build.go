// Package storebench builds large keystores and measures them, alone and inside a daemon.
package storebench

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

const (
	keySize = 34
	// unsortedKeyCount is how many keys Build saves in random order, to give the upper levels their usual shape.
	unsortedKeyCount = 90_000_000
	// groupBits is the length of the prefixes by which Build saves the other keys, one call a prefix.
	groupBits = 7
	// markerFile identifies a directory that the benchmarks may change.
	markerFile = "BENCHMARK"
)

// appendKey appends the benchmark key at index: a sha2-256 multihash with a pseudorandom digest.
func appendKey(data []byte, index uint64) []byte {
	var random rand.PCG
	random.Seed(0, index)
	data = append(data, 0x12, 0x20)
	for range 4 {
		data = binary.BigEndian.AppendUint64(data, random.Uint64())
	}
	return data
}

func makeKeys(count int, getIndex func(offset int) uint64) [][]byte {
	keys, data := make([][]byte, count), make([]byte, 0, count*keySize)
	for offset := range keys {
		data = appendKey(data, getIndex(offset))
		keys[offset] = data[offset*keySize:]
	}
	return keys
}

// ClaimDirectory marks a new or empty dataDir as a benchmark's, and refuses any other without the mark.
func ClaimDirectory(dataDir string) error {
	marker := filepath.Join(dataDir, markerFile)
	if entries, _ := os.ReadDir(dataDir); len(entries) == 0 {
		return errors.Join(os.MkdirAll(dataDir, 0o700), os.WriteFile(marker, nil, 0o600))
	}
	if _, err := os.Stat(marker); err != nil {
		return fmt.Errorf("%s is not a benchmark's directory, and a benchmark would replace its keys and identity: %w", dataDir, err)
	}
	return nil
}

// useStore calls use with the keystore of a daemon's data directory.
func useStore(dataDir string, use func(*keystore.Store) error) error {
	if err := ClaimDirectory(dataDir); err != nil {
		return err
	}
	store, err := keystore.Open(filepath.Join(dataDir, "keystore"), keystore.Options{})
	if err != nil {
		return err
	}
	return errors.Join(use(store), store.Close())
}

// Build saves the first keyCount benchmark keys in dataDir, and then leaves the store idle for settleTime.
func Build(ctx context.Context, dataDir string, keyCount int64, settleTime time.Duration) (StoreResult, error) {
	if keyCount < 1 || keyCount > math.MaxUint32 {
		return StoreResult{}, fmt.Errorf("key count is %d, must be 1 to %d", keyCount, uint32(math.MaxUint32))
	}
	sortedCount := max(0, keyCount-unsortedKeyCount)
	return measureStore(dataDir, func(store *keystore.Store, result *StoreResult) error {
		if err := putSortedKeys(ctx, store, sortedCount); err != nil {
			return err
		}
		load := Load{Keys: keyCount - sortedCount, BatchSize: 4000, Callers: 8}
		measured, err := load.run(ctx, func(index int64) uint64 { return uint64(sortedCount + index) }, store.Put)
		if result.LoadResult = &measured; err != nil {
			return err
		}
		return swarm.SleepFor(ctx, settleTime)
	})
}

// putSortedKeys saves the first keyCount keys a prefix at a time, which needs no compaction.
func putSortedKeys(ctx context.Context, store *keystore.Store, keyCount int64) error {
	const hasherCount = 16
	var groups [1 << groupBits][hasherCount][]uint32
	var hashers sync.WaitGroup
	for hasher := range int64(hasherCount) {
		hashers.Go(func() {
			var key []byte
			var own [1 << groupBits][]uint32
			for index := hasher; index < keyCount && ctx.Err() == nil; index += hasherCount {
				key = appendKey(key[:0], uint64(index))
				prefix := keyspace.Locate(key) >> (keyspace.PositionBits - groupBits)
				own[prefix] = append(own[prefix], uint32(index))
			}
			for prefix := range own {
				groups[prefix][hasher] = own[prefix]
			}
		})
	}
	hashers.Wait()
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(3)
	for _, parts := range groups {
		writers.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			indexes := slices.Concat(parts[:]...)
			return store.Put(ctx, makeKeys(len(indexes), func(offset int) uint64 { return uint64(indexes[offset]) }))
		})
	}
	return writers.Wait()
}
