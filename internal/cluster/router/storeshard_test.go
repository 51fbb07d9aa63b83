package router

import (
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/reconcile"
)

// faultSource draws seeded faults for several goroutines, until it is turned off.
type faultSource struct {
	mutex      sync.Mutex
	random     *rand.Rand
	isOff      atomic.Bool
	background sync.WaitGroup
}

func (f *faultSource) draw(count int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.random.IntN(count)
}

func (f *faultSource) occurs(period int) bool { return !f.isOff.Load() && f.draw(period) == 0 }

func (f *faultSource) runLater(run func()) {
	delay := time.Duration(f.draw(20_000)) * time.Millisecond
	f.background.Go(func() {
		time.Sleep(delay)
		run()
	})
}

// storeShard is a keystore in the place of a node. Its requests may arrive again later, lose their response, and start a new term.
type storeShard struct {
	Node
	store   *keystore.Store
	faults  *faultSource
	newTerm func(context.Context) *storeTerm
	// afterWrite, unless nil, runs before the response to a provide or a remove.
	afterWrite func()

	mutex   sync.Mutex
	term    *storeTerm
	endTerm context.CancelFunc
	// versions has the version of each accepted replacement, by its name and generation.
	versions map[string]string
}

type storeTerm struct {
	*datasets.Participant
	*datasets.Home
	*shardsync.Runner
}

func (s *storeShard) getTerm(startsTerm bool) *storeTerm {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if startsTerm {
		s.endTerm()
		var ctx context.Context
		ctx, s.endTerm = context.WithCancel(context.Background())
		s.term = s.newTerm(ctx)
	}
	return s.term
}

// runUnreliably runs a request with the faults of a storeShard. A delayed copy has no deadline.
func runUnreliably[Response any](ctx context.Context, s *storeShard, run func(context.Context, *storeTerm) (Response, error)) (Response, error) {
	if s.faults.occurs(5) {
		s.faults.runLater(func() { _, _ = run(context.Background(), s.getTerm(false)) })
	}
	if !s.faults.isOff.Load() {
		time.Sleep(time.Duration(s.faults.draw(300)) * time.Millisecond)
	}
	response, err := run(ctx, s.getTerm(s.faults.occurs(30)))
	if s.faults.occurs(20) {
		err = node.ErrNotOwner
	}
	return response, err
}

func (s *storeShard) RunDatasetStep(ctx context.Context, request datasets.Request, keys []multihash.Multihash) (datasets.Response, error) {
	return runUnreliably(ctx, s, func(ctx context.Context, term *storeTerm) (datasets.Response, error) {
		return term.RunDatasetStep(ctx, request, keys)
	})
}

func (s *storeShard) RunHomeStep(ctx context.Context, request datasets.HomeRequest, call catalog.Call) (datasets.HomeResponse, error) {
	return runUnreliably(ctx, s, func(ctx context.Context, term *storeTerm) (datasets.HomeResponse, error) {
		// The router waits for the deadline of an unanswered Open, so no copy of that is still valid.
		if _, hasDeadline := ctx.Deadline(); !hasDeadline && request.Step == datasets.Open {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, -1)
			defer cancel()
		}
		return term.RunHomeStep(ctx, request, call)
	})
}

func (s *storeShard) ListHomeDatasets(ctx context.Context, first int) (datasets.Page, error) {
	return s.getTerm(false).ListHomeDatasets(ctx, first)
}

func (s *storeShard) RunSyncStep(ctx context.Context, request shardsync.Request, keys []multihash.Multihash) (shardsync.Response, error) {
	return s.getTerm(false).RunSyncStep(ctx, request, keys)
}

func (s *storeShard) writeKeys(ctx context.Context, operation catalog.Operation, shares []catalog.Share, keys []multihash.Multihash) error {
	if s.afterWrite != nil {
		defer s.afterWrite()
	}
	var rawKeys [][]byte
	for _, key := range keys {
		rawKeys = append(rawKeys, key)
	}
	_, err := s.store.Write(ctx, rawKeys, &catalog.Request{Operation: operation, Shares: shares})
	return err
}

func (s *storeShard) ProvideOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash, _ node.ProvideOptions) ([]node.ProvideResult, error) {
	err := s.writeKeys(ctx, catalog.PutKeys, shares, keys)
	return listProvideResults(shares), err
}

func (s *storeShard) RemoveOnce(ctx context.Context, shares []catalog.Share, keys []multihash.Multihash) ([]node.RemoveResult, error) {
	err := s.writeKeys(ctx, catalog.DeleteKeys, shares, keys)
	return listRemoveResults(shares), err
}

func (s *storeShard) IsSaved(_ context.Context, key multihash.Multihash) (bool, error) {
	_, isSaved, err := s.store.Get(key)
	return isSaved, err
}

func (s *storeShard) SyncShard(ctx context.Context, keys iter.Seq2[multihash.Multihash, error], _ node.SyncOptions, requestedAt time.Time, approve func(node.SyncResult) error) (result node.SyncResult, _ error) {
	plan, err := s.store.Reconciler().Plan(ctx, convertKeys[multihash.Multihash, []byte](keys), reconcile.Attempt{RequestedAt: requestedAt})
	if err != nil {
		return result, err
	}
	defer plan.Close()
	if err = approve(result); err == nil {
		_, err = plan.Apply(ctx, reconcile.ApplyOptions{})
	}
	return result, err
}

