package daemon

import (
	"context"
	"errors"
	"io/fs"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// BucketConfig configures replication.
type BucketConfig struct {
	// Bucket is nil for a node without one.
	Bucket bucket.Bucket
	Lease  time.Duration
}

func newReplica(config Config, dataDir *DataDir) *replica.Replica {
	return replica.New(replica.Config{
		Bucket: config.Replication.Bucket, Lease: config.Replication.Lease, Logger: config.Announcer.Logger,
		Directory: durable.Directory{FS: config.FS, Path: dataDir.path}, PeerID: dataDir.getPeerID().String(),
	})
}

// markFormatOneBackup precedes the replica's opening of the keystore, which erases the sign of such a backup.
func (c Config) markFormatOneBackup() error {
	return ownership.MarkFormatOneBackup(durable.Directory{FS: c.FS, Path: c.Announcer.DataDir}, keystoreDirectoryName)
}

// Reseed replaces the content of the bucket by the data directory of a stopped node, and returns its key count.
func Reseed(ctx context.Context, config Config) (keyCount int64, err error) {
	if _, err := config.FS.Stat(config.FS.PathJoin(config.Announcer.DataDir, keystoreDirectoryName)); err != nil {
		return 0, err
	}
	dataDir, err := OpenDataDir(config.FS, config.Announcer.DataDir, IdentityOptions{File: config.IdentityFile})
	if err != nil {
		return 0, err
	}
	defer func() { err = errors.Join(err, dataDir.Close()) }()
	if err := config.markFormatOneBackup(); err != nil {
		return 0, err
	}
	return newReplica(config, dataDir).Reseed(ctx)
}

// runReplicated serves the API throughout, and runs a node whenever the process holds the lease.
func (p *process) runReplicated(ctx context.Context) error {
	nodehost.SetStandby(p.host, true)
	announcer, startedAt := newReplica(p.config, p.dataDir), time.Now()
	// A disk error can end the ownership, so its count must outlive the node.
	var pastDiskErrors atomic.Uint64
	standbyHandler := httpapi.NewStandbyHandler(func() node.Stats {
		status := announcer.GetStatus()
		if status.Role == replica.RoleOwner {
			// The node is opening or closing its keystore.
			status.Role = replica.RoleStandby
		}
		return node.Stats{
			PeerID: p.host.ID().String(), Addrs: []string{}, StartedAt: startedAt, IntervalSeconds: p.config.Announcer.Interval.Seconds(),
			BindingLimit: node.LimitStandby, Keys: status.Keys, CatchUpSeconds: -1, CapacityKeys: -1, EstimatedCoverage: -1,
			Replication: describeReplica(status), Totals: node.TotalStats{DiskErrors: pastDiskErrors.Load()},
		}
	}, p.getAPIConfig())
	var current atomic.Pointer[http.Handler]
	current.Store(&standbyHandler)

	group, ctx := errgroup.WithContext(ctx)
	// The last node outlives the API server, so that requests in progress can finish.
	apiStopped := make(chan struct{})
	group.Go(func() error {
		defer close(apiStopped)
		return p.serveAPI(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*current.Load()).ServeHTTP(w, r) }))
	})
	// The process is ready once it is the owner, or knows that it will not be soon.
	printReadyLine := sync.OnceFunc(p.printReadyLine)
	group.Go(func() error {
		select {
		case <-announcer.Blocked():
			printReadyLine()
		case <-ctx.Done():
		}
		return nil
	})
	group.Go(func() error {
		for ctx.Err() == nil {
			owner, err := announcer.Acquire(ctx)
			if errors.Is(err, replica.ErrRefused) {
				return err
			} else if err != nil {
				break
			}
			if err := p.runAsOwner(ctx, announcer, owner, &pastDiskErrors, func(handler http.Handler) {
				current.Store(new(requireLease(owner.CheckLease, handler, standbyHandler)))
				defer current.Store(&standbyHandler)
				printReadyLine()
				select {
				case <-owner.Done():
				case <-apiStopped:
				}
			}); ctx.Err() == nil && isDiskFailure(err) {
				p.config.Announcer.Logger.Error("node has released the lease, because its disk fails", "error", err)
				p.waitForStandbyPoll(ctx)
			} else if err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// runAsOwner runs a node until serve returns, and then gives up the lease. Errors after the loss of the lease are its consequence, and are not returned.
func (p *process) runAsOwner(ctx context.Context, node *replica.Replica, owner *replica.Owner, pastDiskErrors *atomic.Uint64, serve func(http.Handler)) error {
	defer owner.Close()
	err := p.runNode(ctx, owner, func(running nodeWithRetrieval) error {
		nodehost.SetStandby(p.host, false)
		defer nodehost.SetStandby(p.host, true)
		var reporter sync.WaitGroup
		defer reporter.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		reporter.Go(func() {
			for ctx.Err() == nil {
				owner.SetStale(running.Stats().Stale != nil)
				p.waitForStandbyPoll(ctx)
			}
		})
		serve(httpapi.NewHandler(nodeWithReplica{running, node, pastDiskErrors.Load()}, p.getAPIConfig()))
		pastDiskErrors.Add(running.Stats().Totals.DiskErrors)
		return nil
	})
	if owner.CheckLease() != nil {
		return nil
	}
	return err
}

// waitForStandbyPoll waits for long enough that a standby reads the last entry, or until ctx ends.
func (p *process) waitForStandbyPoll(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-time.After(p.config.Replication.Lease / 3):
	}
}

// isDiskFailure reports whether a restore from the bucket, or a later attempt, may resolve err.
func isDiskFailure(err error) bool {
	_, isFileError := errors.AsType[*fs.PathError](err)
	return isFileError || durable.IsFull(err) || errors.Is(err, keystore.ErrCorrupt)
}

// nodeWithReplica is a node whose stats include those of its bucket.
type nodeWithReplica struct {
	nodeWithRetrieval
	replica        *replica.Replica
	pastDiskErrors uint64
}

func (n nodeWithReplica) Stats() node.Stats {
	stats := n.nodeWithRetrieval.Stats()
	stats.Totals.DiskErrors += n.pastDiskErrors
	stats.Replication = describeReplica(n.replica.GetStatus())
	return stats
}

func describeReplica(status replica.Status) *node.ReplicationStats {
	stats := &node.ReplicationStats{Role: string(status.Role), Error: status.Error, Requests: node.BucketRequests(status.Requests)}
	if status.Role != replica.RoleOwner {
		stats.LagSeconds, stats.UnappliedCommits = time.Since(status.CaughtUpAt).Seconds(), status.UnappliedCommits
	}
	return stats
}
