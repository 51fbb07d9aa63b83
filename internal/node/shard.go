package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// ClaimPolicy is when a Shard takes a free lease.
type ClaimPolicy = replica.ClaimPolicy

// The values of ClaimPolicy.
const (
	ClaimWhenFree = replica.ClaimWhenFree
	ClaimOnExpiry = replica.ClaimOnExpiry
	ClaimNever    = replica.ClaimNever
)

// ShardOptions configures the replication of a Shard.
type ShardOptions struct {
	// Bucket holds this shard only.
	Bucket bucket.Bucket
	// Cluster identifies the cluster of the shard, and never changes. It is empty for a single daemon. Bucket refuses any other value.
	Cluster string
	// Lease is how long an owner may be silent before another process claims.
	Lease time.Duration
	// Claim is the first ClaimPolicy.
	Claim ClaimPolicy
	// MinCommitInterval is the least time between two commits, which bounds the requests to the bucket. 0 is none.
	MinCommitInterval time.Duration
	// Prepare, unless nil, runs at the start of each term, before GetNode succeeds and before any visit to a peer.
	// After an error the shard releases the lease, and may claim it again later.
	Prepare func(context.Context, *Node) error
	// Serve, unless nil, runs beside the node of each term, and returns once its context ends. An error stops the shard.
	Serve func(context.Context, *Node) error
	// OnChange, unless nil, is called after ShardStatus.Role may have changed. It must not block.
	OnChange func(ShardStatus)
	// Split is set for a shard of a cluster.
	Split SplitHooks
}

// ShardStatus describes a Shard. Its Role is RoleOwner only while GetNode succeeds.
type ShardStatus struct {
	ReplicationStats
	// IsCaughtUp tells that the shard is the owner, or a standby that has recently read and applied the whole log.
	IsCaughtUp bool
	// Keys is the key count of the disk. Commit is the last that the shard has seen, unless it is the owner.
	Keys   int64
	Commit uint64
}

// Shard is one process's copy of a replicated keystore. It follows the bucket, runs a Node for each term
// in which it holds the lease, and follows again afterwards. It is safe for concurrent use.
type Shard struct {
	config       Config
	options      Options
	shardOptions ShardOptions
	replica      *replica.Replica

	offlineRequests chan *offlineRequest
	isOffline       atomic.Bool

	stop context.CancelFunc
	// done is closed once run has returned err.
	done chan struct{}
	err  error

	mutex sync.Mutex
	// term is nil while the shard follows.
	term *term
	// changed is closed and replaced when a node starts to serve.
	changed chan struct{}
}

// term is one period in which a Shard holds the lease.
type term struct {
	owner *replica.Owner
	// ctx ends with end.
	ctx context.Context
	end context.CancelFunc
	// node is nil until it is prepared, and once it starts to close. Shard.mutex guards it.
	node *Node
	// beforeRelease, unless nil, runs once node has closed. It is set only while there is a node.
	beforeRelease func()
}

// StartShard follows the bucket into config.DataDir in the background. The caller locks that
// directory. options has Resources, and no Lease. An invalid argument stops the shard at once.
func StartShard(config Config, options Options, shardOptions ShardOptions) *Shard {
	config.Logger, options.FS = cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), cmp.Or(options.FS, vfs.Default)
	s := &Shard{config: config, options: options, shardOptions: shardOptions, done: make(chan struct{}), changed: make(chan struct{})}
	ctx, stop := context.WithCancel(context.Background())
	s.stop, s.offlineRequests = stop, make(chan *offlineRequest)
	directory := durable.Directory{FS: options.FS, Path: config.DataDir}
	replicaConfig := replica.Config{
		Bucket: shardOptions.Bucket, Cluster: shardOptions.Cluster, Lease: shardOptions.Lease, Directory: directory, Logger: config.Logger,
		PeerID: options.GetPeerID().String(), OnRoleChange: s.notifyChange, WaitForDownload: s.waitForDownload, Split: shardOptions.Split,
	}
	err := s.validate()
	if err == nil {
		replicaConfig.Store = options.Resources.buildStoreOptions(config, options)
		replicaConfig.Store.MinCommitInterval, replicaConfig.CatchUpReads = shardOptions.MinCommitInterval, options.Resources.catchUpReads
		err = cmp.Or(directory.Create(), markFormatOneBackup(options.FS, config.DataDir))
	}
	s.replica = replica.New(replicaConfig)
	s.replica.SetClaimPolicy(shardOptions.Claim)
	go func() {
		defer close(s.done)
		if s.err = err; err == nil {
			s.err = s.run(ctx)
		}
	}()
	return s
}

