// Package failover loads the nodes of one bucket through the API, and checks what they acknowledge
// while something else makes them fail. Several checks with different seeds may run at once.
package failover

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/app/apiclient"
)

const (
	// probesPerBatch is how many keys of a batch are read back. A call is atomic, so they stand for all.
	probesPerBatch = 2
	// Every removePeriod-th provide of a caller is followed by a remove of an earlier batch, and every readPeriod-th by a read of one.
	removePeriod = 10
	readPeriod   = 5
	// minOutage is the shortest time without an acknowledgement that is reported.
	minOutage     = time.Second
	maxViolations = 100
	// keysPerRead bounds one request of the final check.
	keysPerRead = 10_000
)

// Options configures Run.
type Options struct {
	Client *apiclient.Client
	// Seed selects the keys. The nodes must not have them yet.
	Seed                 uint64
	Callers, KeysPerCall int
	// KeysPerSecond is the rate of provided keys. 0 is as fast as possible.
	KeysPerSecond float64
	// ProbesAllKeys reads whole batches back, for a cluster, whose calls are atomic only within a shard.
	ProbesAllKeys bool
	// History receives each call as a line of JSON. It may be nil.
	History io.Writer
	// Records, unless nil, is checked against the acknowledgements after the load.
	Records *RecordLog
}

// Result describes a run.
type Result struct {
	// AcknowledgedKeys counts the keys of successful provides, and FailedCalls the calls with an error.
	AcknowledgedKeys int64   `json:"acknowledged_keys"`
	FailedCalls      int     `json:"failed_calls"`
	KeysPerSecond    float64 `json:"keys_per_second"`
	// The latencies of provides count from their scheduled time.
	MedianMilliseconds float64 `json:"p50_ms"`
	P99Milliseconds    float64 `json:"p99_ms"`
	MaxMilliseconds    float64 `json:"max_ms"`
	// OutageSeconds lists the gaps between two acknowledgements.
	OutageSeconds  []float64 `json:"outage_seconds"`
	CheckedBatches int       `json:"checked_batches"`
	Violations     []string  `json:"violations"`
}

// batchState is what the acknowledgements imply about a batch.
type batchState int

const (
	// stateUnknown follows a failed call, which may take effect at any later time.
	stateUnknown batchState = iota
	stateSaved
	stateRemoved
)

type batch struct {
	caller, number int
	state          batchState
	acknowledgedAt time.Time
}

// call is a line of the history.
type call struct {
	Operation string    `json:"operation"`
	Caller    int       `json:"caller"`
	Batch     int       `json:"batch"`
	StartedAt time.Time `json:"started_at"`
	EndedAt   time.Time `json:"ended_at"`
	Error     string    `json:"error,omitempty"`
}

type run struct {
	Options
	startedAt time.Time

	mutex          sync.Mutex
	result         Result
	latencies      []time.Duration
	acknowledgedAt time.Time
	historyErr     error
}

// Run provides, removes and reads batches of keys until stop is closed, and then reads all of them back.
func Run(ctx context.Context, options Options, stop <-chan struct{}) (Result, error) {
	if options.Callers < 1 || options.KeysPerCall < 1 || options.KeysPerSecond < 0 {
		return Result{}, fmt.Errorf("callers is %d, keys per call %d and the rate %v; all must be positive", options.Callers, options.KeysPerCall, options.KeysPerSecond)
	}
	r := &run{Options: options, startedAt: time.Now(), acknowledgedAt: time.Now()}
	batches := make([][]batch, options.Callers)
	var callers sync.WaitGroup
	for caller := range batches {
		callers.Go(func() { batches[caller] = r.runCaller(ctx, caller, stop) })
	}
	callers.Wait()
	r.result.KeysPerSecond = float64(r.result.AcknowledgedKeys) / time.Since(r.startedAt).Seconds()
	if len(r.latencies) == 0 {
		return r.result, errors.New("no provide was acknowledged")
	}
	slices.Sort(r.latencies)
	r.result.MedianMilliseconds, r.result.P99Milliseconds = r.latencies[len(r.latencies)/2].Seconds()*1000, r.latencies[len(r.latencies)*99/100].Seconds()*1000
	r.result.MaxMilliseconds = r.latencies[len(r.latencies)-1].Seconds() * 1000
	for _, state := range []batchState{stateSaved, stateRemoved} {
		selected := slices.DeleteFunc(slices.Concat(batches...), func(b batch) bool { return b.state != state })
		for part := range slices.Chunk(selected, max(keysPerRead/r.countProbes(), 1)) {
			if err := r.checkBatches(ctx, part); err != nil {
				return r.result, fmt.Errorf("read back: %w", err)
			}
			r.result.CheckedBatches += len(part)
		}
	}
	if r.Records != nil {
		if err := r.checkRecords(ctx, slices.Concat(batches...)); err != nil {
			return r.result, fmt.Errorf("check records: %w", err)
		}
	}
	return r.result, r.historyErr
}

