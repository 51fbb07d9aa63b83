package member

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/denials"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/cluster/shardsync"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const (
	// ShardsDirectory is the directory of the shards inside a member's data directory.
	ShardsDirectory = "shards"
	// droppedSuffix marks the directory of a shard while it is deleted, so that a crash leaves no part of a keystore.
	droppedSuffix = ".dropped"
	// minCommitInterval bounds the requests of a busy shard to the bucket.
	minCommitInterval = 200 * time.Millisecond
)

// term is a shard while the member owns it.
type term struct {
	node.ClusterNode
	*denials.Applier
	*shardsync.Runner
	*datasets.Participant
	*datasets.Home
	writer ShardWriter
}

// heldShard is the member's copy of one shard.
type heldShard struct {
	*node.Shard
	// term is that of the last node that was prepared.
	term atomic.Pointer[term]
	// hasCaughtUp stays set while the shard is a standby, because a follower of a busy log is often a commit behind.
	hasCaughtUp atomic.Bool
	// isHandingOver is set during a hand-over.
	isHandingOver atomic.Bool
	// neededAt is the last round in which the placement did not drop the shard. Only the rounds use it.
	neededAt  time.Time
	startedAt time.Time

	mutex sync.Mutex
	// pinnedUntil is until when a hand-over decides the claim policy, because the views do not show the hand-over yet.
	pinnedUntil time.Time
}

func (h *heldShard) getNode() (router.Node, error) {
	owned, err := h.GetNode()
	if current := h.term.Load(); err == nil && current.Node == owned {
		return current, nil
	}
	return nil, node.ErrNotOwner
}

// getFailure returns the error that has stopped the shard, or nil.
func (h *heldShard) getFailure() error {
	select {
	case <-h.Done():
		return h.Close()
	default:
		return nil
	}
}

// GetStatus is that of the shard, with the error that has stopped it.
func (h *heldShard) GetStatus() node.ShardStatus {
	status := h.Shard.GetStatus()
	if err := h.getFailure(); err != nil {
		status.Role, status.Error, status.IsCaughtUp = string(replica.RoleWaiting), err.Error(), false
	}
	return status
}

func (h *heldShard) describe() membership.Holding {
	status := h.GetStatus()
	holding := membership.Holding{State: placement.Restoring, Keys: status.Keys}
	switch {
	case status.Role == node.RoleOwner:
		holding.State = placement.Owning
	case status.IsCaughtUp || h.hasCaughtUp.Load() && status.Error == "" && status.Role != "restoring":
		holding.State = placement.CaughtUp
	}
	h.hasCaughtUp.Store(holding.State >= placement.CaughtUp)
	return holding
}

// pinPolicy sets the claim policy, and makes setPolicy leave it for duration.
func (h *heldShard) pinPolicy(policy node.ClaimPolicy, duration time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.pinnedUntil = time.Now().Add(duration)
	h.SetClaimPolicy(policy)
}

func (h *heldShard) setPolicy(policy node.ClaimPolicy) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if time.Now().After(h.pinnedUntil) {
		h.SetClaimPolicy(policy)
	}
}

// isBusy reports whether the end of the term would fail a running sync, or the upload of a large dataset.
func (h *heldShard) isBusy() bool {
	current := h.term.Load()
	return current.IsSyncing() || current.IsStreaming()
}

// shardSet owns the copies that a member holds, and their directories. Only the rounds start and drop them.
type shardSet struct {
	config   Config
	layouts  *layoutCache
	denials  *denials.Log
	router   *router.Router
	outage   *outageAnnouncer
	onChange func()
	// held is replaced at each change.
	held atomic.Pointer[map[registry.ShardID]*heldShard]
	// reserved has the ID of each shard whose directory is being deleted or built, and built each that a split has left on the disk.
	reserved, built sync.Map
	drops           sync.WaitGroup
}

func newShardSet(config Config, layouts *layoutCache, log *denials.Log, calls *router.Router, onChange func()) *shardSet {
	s := &shardSet{config: config, layouts: layouts, denials: log, router: calls, onChange: onChange}
	s.held.Store(&map[registry.ShardID]*heldShard{})
	return s
}

func (s *shardSet) findProvider(id registry.ShardID) *Provider {
	return &s.config.Providers[slices.IndexFunc(s.config.Providers, func(provider Provider) bool { return provider.Name == id.GetProvider() })]
}

func (s *shardSet) getDirectory(id registry.ShardID) (vfs.FS, string) {
	provider := s.findProvider(id)
	return provider.Options.FS, provider.Options.FS.PathJoin(provider.Config.DataDir, ShardsDirectory, string(id))
}

// reserve makes start do nothing for ids until release is first called.
func (s *shardSet) reserve(ids ...registry.ShardID) (release func()) {
	for _, id := range ids {
		s.reserved.Store(id, true)
	}
	return sync.OnceFunc(func() {
		for _, id := range ids {
			s.reserved.Delete(id)
		}
		s.onChange()
	})
}

// list returns a map that the caller must not change.
func (s *shardSet) list() map[registry.ShardID]*heldShard { return *s.held.Load() }

// find returns nil if the member has no copy.
func (s *shardSet) find(id registry.ShardID) *heldShard { return s.list()[id] }

func (s *shardSet) update(change func(map[registry.ShardID]*heldShard)) {
	held := maps.Clone(s.list())
	change(held)
	s.held.Store(&held)
	s.onChange()
}

