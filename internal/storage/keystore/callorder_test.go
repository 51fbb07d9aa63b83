package keystore

import (
	"context"
	"errors"
	"iter"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

func TestResendAndAllowDoNotOverrideSync(t *testing.T) {
	for _, phase := range []reconcile.Phase{reconcile.Reading, reconcile.Comparing, reconcile.Adding, reconcile.Removing} {
		runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
			ctx, hasRun := t.Context(), false
			replaceDataset(t, store, "a", keys[480:500])
			_, err := store.Catalog().Deny(ctx, keys[495:500], catalog.DenialOptions{DeniedAt: time.Now()})
			require.NoError(t, err)
			runCalls := func() {
				hasRun = true
				require.NoError(t, store.Put(ctx, keys[600:620]))
				_, allowErr := store.Catalog().Allow(ctx, keys[495:500], catalog.DenialOptions{})
				_, resendErr := store.Resend(ctx, keys[:620])
				require.NoError(t, errors.Join(allowErr, resendErr))
			}
			permit := make(chan struct{}, 1)
			store.yieldBulk = func() {
				if progress, _ := store.Reconciler().GetProgress(); progress.Phase == phase {
					select {
					case permit <- struct{}{}:
						runCalls()
					default:
					}
				}
			}
			plan, err := store.Reconciler().Plan(ctx, func(yield func([]byte, error) bool) {
				store.yieldBulk()
				streamKeys(slices.Concat(keys[:400], keys[500:550]))(yield)
			}, reconcile.Attempt{})
			require.NoError(t, err)
			defer plan.Close()
			expected := reconcile.Result{Added: 50, Removed: 80, Unchanged: 400, Held: 15}
			require.Equal(t, expected, plan.CountKeys(), phase)
			applied, err := plan.Apply(ctx, reconcile.ApplyOptions{})
			require.NoError(t, err)
			require.True(t, hasRun, phase)
			require.Equal(t, expected, applied, phase)
			_, err = store.Catalog().RemoveDataset(ctx, "a")
			require.NoError(t, err)
			requireKeys(t, store, slices.Concat(keys[:400], keys[500:550], keys[600:620]))
		})
	}
}

// startReplacement returns once a replacement of the dataset "a" has ended or is blocked.
func startReplacement(ctx context.Context, store *Store, keys iter.Seq2[[]byte, error]) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := store.Catalog().PutDataset(ctx, "a", keys, catalog.DatasetOptions{Replace: true})
		result <- err
	}()
	time.Sleep(time.Second)
	return result
}

// stallAfter yields keys, and ends once resume is closed.
func stallAfter(keys [][]byte, resume <-chan struct{}) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		streamKeys(keys)(yield)
		<-resume
	}
}

func TestDatasetCallsRunInOrderOfArrival(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		resume := make(chan struct{})
		results := []<-chan error{startReplacement(t.Context(), store, stallAfter(keys[500:501], resume))}
		var order []int
		for index := range 20 {
			results = append(results, startReplacement(t.Context(), store, func(yield func([]byte, error) bool) {
				order = append(order, index)
				yield(keys[600+index], nil)
			}))
		}
		close(resume)
		for _, result := range results {
			require.NoError(t, <-result)
		}
		require.IsIncreasing(t, order)
		requireKeys(t, store, slices.Concat(keys[:500], keys[619:620]))
	})
}

func TestRemovalCancelsEarlierWrites(t *testing.T) {
	for _, datasetSize := range []int{10, 4, 0} {
		runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
			if datasetSize > 0 {
				replaceDataset(t, store, "a", keys[500:][:datasetSize])
			}
			resume := make(chan struct{})
			stalled := startReplacement(t.Context(), store, stallAfter(keys[600:800], resume))
			queued := startReplacement(t.Context(), store, streamKeys(keys[800:810]))
			// A replacement of over half a batch of keys saves none while it reads.
			require.Equal(t, datasetSize > 4, checkSaved(store, keys[600:601]) != nil)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := store.Catalog().RemoveDataset(ctx, "a")
			require.NoError(t, err)
			requireKeys(t, store, keys[:500])

			replaceDataset(t, store, "a", keys[500:505])
			close(resume)
			require.ErrorIs(t, <-stalled, catalog.ErrDatasetRemoved)
			require.ErrorIs(t, <-queued, catalog.ErrDatasetRemoved)
			requireKeys(t, store, keys[:505])
		})
	}
}