// runCaller makes one call at a time, each on batches that no other caller touches.
func (r *run) runCaller(ctx context.Context, caller int, stop <-chan struct{}) (batches []batch) {
	random := rand.New(rand.NewPCG(r.Seed, uint64(caller)))
	for number := 0; ctx.Err() == nil; number++ {
		scheduledAt := time.Now()
		if r.KeysPerSecond > 0 {
			scheduledAt = r.startedAt.Add(time.Duration(float64((number*r.Callers+caller)*r.KeysPerCall) / r.KeysPerSecond * float64(time.Second)))
		}
		select {
		case <-stop:
			return batches
		case <-time.After(max(time.Until(scheduledAt), time.Microsecond)):
		}
		batches = append(batches, batch{caller: caller, number: number})
		r.writeBatch(ctx, &batches[number], stateSaved, scheduledAt)
		// Recent batches are the ones that a failover can lose.
		switch earlier := &batches[number-random.IntN(min(number+1, 20))]; {
		case number%removePeriod == 1 && earlier.state == stateSaved:
			r.writeBatch(ctx, earlier, stateRemoved, time.Time{})
		case number%readPeriod == 0 && earlier.state != stateUnknown:
			startedAt := time.Now()
			r.recordCall("read", *earlier, startedAt, r.checkBatches(ctx, []batch{*earlier}))
		}
	}
	return batches
}

func (r *run) listKeys(b batch, count int) []multihash.Multihash {
	keys := make([]multihash.Multihash, count)
	for index := range keys {
		digest := sha256.Sum256(fmt.Appendf(nil, "%d %d %d %d", r.Seed, b.caller, b.number, index))
		keys[index] = append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)
	}
	return keys
}

func (r *run) writeBatch(ctx context.Context, b *batch, next batchState, scheduledAt time.Time) {
	keys, startedAt := r.listKeys(*b, r.KeysPerCall), time.Now()
	var err error
	if b.state = stateUnknown; next == stateSaved {
		err = r.Client.Provide(ctx, keys)
		r.recordCall("provide", *b, startedAt, err)
	} else {
		_, err = r.Client.RemoveKeys(ctx, keys)
		r.recordCall("remove", *b, startedAt, err)
	}
	if err != nil {
		time.Sleep(100 * time.Millisecond)
		return
	}
	b.state, b.acknowledgedAt = next, time.Now()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if gap := time.Since(r.acknowledgedAt); gap >= minOutage {
		r.result.OutageSeconds = append(r.result.OutageSeconds, gap.Round(10*time.Millisecond).Seconds())
	}
	if r.acknowledgedAt = time.Now(); next == stateSaved {
		r.result.AcknowledgedKeys += int64(len(keys))
		r.latencies = append(r.latencies, time.Since(scheduledAt))
	}
}

func (r *run) recordCall(operation string, b batch, startedAt time.Time, err error) {
	line := call{Operation: operation, Caller: b.caller, Batch: b.number, StartedAt: startedAt, EndedAt: time.Now()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.result.FailedCalls++
		line.Error = err.Error()
	}
	if r.History != nil {
		r.historyErr = cmp.Or(r.historyErr, json.NewEncoder(r.History).Encode(line))
	}
}

func (r *run) countProbes() int {
	if r.ProbesAllKeys {
		return r.KeysPerCall
	}
	return min(probesPerBatch, r.KeysPerCall)
}

// checkBatches records a violation for each of batches, which share a state, that the node does not have in that state.
func (r *run) checkBatches(ctx context.Context, batches []batch) error {
	var keys []multihash.Multihash
	for _, b := range batches {
		keys = append(keys, r.listKeys(b, r.countProbes())...)
	}
	counts, err := r.Client.CountFindable(ctx, keys)
	if err != nil || matchesState(counts, batches[0].state) {
		return err
	}
	if half := len(batches) / 2; half > 0 {
		return errors.Join(r.checkBatches(ctx, batches[:half]), r.checkBatches(ctx, batches[half:]))
	}
	problem := "its provide was acknowledged, and its keys are not saved"
	if batches[0].state == stateRemoved {
		problem = "its remove was acknowledged, and its keys are saved"
	}
	r.addViolation(batches[0], problem)
	return nil
}

func (r *run) addViolation(b batch, problem string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.result.Violations) < maxViolations {
		r.result.Violations = append(r.result.Violations, fmt.Sprintf("%s: batch %d of caller %d: %s", time.Now().Format(time.RFC3339Nano), b.number, b.caller, problem))
	}
}

func matchesState(counts keysweep.FindableCounts, state batchState) bool {
	if state == stateSaved {
		return counts.Absent == 0
	}
	return counts.Findable+counts.Pending == 0
}
