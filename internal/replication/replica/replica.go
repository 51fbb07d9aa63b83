// Package replica keeps a node's keystore and ledger in a bucket, and elects the one process that may write to them.
//
// The bucket holds a log of numbered entries, each created by a conditional write. Whoever wrote the last claim is the
// owner, and its next write fails once another claim has taken that index. Leases only decide when a claim is
// attempted and when an owner stops announcing, so no acknowledgement depends on a clock.
package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// DefaultLease is the default of Config.Lease.
const DefaultLease = 15 * time.Second

var (
	// ErrRefused is wrapped by the errors for a disk or a bucket that needs an operator.
	ErrRefused = errors.New("cannot use the bucket")
	// errGap means that the log no longer continues the disk.
	errGap = errors.New("the log has a gap")
	// errOtherWriter means that the log's version of the disk's last commit may not be the disk's.
	errOtherWriter   = errors.New("the disk's last commit is not known to be the log's")
	errNotSeeded     = errors.New("no other process has seeded the bucket yet")
	errDamagedObject = errors.New("the bucket has a damaged object")
)

// Config configures a Replica.
type Config struct {
	Bucket bucket.Bucket
	// Directory is the locked data directory.
	Directory durable.Directory
	PeerID    string
	// Cluster identifies the cluster whose shard the bucket holds. It is empty for a single node.
	Cluster string
	// Lease is how long the log must be unchanged before another process claims it.
	Lease  time.Duration
	Logger *slog.Logger
	// Store is the options of the keystore, without FS, Logger and Replicator.
	Store keystore.Options
	// WaitForDownload, unless nil, is called concurrently with the size of each downloaded chunk of a snapshot, and may block to pace the restore.
	WaitForDownload func(ctx context.Context, byteCount int) error
	// CatchUpReads, unless nil, is the result of NewCatchUpReads that the replicas of a process share.
	CatchUpReads *semaphore.Weighted
	// OnRoleChange, unless nil, is called after Status.Role has changed. It must not block.
	OnRoleChange func()
	// Split is set for a shard of a cluster.
	Split SplitHooks

	// limits replaces defaultLimits in tests.
	limits limits
}

type limits struct {
	// A snapshot is due once the log since the last one has minSnapshotBytes or minSnapshotEntries. Both grow with the store.
	minSnapshotBytes   int64
	minSnapshotEntries uint64
	// A standby applies commits at the end of the log, or once they have applyBytes. Other entries wait for at most applyDelay.
	applyBytes int
	applyDelay time.Duration
	chunkBytes int
	// ledgerPartBytes bounds how long a ledger checkpoint delays a commit.
	ledgerPartBytes int
}

var defaultLimits = limits{
	minSnapshotBytes: 256 << 20, minSnapshotEntries: 20_000, applyBytes: 64 << 20, applyDelay: 30 * time.Second,
	chunkBytes: 8 << 20, ledgerPartBytes: 512 << 10,
}

// Role is what a Replica does at present.
type Role string

// The values of Role.
const (
	// RoleWaiting is a replica that cannot read the bucket or update its disk.
	RoleWaiting   Role = "waiting"
	RoleSeeding   Role = "seeding"
	RoleRestoring Role = "restoring"
	RoleStandby   Role = "standby"
	RoleOwner     Role = "owner"
)

// Status describes a Replica.
type Status struct {
	Role Role
	// Error is the last failure of a replica in RoleWaiting.
	Error string
	// CaughtUpAt is when the replica last knew that it had read the whole log.
	CaughtUpAt time.Time
	// HasCaughtUp tells that it has done so since its last change of role. CaughtUpAt is at first the start of the process.
	HasCaughtUp bool
	// UnappliedCommits counts the commits that a standby has read, and not yet written to its disk.
	UnappliedCommits uint64
	// Keys and Commit are the key count of the disk and the last commit that the replica has seen. An owner does not update them.
	Keys     int64
	Commit   keystore.Sequence
	Requests RequestCounts
}

// Replica is one process's part in the protocol. Acquire and Reseed must not overlap each other or an open Owner.
type Replica struct {
	config Config
	client *client
	writer uint64
	// hasCheckedBucket and hasSeenHistory stay set.
	hasCheckedBucket, hasSeenHistory bool
	// hasReadError is set from a failed read of an owner until the keystore is verified or replaced.
	hasReadError bool
	// original is a replaced keystore with commits that the restored one has not read from the log yet. Its path may be empty.
	original original
	// failedClaimAfter is the end of the log at the last failed claim. The replica stays in RoleWaiting while the log ends there.
	failedClaimAfter position
	// corruptSnapshots has the error of each snapshot that was downloaded and does not open.
	corruptSnapshots map[position]error
	// needsFullSnapshot is set from a failed restore until a snapshot that reuses no chunk.
	needsFullSnapshot atomic.Bool

	// uploadSlots has smallUploadConcurrency slots for the files of snapshots. The children of a split share their parent's.
	uploadSlots *semaphore.Weighted

	// firstKeyCount orders countDiskKeys before every other opening of the keystore.
	firstKeyCount sync.Once

	// policy is a ClaimPolicy.
	policy       atomic.Int32
	wakeRequests chan struct{}
	blocked      chan struct{}
	markBlocked  func()

	mutex  sync.Mutex
	status Status
}