func convertKeys[From, To ~[]byte](keys iter.Seq2[From, error]) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) { keys(func(key From, err error) bool { return yield(To(key), err) }) }
}

func convertResult(result catalog.DatasetResult, err error) (node.DatasetResult, error) {
	return node.DatasetResult{Keys: result.Keys, Added: result.Added, Removed: result.Removed}, err
}

func (s *storeShard) PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], _ node.DatasetOptions) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().PutDataset(ctx, name, convertKeys[multihash.Multihash, []byte](keys), catalog.DatasetOptions{AllowEmpty: true}))
}

func (s *storeShard) StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], _ node.DatasetOptions) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().Stage(ctx, name, generation, convertKeys[multihash.Multihash, []byte](keys), catalog.DatasetOptions{AllowEmpty: true}))
}

func (s *storeShard) DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (node.DatasetResult, error) {
	return convertResult(s.store.Catalog().Decide(ctx, name, generation, decision))
}

func (s *storeShard) GetDataset(_ context.Context, name string) (node.Dataset, error) {
	dataset, err := s.store.Catalog().GetDataset(name)
	return node.Dataset{Keys: dataset.Keys}, err
}

func (s *storeShard) DatasetKeys(_ context.Context, name string) iter.Seq2[multihash.Multihash, error] {
	return convertKeys[[]byte, multihash.Multihash](s.store.Catalog().ListDatasetKeys(name))
}

func (s *storeShard) UpdateHomeRecord(ctx context.Context, name string, update func([]byte, uint64) (*catalog.HomeUpdate, error)) error {
	return s.store.Catalog().Homes().UpdateRecord(ctx, name, func(value []byte, sequence uint64) (*catalog.HomeUpdate, error) {
		var record datasets.Record
		if json.Unmarshal(value, &record) == nil && record.Version != "" {
			s.mutex.Lock()
			s.versions[fmt.Sprint(name, record.Content)] = record.Version
			s.mutex.Unlock()
		}
		return update(value, sequence)
	})
}

func (s *storeShard) ListHomeRecords(_ context.Context, firstPage int) ([]catalog.HomeRecord, int, error) {
	return s.store.Catalog().Homes().ListRecords(firstPage)
}

func (s *storeShard) IsCallApplied(call catalog.Call) bool {
	return s.store.Catalog().Receipts().IsApplied(call)
}

// limitedDisk reports no free space while isFull is set.
type limitedDisk struct {
	vfs.FS
	isFull *atomic.Bool
}

func (d limitedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 1 << 40
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes, UsedBytes: totalBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

// storeCluster is a fakeCluster whose shards are keystores.
type storeCluster struct {
	*fakeCluster
	stores     []*storeShard
	isDiskFull atomic.Bool
}

// startStoreCluster returns a cluster with faults, or without any if that is nil.
func startStoreCluster(t *testing.T, faults *faultSource) *storeCluster {
	c := &storeCluster{fakeCluster: startFakeCluster(t)}
	if faults == nil {
		faults = &faultSource{}
		faults.isOff.Store(true)
	}
	for index, id := range c.ids {
		store, err := keystore.Open("/keystore", keystore.Options{FS: limitedDisk{vfs.NewMem(), &c.isDiskFull}, MinCommitInterval: 20 * time.Millisecond})
		require.NoError(t, err)
		shard := &storeShard{store: store, faults: faults, endTerm: func() {}, versions: map[string]string{}}
		var workers sync.WaitGroup
		shard.newTerm = func(ctx context.Context) *storeTerm {
			home := datasets.NewHome(ctx, shard, c.providers[index%len(c.providers)])
			workers.Go(func() { home.Run(ctx, slog.New(slog.DiscardHandler)) })
			return &storeTerm{datasets.NewParticipant(ctx, id.GetPrefix(), shard), home, shardsync.NewRunner(ctx, shard)}
		}
		shard.getTerm(true)
		workers.Go(func() { store.RunCleanup(t.Context()) })
		t.Cleanup(func() {
			shard.mutex.Lock()
			shard.endTerm()
			shard.mutex.Unlock()
			workers.Wait()
			require.NoError(t, store.Close())
		})
		c.stores = append(c.stores, shard)
	}
	c.getNode = func(index int) Node { return c.stores[index] }
	return c
}

func (c *storeCluster) countKeys() (keyCount int64) {
	for _, shard := range c.stores {
		keyCount += shard.store.Usage().Keys
	}
	return keyCount
}

func (c *storeCluster) countRecords(t *testing.T) (recordCount int) {
	for _, shard := range c.stores {
		records, _, err := shard.ListHomeRecords(t.Context(), 0)
		require.NoError(t, err)
		recordCount += len(records)
	}
	return recordCount
}

func streamKeys(keys ...multihash.Multihash) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, key := range keys {
			if !yield(key, nil) {
				return
			}
		}
	}
}
