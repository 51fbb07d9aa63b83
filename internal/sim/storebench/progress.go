package storebench

import (
	"context"
	"errors"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/sim/bench"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// Progress is the oracle's view at the end of the load. It shows whether announcing kept pace.
type Progress struct {
	// DeliveryLagSeconds is the age of the oldest sampled new key that was not findable yet.
	DeliveryLagSeconds float64 `json:"delivery_lag_seconds"`
	// SweptShare is the fraction of the keyspace that the cursor crossed, and SweepVerdict judges the older keys in it.
	SweptShare   float64       `json:"swept_share"`
	SweepVerdict bench.Verdict `json:"sweep_verdict"`
}

// providedSample is the sampled keys of a load, oldest first. Only addKey is safe for concurrent use.
type providedSample struct {
	mutex sync.Mutex
	keys  []multihash.Multihash
	times []time.Time
}

func (s *providedSample) addKey(key []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys, s.times = append(s.keys, slices.Clone(key)), append(s.times, time.Now())
}

// measureProgress requires that the daemon has just stopped, with its sweep cursor at sweepEnd.
func (r *daemonRun) measureProgress(ctx context.Context, sweepEnd float64) (progress Progress, err error) {
	lag, lagErr := r.measureDeliveryLag(ctx)
	progress.DeliveryLagSeconds = lag.Seconds()
	progress.SweptShare = max(math.Mod(sweepEnd-r.sweepStart+1, 1), r.options.RewindShare)
	keys, scanErr := r.sampleSweptKeys(progress.SweptShare)
	progress.SweepVerdict, err = r.JudgeKeys(ctx, keys)
	return progress, errors.Join(lagErr, scanErr, err)
}

func (r *daemonRun) measureDeliveryLag(ctx context.Context) (lag time.Duration, err error) {
	now := time.Now()
	oldest := sort.Search(len(r.sample.keys), func(index int) bool {
		verdict, judgeErr := r.JudgeKeys(ctx, r.sample.keys[:index+1])
		err = errors.Join(err, judgeErr)
		return verdict.NotFindable > 0
	})
	if oldest < len(r.sample.keys) {
		lag = now.Sub(r.sample.times[oldest])
	}
	return lag, err
}

// sampleSweptKeys returns the sampled keys that were saved before the run, within sweptShare of the keyspace from r.sweepStart.
func (r *daemonRun) sampleSweptKeys(sweptShare float64) (keys []multihash.Multihash, err error) {
	collectKeys := func(page keystore.Batch) bool {
		for index := range page.Len() {
			if page.Sequence(index) <= r.savedSequence && r.IsSampled(page.Key(index)) {
				keys = append(keys, slices.Clone(page.Key(index)))
			}
		}
		return true
	}
	start := uint64((r.sweepStart + 1) * lapLength)
	end := start + uint64(sweptShare*lapLength)
	err = useStore(r.dataDir, func(store *keystore.Store) (err error) {
		for start < end && err == nil {
			lapEnd := min(end, (start/lapLength+1)*lapLength)
			err = store.Scan(keyspace.Range{First: keyspace.Position(start), Last: keyspace.Position(lapEnd - 1)}, 0, collectKeys)
			start = lapEnd
		}
		return err
	})
	return keys, err
}
