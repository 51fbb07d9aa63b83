package storebench

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Load is a stream of calls that save keys.
type Load struct {
	Keys      int64
	BatchSize int64
	Callers   int
	// KeysPerSecond makes the load open-loop: a call's latency then counts from its scheduled time. 0 is closed-loop.
	KeysPerSecond float64

	// observeLatencies may be nil. It receives the latencies in call order, and must not retain them.
	observeLatencies func([]time.Duration)
	// isStopped ends the load early, after at least one call. It may be nil.
	isStopped func() bool
}

// LoadResult is the rate of a Load and the latencies of its calls.
type LoadResult struct {
	KeysPerSecond float64 `json:"keys_per_second"`
	P50Millis     float64 `json:"p50_ms"`
	P99Millis     float64 `json:"p99_ms"`
	P999Millis    float64 `json:"p99.9_ms"`
	MaxMillis     float64 `json:"max_ms"`
}

// run calls save with the benchmark keys at getIndex(0) to getIndex(l.Keys-1).
func (l Load) run(ctx context.Context, getIndex func(int64) uint64, save func(context.Context, [][]byte) error) (LoadResult, error) {
	if l.Keys < 1 || l.BatchSize < 1 || l.Callers < 1 {
		return LoadResult{}, fmt.Errorf("keys (%d), batch size (%d) and callers (%d) must be positive", l.Keys, l.BatchSize, l.Callers)
	}
	latencies := make([]time.Duration, (l.Keys+l.BatchSize-1)/l.BatchSize)
	var startedCalls atomic.Int64
	start := time.Now()
	callers, ctx := errgroup.WithContext(ctx)
	for range l.Callers {
		callers.Go(func() error {
			for call := startedCalls.Add(1) - 1; call < int64(len(latencies)); call = startedCalls.Add(1) - 1 {
				first := call * l.BatchSize
				keys := makeKeys(int(min(l.BatchSize, l.Keys-first)), func(offset int) uint64 { return getIndex(first + int64(offset)) })
				scheduled := time.Now()
				if l.KeysPerSecond > 0 {
					scheduled = start.Add(time.Duration(float64(first) / l.KeysPerSecond * float64(time.Second)))
					time.Sleep(time.Until(scheduled))
				}
				if err := save(ctx, keys); err != nil {
					return err
				}
				latencies[call] = time.Since(scheduled)
				if l.isStopped != nil && l.isStopped() {
					break
				}
			}
			return nil
		})
	}
	if err := callers.Wait(); err != nil {
		return LoadResult{}, err
	}
	latencies = latencies[:min(startedCalls.Load(), int64(len(latencies)))]
	rate := float64(min(l.Keys, int64(len(latencies))*l.BatchSize)) / time.Since(start).Seconds()
	if l.observeLatencies != nil {
		l.observeLatencies(latencies)
	}
	slices.Sort(latencies)
	getQuantile := func(share float64) float64 { return getQuantileMillis(latencies, share) }
	return LoadResult{rate, getQuantile(0.5), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}, nil
}

func getQuantileMillis(sorted []time.Duration, share float64) float64 {
	return float64(sorted[int(share*float64(len(sorted)-1))].Microseconds()) / 1000
}
