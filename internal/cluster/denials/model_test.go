package denials

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/buckettest"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

var errInjected = errors.New("injected failure")

// lockedRandom is a seeded source for several goroutines.
type lockedRandom struct {
	mutex  sync.Mutex
	random *rand.Rand
	// isReliable ends the faults.
	isReliable atomic.Bool
}

func (r *lockedRandom) draw(count int) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.random.IntN(count)
}

// runUnreliably delays a request, and may fail it before it has run, after it has run, or long before it runs.
func (r *lockedRandom) runUnreliably(background *sync.WaitGroup, run func() error) error {
	if time.Sleep(time.Duration(r.draw(50_000_000))); r.isReliable.Load() {
		return run()
	}
	switch delay := time.Duration(r.draw(20_000_000_000)); r.draw(12) {
	case 0:
		return errInjected
	case 1:
		return errors.Join(errInjected, errors.New(fmt.Sprint(run())))
	case 2:
		background.Go(func() {
			time.Sleep(delay)
			_ = run()
		})
		return errInjected
	}
	return run()
}

// modelShard is the replicated state of a shard. Each commit ignores an index that is not the highest, as the keystore does.
type modelShard struct {
	scope      keyspace.Prefix
	random     *lockedRandom
	background *sync.WaitGroup

	mutex         sync.Mutex
	index         uint64
	denied, saved map[string]bool
	applier       *Applier
	// outage is locked while the shard has no owner, and by each provide.
	outage chan struct{}
}

func (s *modelShard) commit(keys []multihash.Multihash, index uint64, isDeny bool) error {
	return s.random.runUnreliably(s.background, func() error { return s.applyEntry(keys, index, isDeny) })
}

func (s *modelShard) applyEntry(keys []multihash.Multihash, index uint64, isDeny bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index <= s.index {
		return nil
	}
	for _, key := range keys {
		s.denied[string(key)], s.saved[string(key)] = isDeny, s.saved[string(key)] && !isDeny
	}
	s.index = index
	return nil
}

func (s *modelShard) DenyLogged(_ context.Context, keys []multihash.Multihash, index uint64, _ time.Time) (node.DenyResult, error) {
	return node.DenyResult{}, s.commit(keys, index, true)
}

func (s *modelShard) AllowLogged(_ context.Context, keys []multihash.Multihash, index uint64) (node.AllowResult, error) {
	return node.AllowResult{}, s.commit(keys, index, false)
}

func (s *modelShard) ChangeLogged(_ context.Context, changes map[string]catalog.DenialChange, index uint64) error {
	return s.random.runUnreliably(s.background, func() error { return s.applyChanges(changes, index) })
}

func (s *modelShard) applyChanges(changes map[string]catalog.DenialChange, index uint64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index <= s.index {
		return nil
	}
	for key, change := range changes {
		s.denied[key], s.saved[key] = !change.IsAllowed, s.saved[key] && change.DeniedAt.IsZero()
	}
	s.index = index
	return nil
}

func (s *modelShard) GetDenialLogIndex(context.Context) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.index, nil
}

func (s *modelShard) Denials(context.Context) iter.Seq2[node.DeniedKey, error] {
	s.mutex.Lock()
	denied := maps.Clone(s.denied)
	s.mutex.Unlock()
	return func(yield func(node.DeniedKey, error) bool) {
		for key, isDenied := range denied {
			if isDenied && !yield(node.DeniedKey{Key: []byte(key)}, nil) {
				return
			}
		}
	}
}

// startTerm returns the applier of a new owner, whose process uses log.
func (s *modelShard) startTerm(ctx context.Context, log *Log) {
	for {
		if applier, err := StartApplier(ctx, log, s, s.scope); err == nil {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.applier = applier
			return
		}
	}
}

func (s *modelShard) apply(ctx context.Context, index uint64) {
	for {
		s.mutex.Lock()
		applier := s.applier
		s.mutex.Unlock()
		if _, err := applier.ApplyDenials(ctx, index); err == nil {
			return
		}
	}
}

// provide saves key unless it is denied, and returns whether it was saved before and is now.
func (s *modelShard) provide(key multihash.Multihash) (wasSaved, isSaved bool) {
	s.outage <- struct{}{}
	defer func() { <-s.outage }()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	wasSaved, s.saved[string(key)] = s.saved[string(key)], !s.denied[string(key)]
	return wasSaved, s.saved[string(key)]
}