// New returns a Replica. It touches neither the disk nor the bucket.
func New(config Config) *Replica {
	if config.limits == (limits{}) {
		config.limits = defaultLimits
	}
	r := &Replica{config: config, client: &client{bucket: config.Bucket, isPaced: config.Store.MinCommitInterval > 0}, writer: rand.Uint64(), blocked: make(chan struct{})}
	r.status, r.markBlocked = Status{Role: RoleWaiting, CaughtUpAt: time.Now()}, sync.OnceFunc(func() { close(r.blocked) })
	r.corruptSnapshots, r.wakeRequests = map[position]error{}, make(chan struct{}, 1)
	r.uploadSlots = semaphore.NewWeighted(smallUploadConcurrency)
	return r
}

// Blocked is closed once Acquire has had to wait, for another process's lease or after a failure.
func (r *Replica) Blocked() <-chan struct{} { return r.blocked }

// GetStatus returns the current status without blocking.
func (r *Replica) GetStatus() Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	status := r.status
	status.Requests = r.client.getCounts()
	return status
}

func (r *Replica) updateStatus(update func(*Status)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.status)
}

// setRole logs a change of role. cause is the failure that leads to RoleWaiting, and nil otherwise.
func (r *Replica) setRole(role Role, cause error) {
	var hasChanged bool
	r.updateStatus(func(status *Status) {
		hasChanged = role != status.Role
		status.HasCaughtUp = status.HasCaughtUp && !hasChanged
		if cause != nil && status.Error == "" {
			r.config.Logger.Error("node announces nothing until it has the bucket's lease", "error", cause)
		} else if role != status.Role {
			r.config.Logger.Info("replication role changed", "role", role)
		}
		if status.Role == RoleOwner {
			status.CaughtUpAt = time.Now()
		}
		if status.Role, status.Error = role, ""; cause != nil {
			status.Error = cause.Error()
			r.markBlocked()
		}
	})
	if hasChanged && r.config.OnRoleChange != nil {
		r.config.OnRoleChange()
	}
}

func (r *Replica) getPollPeriod() time.Duration { return min(r.config.Lease/15, time.Second) }

// Acquire opens the keystore, keeps it up to date until the ClaimPolicy allows it to take the lease, and then does.
// The owner's keystore has every commit of the bucket. Acquire fails only if ctx ends, or with ErrRefused.
// For a shard that has been split it calls SplitHooks.OnSplit, and waits for the end of ctx.
func (r *Replica) Acquire(ctx context.Context) (*Owner, error) {
	var fullDiskDelay time.Duration
	for {
		owner, err := r.tryAcquire(ctx)
		switch {
		case errors.Is(err, ErrRefused) && r.hasBeenSplit(ctx):
			// The pruning after a split can look like a bucket that has lost entries.
		case err == nil || errors.Is(err, ErrRefused):
			return owner, err
		case errors.Is(err, errSplit):
			r.setRole(RoleWaiting, nil)
			<-ctx.Done()
		case errors.Is(err, errSeedLost):
			continue
		case errors.Is(err, errNotSeeded):
			r.setRole(RoleWaiting, nil)
			r.markBlocked()
		case ctx.Err() == nil:
			r.setRole(RoleWaiting, err)
		}
		// Each attempt opens the keystore, and may download a snapshot until the disk is full again.
		if fullDiskDelay = min(2*fullDiskDelay+r.getPollPeriod(), 2*r.config.Lease); !durable.IsFull(err) {
			fullDiskDelay = 0
		}
		if !r.waitForPoll(ctx, max(r.getPollPeriod(), fullDiskDelay)) {
			return nil, ctx.Err()
		}
	}
}

func (r *Replica) tryAcquire(ctx context.Context) (*Owner, error) {
	// A slow or failed first connection must not leave Status.Keys at 0. A fast one opens the keystore next.
	timer := time.AfterFunc(r.config.Lease/5, func() { r.firstKeyCount.Do(r.countDiskKeys) })
	current, err := r.connect(ctx)
	timer.Stop()
	r.firstKeyCount.Do(func() {
		if err != nil && !errors.Is(err, ErrRefused) && ctx.Err() == nil {
			r.countDiskKeys()
		}
	})
	if err == nil && current.Number == 0 {
		if r.hasSeenHistory {
			return nil, errors.New(`the bucket has become empty; stop its nodes, and run "keysweep reseed" on the latest disk`)
		} else if r.GetClaimPolicy() == ClaimNever {
			return nil, errNotSeeded
		}
		current, err = r.seed(ctx, current)
	}
	if err != nil {
		return nil, err
	}
	if r.hasSeenHistory = true; current.Children != nil {
		return nil, cmp.Or(r.finishSplit(ctx, current, current.Children), errSplit)
	}
	f := &follower{Replica: r, history: current}
	defer f.closeStore()
	if err := f.openDisk(ctx); err != nil {
		return nil, err
	}
	return f.followLog(ctx)
}

// connect returns the bucket's current history.
func (r *Replica) connect(ctx context.Context) (history, error) {
	if !r.hasCheckedBucket {
		if err := r.client.checkStore(ctx); err != nil {
			return history{}, err
		}
		r.hasCheckedBucket = true
	}
	return r.readHistory(ctx)
}
