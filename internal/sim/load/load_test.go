package load

import (
	"context"
	"crypto/sha256"
	"errors"
	"iter"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/sim/history"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

func parseScenario(t *testing.T, traffic string) *scenario.Scenario {
	s, err := scenario.Load(func(string) ([]byte, error) {
		return []byte("{duration: 1h, compression: 60, network: {peers: 1}, traffic: " + traffic + "}"), nil
	}, "test.yaml")
	require.NoError(t, err)
	return s
}

func TestKeySet(t *testing.T) {
	s := parseScenario(t, `[{name: a, keys: 40, hashes: [sha2-256, sha1, sha2-512, identity]}, {name: b, keys: 40, prefix: "0110"}]`)
	keys, otherKeys := NewKeySet(s, 0), NewKeySet(s, 1)
	lengths := make(map[int]int)
	for id := range history.KeyID(80) {
		key := keys.MakeKey(id)
		lengths[len(key)]++
		require.NoError(t, keysweep.ValidateKey(key))
		foundID, found := keys.FindID(key)
		require.True(t, found)
		require.Equal(t, id, foundID)
		require.True(t, id < 40 || sha256.Sum256(key)[0]>>4 == 0b0110)

		_, found = otherKeys.FindID(key)
		require.False(t, found)
		key[len(key)-1]++
		_, found = keys.FindID(key)
		require.False(t, found)
	}
	require.Equal(t, map[int]int{22: 10, 34: 60, 66: 10}, lengths)
}

// slowTarget answers after 5 s with its queued errors, and then with nil.
type slowTarget struct {
	Target
	mutex  sync.Mutex
	errors []error
	saved  []multihash.Multihash
}

func (s *slowTarget) Provide(_ context.Context, keys []multihash.Multihash, _ keysweep.ProvideOptions) (err error) {
	time.Sleep(5 * time.Second)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.errors) > 0 {
		err, s.errors = s.errors[0], s.errors[1:]
		return err
	}
	s.saved = append(s.saved, keys...)
	return nil
}

func (s *slowTarget) Keys(context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range s.saved {
			yield(key, nil)
		}
	}
}

func runTraffic(t *testing.T, traffic string) (calls []history.Call, outcomes []history.Outcome, savedCount uint64) {
	plan := Plan{Scenario: parseScenario(t, traffic), Clock: scenario.Clock{Start: time.Now(), Compression: 60}}
	generator := Start(plan, &slowTarget{errors: []error{keysweep.ErrOverloaded, errors.New("connection reset")}})
	time.Sleep(time.Minute)
	listing, err := generator.Finish(t.Context())
	require.NoError(t, err)
	calls, err = generator.ReadCalls(t.Context(), 0)
	require.NoError(t, err)
	for _, call := range calls {
		outcomes = append(outcomes, call.Outcome)
	}
	return calls, outcomes, listing.CountKeys()
}

func TestOpenLoopNeitherWaitsNorRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		calls, outcomes, savedCount := runTraffic(t, "[{name: a, keys: 30, batch_sizes: [10], start: 2m, duration: 3m}]")
		require.Equal(t, []history.Outcome{history.Refused, history.Failed, history.Acknowledged}, outcomes)
		require.EqualValues(t, 10, savedCount)
		for index, call := range calls {
			require.WithinDuration(t, start.Add(time.Duration(2+index)*time.Second), call.InvokedAt, time.Millisecond)
		}
	})
}

func TestBulkLoadRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, outcomes, savedCount := runTraffic(t, "[{name: a, keys: 30}]")
		require.Equal(t, []history.Outcome{history.Refused, history.Failed, history.Acknowledged}, outcomes)
		require.EqualValues(t, 30, savedCount)
	})
}

func TestSavedIdentityKeyIsAViolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := Plan{Scenario: parseScenario(t, "[{name: a, keys: 30, hashes: [sha2-256, identity, sha1]}]"), Clock: scenario.Clock{Start: time.Now(), Compression: 60}}
		generator := Start(plan, &slowTarget{})
		time.Sleep(time.Minute)
		listing, listErr := generator.Finish(t.Context())
		calls, readErr := generator.ReadCalls(t.Context(), 0)
		require.NoError(t, errors.Join(listErr, readErr))
		provided, _, refused := (&history.History{Calls: calls, Listing: listing, FormatTime: time.Time.String}).CheckListing()
		require.EqualValues(t, 20, provided.Checks)
		require.Zero(t, provided.Violations)
		require.EqualValues(t, 10, refused.Violations)
	})
}