// Each caller denies, allows and provides its own key through any of three processes, and repeats a failed attempt after
// its deadline. Requests fail and arrive late, owners change, and one process writes checkpoints of which the others learn late.
// Calls also pile up while a shard has no owner, so that the next one folds them.
// Every answer must follow from the caller's last call.
func TestConfirmedCallsHoldThroughFailuresAndLateRequests(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			var background, callers sync.WaitGroup
			defer background.Wait()
			ctx, random := t.Context(), &lockedRandom{random: rand.New(rand.NewPCG(seed, 0))}
			objects := &buckettest.Memory{}
			store := buckettest.Link{Target: objects, Intercept: func(_ context.Context, send func() error) error { return random.runUnreliably(&background, send) }}
			logs := []*Log{NewLog(store), NewLog(store), NewLog(store)}
			runCtx, stop := context.WithCancel(ctx)
			defer stop()
			background.Go(func() { logs[0].Run(runCtx, time.Minute, slog.New(slog.DiscardHandler)) })
			newShard := func(scope keyspace.Prefix) *modelShard {
				shard := &modelShard{scope: scope, random: random, background: &background, denied: map[string]bool{}, saved: map[string]bool{}, outage: make(chan struct{}, 1)}
				shard.startTerm(ctx, NewLog(store))
				return shard
			}
			shards, keys, isDenied := make([]*modelShard, 4), make([]multihash.Multihash, 6), make([]bool, 6)
			for index := range shards {
				shards[index] = newShard(keyspace.NewPrefix(keyspace.Position(index)<<30, 2))
			}
			var callCount atomic.Uint64
			for caller := range keys {
				keys[caller], _ = multihash.Sum(fmt.Append(nil, seed, caller), multihash.SHA2_256, -1)
				key, shard, isSaved := keys[caller], shards[keyspace.Locate(keys[caller])>>30], false
				otherKey := findKeyInScope(shard.scope)
				callers.Go(func() {
					for step := range 30 {
						if step == 10*caller {
							shard.outage <- struct{}{}
							for range 1 + random.draw(3) {
								isAllow := random.draw(2) == 0
								appendUntilConfirmed(ctx, logs, random, isAllow, key)
								callCount.Add(1)
								isDenied[caller], isSaved = !isAllow, isSaved && isAllow
							}
							for range unfoldedEntries {
								appendUntilConfirmed(ctx, logs, random, random.draw(2) == 0, otherKey)
								callCount.Add(1)
							}
							shard.startTerm(ctx, logs[random.draw(len(logs))])
							<-shard.outage
						}
						time.Sleep(time.Duration(random.draw(2)*random.draw(1000)) * time.Second * time.Duration(seed%2))
						switch action := random.draw(5); action {
						case 0, 1:
							shard.apply(ctx, appendUntilConfirmed(ctx, logs, random, action == 0, key))
							callCount.Add(1)
							isDenied[caller], isSaved = action == 1, isSaved && action == 0
						case 2:
							shard.startTerm(ctx, logs[random.draw(len(logs))])
						default:
							wasSaved, isNowSaved := shard.provide(key)
							assert.Equal(t, [2]bool{isSaved, !isDenied[caller]}, [2]bool{wasSaved, isNowSaved}, "seed %d", seed)
							isSaved = isNowSaved
						}
					}
				})
			}
			callers.Wait()
			random.isReliable.Store(true)
			time.Sleep(time.Minute + time.Duration(seed%3)*2*checkpointDelay)
			random.isReliable.Store(false)
			laterProvider := newShard(keyspace.Prefix{})
			require.Equal(t, callCount.Load(), laterProvider.applier.applied, "seed %d: each call must have one entry", seed)
			names, err := objects.List(ctx, directory, "", bucket.MaxBatchSize)
			require.NoError(t, err)
			if seed%3 == 2 {
				require.Less(t, uint64(len(names)), callCount.Load(), "seed %d", seed)
			}
			for caller, key := range keys {
				_, isSaved := laterProvider.provide(key)
				require.Equal(t, !isDenied[caller], isSaved, "seed %d", seed)
			}
		})
	}
}

func findKeyInScope(scope keyspace.Prefix) multihash.Multihash {
	for number := 0; ; number++ {
		if key := fmt.Append(nil, number); scope.Contains(keyspace.Locate(key)) {
			return key
		}
	}
}

func appendUntilConfirmed(ctx context.Context, logs []*Log, random *lockedRandom, isAllow bool, key multihash.Multihash) uint64 {
	for call := (catalog.Call{ID: uint64(random.draw(math.MaxInt))}); ; call.IsRepeat = true {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Duration(1+random.draw(1000))*time.Millisecond)
		index, err := logs[random.draw(len(logs))].Append(attemptCtx, call, isAllow, []multihash.Multihash{key})
		if cancel(); err == nil {
			return index
		}
	}
}

func TestCheckpointReplacesOldEntriesAlsoForAStaleProcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, random := &buckettest.Memory{}, &lockedRandom{random: rand.New(rand.NewPCG(0, 0))}
		ctx, stop := context.WithCancel(t.Context())
		var background sync.WaitGroup
		defer background.Wait()
		defer stop()
		log, stale, callID := NewLog(store), NewLog(store), uint64(0)
		appendKey := func(log *Log, isAllow bool, key string) uint64 {
			callID++
			index, err := log.Append(ctx, catalog.Call{ID: callID}, isAllow, []multihash.Multihash{[]byte(key)})
			require.NoError(t, err)
			return index
		}
		appendKey(stale, false, "allowed")
		shard := &modelShard{random: random, background: &background, denied: map[string]bool{}, saved: map[string]bool{}}
		shard.startTerm(ctx, stale)
		for range 100 {
			appendKey(log, true, "allowed")
			appendKey(log, false, "denied")
		}
		background.Go(func() { log.Run(ctx, time.Second, slog.New(slog.DiscardHandler)) })
		time.Sleep(time.Hour)
		names, err := store.List(ctx, directory, "", bucket.MaxBatchSize)
		require.NoError(t, err)
		require.Equal(t, []string{formatName(201) + checkpointSuffix}, names)

		require.EqualValues(t, 202, appendKey(stale, false, "late"))
		shard.apply(ctx, 202)
		require.Equal(t, map[string]bool{"allowed": false, "denied": true, "late": true}, shard.denied)
	})
}

func TestADamagedOrShortenedLogStopsAShard(t *testing.T) {
	store := &buckettest.Memory{}
	_, err := StartApplier(t.Context(), NewLog(store), &modelShard{index: 1}, keyspace.Prefix{})
	require.ErrorContains(t, err, "ends at entry 0")
	content, err := (&entry{Keys: []multihash.Multihash{{1, 2, 3}}}).encode()
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, store.Create(t.Context(), formatName(1), content))
	_, err = StartApplier(t.Context(), NewLog(store), &modelShard{}, keyspace.Prefix{})
	require.ErrorContains(t, err, "damaged")
}