// acceptingReplicator is a Replicator that accepts every write, except state entries while stateErr is set.
type acceptingReplicator struct{ stateErr error }

func (*acceptingReplicator) ReplicateCommit([]byte) error { return nil }
func (*acceptingReplicator) Abort(error)                  {}
func (r *acceptingReplicator) ReplicateState(map[string][]byte) (map[string][]byte, error) {
	return nil, r.stateErr
}

func TestSyncRestartsOnlyIfItUndoesNoCall(t *testing.T) {
	keys := makeKeys(0, 3)
	for name, test := range map[string]struct {
		call        func(context.Context, *Store) error
		expectedErr error
	}{
		"put of a saved key":      {func(ctx context.Context, s *Store) error { return s.Put(ctx, keys[:1]) }, reconcile.ErrStartLost},
		"delete of an absent key": {func(ctx context.Context, s *Store) error { return s.Delete(ctx, keys[2:]) }, reconcile.ErrStartLost},
		"deny and allow": {func(ctx context.Context, s *Store) error {
			_, denyErr := s.Catalog().Deny(ctx, keys[1:], catalog.DenialOptions{DeniedAt: time.Now()})
			_, err := s.Catalog().Allow(ctx, keys[1:], catalog.DenialOptions{})
			return errors.Join(denyErr, err)
		}, reconcile.ErrStartLost},
		"deny": {func(ctx context.Context, s *Store) error {
			_, err := s.Catalog().Deny(ctx, keys[1:], catalog.DenialOptions{DeniedAt: time.Now()})
			return err
		}, reconcile.ErrStartLost},
		"allow": {func(ctx context.Context, s *Store) error {
			_, err := s.Catalog().Allow(ctx, keys[1:], catalog.DenialOptions{})
			return err
		}, nil},
		"resend and dataset": {func(ctx context.Context, s *Store) error {
			_, resendErr := s.Resend(ctx, keys)
			_, err := s.Catalog().PutDataset(ctx, "a", streamKeys(keys), catalog.DatasetOptions{})
			return errors.Join(resendErr, err)
		}, nil},
	} {
		// The sync starts on owner 0, and starts again on owner 2.
		for callOwner := range 3 {
			synctest.Test(t, func(t *testing.T) {
				fs := vfs.NewMem()
				for owner := range 3 {
					store, err := Open(testPath, Options{FS: fs, limits: tinyLimits, Replicator: &acceptingReplicator{}})
					require.NoError(t, err)
					if owner == 0 {
						require.NoError(t, store.Put(t.Context(), keys[:2]))
						_, err = store.Reconciler().Plan(t.Context(), streamKeys(keys[1:]), reconcile.Attempt{ID: "first"})
						require.NoError(t, err)
					}
					if owner == callOwner {
						require.NoError(t, test.call(t.Context(), store))
					}
					if owner == 2 {
						_, err = store.Reconciler().Plan(t.Context(), streamKeys(keys[1:]), reconcile.Attempt{ID: "first", IsRestart: true})
						require.ErrorIs(t, err, test.expectedErr, "%s on owner %d", name, callOwner)
					}
					require.NoError(t, store.Close())
				}
			})
		}
	}
}

func TestSyncMarkerIsReplacedBeforeLaterCallsSucceed(t *testing.T) {
	replicator, keys := &acceptingReplicator{}, makeKeys(0, 1)
	store, err := Open(testPath, Options{FS: vfs.NewMem(), limits: tinyLimits, Replicator: replicator})
	require.NoError(t, err)
	defer store.Close()
	plan, err := store.Reconciler().Plan(t.Context(), streamKeys(keys), reconcile.Attempt{ID: "first"})
	require.NoError(t, err)
	plan.Close()

	replicator.stateErr = ErrNotOwner
	require.ErrorIs(t, store.Put(t.Context(), keys), ErrNotOwner)
	replicator.stateErr = nil
	_, err = syncKeys(t.Context(), store, streamKeys(keys), nil)
	require.NoError(t, err)
	_, err = store.Reconciler().Plan(t.Context(), streamKeys(keys), reconcile.Attempt{ID: "first", IsRestart: true})
	require.ErrorIs(t, err, reconcile.ErrStartLost)
}