// startStored follows the shards that the disk has from an earlier run, and deletes what drops and splits have left.
func (s *shardSet) startStored() error {
	current := s.layouts.get()
	for _, provider := range s.config.Providers {
		fs, directory := s.getDirectory(registry.ShardID(provider.Name))
		names, err := fs.List(directory)
		for _, name := range names {
			id := registry.ShardID(provider.Name + "/" + name)
			isShard := id == registry.NewShardID(provider.Name, id.GetPrefix())
			if current.contains(id) {
				s.start(id, node.ClaimNever)
			} else if isShard && current.isReplaced(id) || strings.HasSuffix(name, droppedSuffix) || strings.HasSuffix(name, splitSuffix) {
				err = errors.Join(err, fs.RemoveAll(fs.PathJoin(directory, name)))
			}
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// start does nothing while the shard is reserved.
func (s *shardSet) start(id registry.ShardID, policy node.ClaimPolicy) {
	if _, isReserved := s.reserved.Load(id); isReserved {
		return
	}
	provider, scope := s.findProvider(id), id.GetPrefix()
	config, options, isAdopted := provider.Config, provider.Options, provider.IsAdopted && scope.Length == 0
	_, config.DataDir = s.getDirectory(id)
	config.Logger, options.Scope = s.config.Logger.With("shard", id), scope
	objects := registry.OpenShard(s.config.Bucket, id)
	if isAdopted {
		objects = provider.AdoptedBucket
	}
	shard := &heldShard{neededAt: time.Now(), startedAt: time.Now()}
	shard.Shard = node.StartShard(config, options, node.ShardOptions{
		Bucket: objects, Cluster: provider.ClusterID, Split: s.newSplitHooks(id),
		Lease: s.config.Lease, Claim: policy, MinCommitInterval: minCommitInterval,
		OnChange: func(node.ShardStatus) { s.onChange() },
		Prepare: func(ctx context.Context, opened *node.Node) error {
			if err := deadline.Wait(ctx, s.outage.markActive()); err != nil {
				return err
			}
			owned := node.ClusterNode{Node: opened}
			home := datasets.NewHome(ctx, owned, s.router.NewProvider(id.GetProvider()))
			if isAdopted {
				if err := denials.Import(ctx, s.denials, owned); err != nil {
					return err
				} else if err := home.Import(ctx, s.config.Bucket, id.GetProvider(), owned.Datasets(ctx)); err != nil {
					return err
				}
			}
			writer := s.config.newWriter(owned, scope)
			applier, err := denials.StartApplier(ctx, s.denials, writer, scope)
			shard.term.Store(&term{owned, applier, shardsync.NewRunner(ctx, writer), datasets.NewParticipant(ctx, scope, writer), home, writer})
			return err
		},
		Serve: func(ctx context.Context, _ *node.Node) error {
			current := shard.term.Load()
			var sweeper sync.WaitGroup
			defer sweeper.Wait()
			sweeper.Go(func() { current.Run(ctx, config.Logger) })
			sweeper.Go(func() { current.writer.Enforce(ctx) })
			repeatTask(ctx, s.config.Lease/pollsPerLease, config.Logger, "cannot apply the denial log", func(ctx context.Context) error {
				_, err := current.ApplyDenials(ctx, s.denials.GetHead())
				return err
			})
			return nil
		},
	})
	s.update(func(held map[registry.ShardID]*heldShard) { held[id] = shard })
}

// repeatTask runs task after each period until ctx ends, and logs its errors with failure.
func repeatTask(ctx context.Context, period time.Duration, logger *slog.Logger, failure string, task func(context.Context) error) {
	for deadline.Wait(ctx, time.Now().Add(period)) == nil {
		if err := task(ctx); err != nil && ctx.Err() == nil {
			logger.Warn(failure, "error", err)
		}
	}
}

// drop stops a copy and deletes it, in the background because that can outlast the heartbeat's timeout.
func (s *shardSet) drop(id registry.ShardID) {
	shard, logger := s.find(id), s.config.Logger.With("shard", id)
	logger.Info("deleting a copy that is no longer needed")
	release := s.reserve(id)
	s.update(func(held map[registry.ShardID]*heldShard) { delete(held, id) })
	s.drops.Go(func() {
		defer release()
		fs, directory := s.getDirectory(id)
		// The disk of a shard that needs an operator may have commits that the bucket lacks.
		err := shard.Close()
		if !errors.Is(err, replica.ErrRefused) {
			err = errors.Join(fs.Rename(directory, directory+droppedSuffix), fs.RemoveAll(directory+droppedSuffix))
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			logger.Error("cannot delete the shard", "directory", directory, "error", err)
		}
	})
}

// closeAll releases the leases that remain, and keeps the directories.
func (s *shardSet) closeAll() error {
	held := s.list()
	errs := make([]error, len(held))
	var closers sync.WaitGroup
	for index, id := range slices.Sorted(maps.Keys(held)) {
		closers.Go(func() {
			if err := held[id].Close(); err != nil {
				errs[index] = fmt.Errorf("shard %s: %w", id, err)
			}
		})
	}
	closers.Wait()
	s.drops.Wait()
	s.update(func(held map[registry.ShardID]*heldShard) { clear(held) })
	return errors.Join(errs...)
}
