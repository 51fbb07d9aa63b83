package storebench

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// Cost is what a process used, and the size of its keystore afterwards.
type Cost struct {
	CPUSeconds   float64 `json:"cpu_seconds"`
	PeakRSSMiB   uint64  `json:"peak_rss_mib"`
	WrittenBytes uint64  `json:"written_bytes"`
	ReadBytes    uint64  `json:"read_bytes"`
	SavedKeys    int64   `json:"saved_keys"`
	BytesPerKey  float64 `json:"disk_bytes_per_key"`
}

// measureCost reads the counters of the process pid, which requires Linux.
func measureCost(pid int, savedKeys, diskBytes int64) (Cost, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return Cost{}, err
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	transfers, transfersErr := process.IO()
	cost := Cost{stat.CPUTime(), status.VmHWM >> 20, transfers.WriteBytes, transfers.ReadBytes, savedKeys, float64(diskBytes) / float64(max(1, savedKeys))}
	return cost, errors.Join(statErr, statusErr, transfersErr)
}

// StoreResult describes a workload on a keystore without a daemon.
type StoreResult struct {
	OpenSeconds float64 `json:"open_seconds"`
	Seconds     float64 `json:"seconds"`
	Cost
	*LoadResult
	Sync     *reconcile.Result `json:"sync,omitempty"`
	Datasets *DatasetResult    `json:"datasets,omitempty"`
}

func measureStore(dataDir string, workload func(*keystore.Store, *StoreResult) error) (result StoreResult, err error) {
	start := time.Now()
	err = useStore(dataDir, func(store *keystore.Store) (err error) {
		result.OpenSeconds = time.Since(start).Seconds()
		if err := workload(store, &result); err != nil {
			return err
		}
		result.Seconds = time.Since(start).Seconds() - result.OpenSeconds
		result.Cost, err = measureCost(os.Getpid(), store.Usage().Keys, store.Usage().DiskBytes)
		return err
	})
	return result, err
}

// drawNewIndex returns the index of a key that no store holds yet.
func drawNewIndex(int64) uint64 { return rand.Uint64() }

// PutOptions configures MeasurePut.
type PutOptions struct {
	Load
	// RepeatShare is the fraction of the keys that Build has saved. The others are new.
	RepeatShare float64
	// BuiltKeys is how many of the first keys of Build the repeats are drawn from. With 0 they are its oldest keys, in order.
	BuiltKeys uint64
	// Removes makes the calls remove their keys.
	Removes bool
	// IsCold keeps the tables out of the page cache.
	IsCold bool
}

// MeasurePut runs a load on the keystore of dataDir.
func MeasurePut(ctx context.Context, dataDir string, options PutOptions) (StoreResult, error) {
	getIndex := func(index int64) uint64 {
		switch {
		case rand.Float64() >= options.RepeatShare:
			return drawNewIndex(index)
		case options.BuiltKeys > 0:
			return rand.Uint64N(options.BuiltKeys)
		default:
			return uint64(index)
		}
	}
	if options.IsCold {
		var evictor sync.WaitGroup
		evicting, cancel := context.WithCancel(ctx)
		evictor.Go(func() { evictTables(evicting, dataDir) })
		defer evictor.Wait()
		defer cancel()
	}
	return measureStore(dataDir, func(store *keystore.Store, result *StoreResult) error {
		write := store.Put
		if options.Removes {
			write = store.Delete
		}
		measured, err := options.run(ctx, getIndex, write)
		result.LoadResult = &measured
		return err
	})
}

// listBuiltKeys yields the first keyCount benchmark keys, in one reused buffer.
func listBuiltKeys[Key ~[]byte](keyCount int64) iter.Seq2[Key, error] {
	return func(yield func(Key, error) bool) {
		var key []byte
		for index := range keyCount {
			if key = appendKey(key[:0], uint64(index)); !yield(key, nil) {
				return
			}
		}
	}
}

// MeasureSync replaces the saved set of dataDir with the first keyCount benchmark keys.
func MeasureSync(ctx context.Context, dataDir string, keyCount int64) (StoreResult, error) {
	return measureStore(dataDir, func(store *keystore.Store, result *StoreResult) error {
		plan, err := store.Reconciler().Plan(ctx, listBuiltKeys[[]byte](keyCount), reconcile.Attempt{})
		if err != nil {
			return err
		}
		defer plan.Close()
		counts, err := plan.Apply(ctx, reconcile.ApplyOptions{})
		result.Sync = &counts
		return err
	})
}
