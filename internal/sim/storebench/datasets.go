package storebench

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// DatasetLoad is a set of datasets of equal size.
type DatasetLoad struct {
	Datasets, KeysPerDataset int64
	// SharedKeys is how many further keys every dataset has in common.
	SharedKeys int64
	// Removals is how many datasets are removed afterwards.
	Removals int64
	Callers  int
	// SettleTime is the idle time before the disk use is measured.
	SettleTime time.Duration
}

// DatasetResult is the speed of a DatasetLoad.
type DatasetResult struct {
	AddedKeysPerSecond   float64 `json:"added_keys_per_second"`
	RemovedKeysPerSecond float64 `json:"removed_keys_per_second"`
	ListSeconds          float64 `json:"list_seconds"`
}

func formatDatasetName(index int64) string {
	return fmt.Sprintf("/srv/archive/cars/%04d/%012d.car", index/1000, index)
}

// listKeys yields the keys of the dataset at index. Those of all datasets together are the keys of Build.
func (l DatasetLoad) listKeys(index int64) func(func([]byte, error) bool) {
	return func(yield func([]byte, error) bool) {
		var key []byte
		for offset := range l.SharedKeys + l.KeysPerDataset {
			if offset >= l.SharedKeys {
				offset += index * l.KeysPerDataset
			}
			if key = appendKey(key[:0], uint64(offset)); !yield(key, nil) {
				return
			}
		}
	}
}

// measureCalls runs call for each index below count, and returns their own keys per second.
func (l DatasetLoad) measureCalls(ctx context.Context, count int64, call func(ctx context.Context, index int64) error) (float64, error) {
	var startedCalls atomic.Int64
	start := time.Now()
	callers, ctx := errgroup.WithContext(ctx)
	for range l.Callers {
		callers.Go(func() (err error) {
			for index := startedCalls.Add(1) - 1; index < count && err == nil; index = startedCalls.Add(1) - 1 {
				err = call(ctx, index)
			}
			return err
		})
	}
	err := callers.Wait()
	return float64(count*l.KeysPerDataset) / time.Since(start).Seconds(), err
}

// MeasureDatasets writes load to the empty keystore of dataDir, and checks the counts of the result.
func MeasureDatasets(ctx context.Context, dataDir string, load DatasetLoad) (StoreResult, error) {
	if load.KeysPerDataset < 1 || load.Callers < 1 || load.Removals < 0 || load.Removals >= load.Datasets {
		return StoreResult{}, fmt.Errorf("load is %+v, must have keys, callers, and more datasets than removals", load)
	}
	return measureStore(dataDir, func(store *keystore.Store, result *StoreResult) (err error) {
		measured := new(DatasetResult)
		result.Datasets = measured
		measured.AddedKeysPerSecond, err = load.measureCalls(ctx, load.Datasets, func(ctx context.Context, index int64) error {
			options := catalog.DatasetOptions{Replace: true, Version: "104857600 1799474913.914766086"}
			_, err := store.Catalog().PutDataset(ctx, formatDatasetName(index), load.listKeys(index), options)
			return err
		})
		if err != nil {
			return err
		}
		measured.RemovedKeysPerSecond, err = load.measureCalls(ctx, load.Removals, func(ctx context.Context, index int64) error {
			_, err := store.Catalog().RemoveDataset(ctx, formatDatasetName(index))
			return err
		})
		if err != nil {
			return err
		}
		start := time.Now()
		if err := load.checkCounts(store); err != nil {
			return err
		}
		measured.ListSeconds = time.Since(start).Seconds()
		time.Sleep(load.SettleTime)
		return nil
	})
}

func (l DatasetLoad) checkCounts(store *keystore.Store) error {
	var listedCount int64
	for dataset, err := range store.Catalog().ListDatasets() {
		if err != nil {
			return err
		} else if listedCount++; dataset.Keys != l.SharedKeys+l.KeysPerDataset {
			return fmt.Errorf("dataset %s has %d keys, expected %d", dataset.Name, dataset.Keys, l.SharedKeys+l.KeysPerDataset)
		}
	}
	expectedCount := l.Datasets - l.Removals
	if keyCount, expectedKeys := store.Usage().Keys, l.SharedKeys+expectedCount*l.KeysPerDataset; listedCount != expectedCount || keyCount != expectedKeys {
		return fmt.Errorf("store has %d datasets and %d keys, expected %d and %d", listedCount, keyCount, expectedCount, expectedKeys)
	}
	return nil
}