func TestAdditionsRunConcurrentlyButNotPastReplacement(t *testing.T) {
	runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
		startAddition := func(added iter.Seq2[[]byte, error]) <-chan error {
			result := make(chan error, 1)
			go func() {
				_, err := store.Catalog().PutDataset(t.Context(), "a", added, catalog.DatasetOptions{})
				result <- err
			}()
			time.Sleep(time.Minute)
			return result
		}
		resume := make(chan struct{})
		stalled := startAddition(stallAfter(keys[500:700], resume))
		concurrent := startAddition(streamKeys(keys[650:800]))
		require.Len(t, concurrent, 1)
		close(resume)
		require.NoError(t, errors.Join(<-concurrent, <-stalled))
		requireKeys(t, store, keys[:800])
		for dataset, err := range store.Catalog().ListDatasets() {
			require.NoError(t, err)
			require.Equal(t, catalog.Dataset{Name: "a", Keys: 300}, dataset)
		}

		resume = make(chan struct{})
		stalled = startAddition(stallAfter(keys[800:810], resume))
		replacement := startReplacement(t.Context(), store, streamKeys(keys[500:510]))
		last := startAddition(streamKeys(keys[510:520]))
		require.Empty(t, last)
		close(resume)
		require.NoError(t, errors.Join(<-stalled, <-replacement, <-last))
		requireKeys(t, store, keys[:520])
	})
}

func TestVersionIsThatOfTheAdditionThatStartedLast(t *testing.T) {
	errInput := errors.New("input failed")
	for _, test := range []struct {
		earlierErr, laterErr error
		expectedVersion      string
	}{{nil, nil, "later"}, {errInput, nil, "later"}, {nil, errInput, ""}} {
		runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
			addKeys := func(version string, start <-chan struct{}, added [][]byte, inputErr error) error {
				_, err := store.Catalog().PutDataset(t.Context(), "a", func(yield func([]byte, error) bool) {
					<-start
					if streamKeys(added)(yield); inputErr != nil {
						yield(nil, inputErr)
					}
				}, catalog.DatasetOptions{Version: version})
				return err
			}
			resume, immediately, earlierResult := make(chan struct{}), make(chan struct{}), make(chan error)
			go func() { earlierResult <- addKeys("earlier", resume, keys[500:700], test.earlierErr) }()
			synctest.Wait()
			close(immediately)
			require.Equal(t, test.laterErr, addKeys("later", immediately, keys[700:900], test.laterErr))
			close(resume)
			require.Equal(t, test.earlierErr, <-earlierResult)
			var versions []string
			for dataset, err := range store.Catalog().ListDatasets() {
				require.NoError(t, err)
				versions = append(versions, dataset.Version)
			}
			require.Equal(t, []string{test.expectedVersion}, versions)
		})
	}
}

func TestDenialWinsOverSyncAlsoAfterAllow(t *testing.T) {
	for _, isInputRead := range []bool{false, true} {
		runWithStore(t, func(t *testing.T, _ *faultyDisk, store *Store, keys [][]byte) {
			// These keys have a plain hold, only that of a dataset, and none.
			revoked := keys[499:502]
			replaceDataset(t, store, "a", revoked[1:2])
			denyAndAllow := func() {
				_, denyErr := store.Catalog().Deny(t.Context(), revoked, catalog.DenialOptions{DeniedAt: time.Now()})
				_, err := store.Catalog().Allow(t.Context(), revoked, catalog.DenialOptions{})
				require.NoError(t, errors.Join(denyErr, err))
			}
			plan, err := store.Reconciler().Plan(t.Context(), func(yield func([]byte, error) bool) {
				if !isInputRead {
					denyAndAllow()
				}
				streamKeys(keys[:502])(yield)
			}, reconcile.Attempt{})
			require.NoError(t, err)
			defer plan.Close()
			if isInputRead {
				denyAndAllow()
			}
			_, err = plan.Apply(t.Context(), reconcile.ApplyOptions{})
			require.NoError(t, err)
			_, err = store.Catalog().RemoveDataset(t.Context(), "a")
			require.NoError(t, err)
			requireKeys(t, store, keys[:499])
		})
	}
}