func (s *Shard) validate() error {
	switch {
	case s.options.Resources == nil || s.options.Lease != nil:
		return errors.New("invalid options: a shard must have Resources and no Lease")
	case s.shardOptions.Bucket == nil || s.shardOptions.Lease <= 0:
		return fmt.Errorf("invalid options: a shard must have a Bucket and a positive Lease, which is %v", s.shardOptions.Lease)
	}
	return cmp.Or(s.options.validate(), s.config.Validate())
}

// errNotPrepared wraps an error of ShardOptions.Prepare.
var errNotPrepared = errors.New("prepare the term")

func (s *Shard) run(ctx context.Context) error {
	for ctx.Err() == nil {
		owner, err := s.acquire(ctx)
		if errors.Is(err, replica.ErrRefused) {
			return err
		} else if err != nil {
			break
		}
		if err := s.runTerm(ctx, owner); ctx.Err() == nil && (isDiskFailure(err) || errors.Is(err, errNotPrepared)) {
			s.config.Logger.Error("node has released the lease after a failure", "error", err)
			s.waitForStandbyPoll(ctx)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// runTerm runs a node until the term ends, and then gives up the lease. Errors after the loss of the lease are its consequence, and are not returned.
func (s *Shard) runTerm(ctx context.Context, owner *replica.Owner) error {
	ctx, end := context.WithCancel(ctx)
	current := &term{owner: owner, ctx: ctx, end: end}
	var workers sync.WaitGroup
	workers.Go(func() {
		<-owner.Done()
		end()
	})
	s.update(func() { s.term = current })
	err := s.runNode(ctx, current)
	if current.beforeRelease != nil {
		current.beforeRelease()
	}
	isLeaseLost := owner.CheckLease() != nil
	err = errors.Join(err, owner.Close())
	workers.Wait()
	if s.update(func() { s.term = nil }); isLeaseLost {
		return nil
	}
	return err
}

func (s *Shard) runNode(ctx context.Context, current *term) (err error) {
	options, isPrepared := s.options, make(chan struct{})
	options.Lease, options.FirstSync.MayAnnounce = current.owner, isPrepared
	n, err := Open(s.config, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.Close()) }()
	if prepare := s.shardOptions.Prepare; prepare != nil {
		if err := prepare(ctx, n); ctx.Err() != nil {
			return nil
		} else if err != nil {
			return fmt.Errorf("%w: %w", errNotPrepared, err)
		}
	}
	close(isPrepared)
	s.update(func() { current.node = n })
	defer s.update(func() { current.node = nil })

	var reporter sync.WaitGroup
	defer reporter.Wait()
	defer current.end()
	if options.Witness.Identity != nil {
		reporter.Go(func() {
			for ; ctx.Err() == nil; s.waitForStandbyPoll(ctx) {
				current.owner.SetStale(n.guard.GetStaleness() != nil)
			}
		})
	}
	if serve := s.shardOptions.Serve; serve != nil {
		return serve(ctx, n)
	}
	<-ctx.Done()
	return nil
}

// waitForStandbyPoll waits for long enough that a standby reads the last entry, or until ctx ends.
func (s *Shard) waitForStandbyPoll(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(s.shardOptions.Lease / 3):
	}
}

// waitForDownload paces a restore, unless the shard has to announce as soon as possible.
func (s *Shard) waitForDownload(ctx context.Context, byteCount int) error {
	if s.replica.GetClaimPolicy() == ClaimWhenFree {
		return nil
	}
	return s.options.Resources.waitForRestore(ctx, byteCount)
}

// isDiskFailure reports whether a restore from the bucket, or a later attempt, may resolve err.
func isDiskFailure(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	return isFileError || durable.IsFull(err) || errors.Is(err, keystore.ErrCorrupt)
}

// update runs change under the mutex, and tells the observers.
func (s *Shard) update(change func()) {
	s.mutex.Lock()
	change()
	close(s.changed)
	s.changed = make(chan struct{})
	s.mutex.Unlock()
	s.notifyChange()
}

func (s *Shard) notifyChange() {
	if s.shardOptions.OnChange != nil {
		s.shardOptions.OnChange(s.GetStatus())
	}
}

// GetNode returns the node of the current term, or an error that wraps ErrNotOwner. It does not block.
// Once that term has ended, the node's calls fail with ErrNotOwner or ErrClosed.
func (s *Shard) GetNode() (*Node, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.term == nil || s.term.node == nil {
		return nil, ErrNotOwner
	} else if err := s.term.owner.CheckLease(); err != nil {
		return nil, err
	}
	return s.term.node, nil
}

// WaitForNode waits until GetNode succeeds. It fails with ErrClosed once the shard has stopped.
func (s *Shard) WaitForNode(ctx context.Context) (*Node, error) {
	for {
		s.mutex.Lock()
		changed := s.changed
		s.mutex.Unlock()
		if n, err := s.GetNode(); err == nil {
			return n, nil
		}
		select {
		case <-changed:
		case <-s.done:
			return nil, errors.Join(ErrClosed, s.err)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// GetStatus returns the current status. It does not block.
func (s *Shard) GetStatus() ShardStatus {
	current := s.replica.GetStatus()
	status := ShardStatus{Keys: current.Keys, Commit: uint64(current.Commit)}
	status.Role, status.Error, status.Requests = string(current.Role), current.Error, BucketRequests(current.Requests)
	if n, err := s.GetNode(); err == nil {
		status.Role, status.IsCaughtUp, status.Keys = RoleOwner, true, n.store.Usage().Keys
		return status
	} else if s.isOffline.Load() {
		status.Role = RoleAnnouncing
	} else if current.Role == replica.RoleOwner {
		// The node is opening or closing.
		status.Role, current.CaughtUpAt = string(replica.RoleStandby), time.Now()
	}
	lag := time.Since(current.CaughtUpAt)
	status.LagSeconds, status.UnappliedCommits = lag.Seconds(), current.UnappliedCommits
	status.IsCaughtUp = current.Role == replica.RoleStandby && current.HasCaughtUp && current.UnappliedCommits == 0 && lag < s.shardOptions.Lease/3
	return status
}

// SetClaimPolicy replaces the policy. It does not end a term.
func (s *Shard) SetClaimPolicy(policy ClaimPolicy) { s.replica.SetClaimPolicy(policy) }

// Wake makes a standby read the log now. A call after the owner's Release saves it one poll.
func (s *Shard) Wake() { s.replica.Wake() }

// Release ends the current term, if there is one, and returns once another process can claim. It interrupts running
// calls and checkpoints the ledger. The policy ClaimWhenFree becomes ClaimOnExpiry, and the shard goes on following.
func (s *Shard) Release(ctx context.Context) error {
	if s.replica.GetClaimPolicy() == ClaimWhenFree {
		s.SetClaimPolicy(ClaimOnExpiry)
	}
	s.mutex.Lock()
	current := s.term
	s.mutex.Unlock()
	if current == nil {
		return nil
	}
	current.end()
	select {
	case <-current.owner.Done():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Blocked is closed once the shard has had to wait, for another process's lease, for its policy or after a failure.
func (s *Shard) Blocked() <-chan struct{} { return s.replica.Blocked() }

// Done is closed once the shard has stopped, after Close or after an error that needs an operator.
func (s *Shard) Done() <-chan struct{} { return s.done }

// Close releases the lease if the shard holds it, closes the keystore, and returns the error that has stopped the shard.
func (s *Shard) Close() error {
	s.stop()
	<-s.done
	return s.err
}
