package daemon

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/network/nodehost"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// BucketConfig configures replication.
type BucketConfig struct {
	// Bucket is nil for a node without one.
	Bucket bucket.Bucket
	Lease  time.Duration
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
	return replica.New(replica.Config{
		Bucket: config.Replication.Bucket, Lease: config.Replication.Lease, Logger: config.Announcer.Logger,
		Directory: durable.Directory{FS: config.FS, Path: dataDir.path}, PeerID: dataDir.getPeerID().String(),
	}).Reseed(ctx)
}

// runReplicated serves the API throughout, and runs a node whenever the process holds the lease.
func (p *process) runReplicated(ctx context.Context) error {
	nodehost.SetStandby(p.host, true)
	var shard *node.Shard
	isStarted, startedAt := make(chan struct{}), time.Now()
	// A disk error can end the ownership, so its count must outlive the node.
	var pastDiskErrors atomic.Uint64
	standbyHandler := httpapi.NewStandbyHandler(func() node.Stats {
		status := shard.GetStatus()
		if status.Role == node.RoleOwner {
			// The node's handler is not installed yet.
			status.Role = string(replica.RoleStandby)
		}
		return node.Stats{
			PeerID: p.host.ID().String(), Addrs: []string{}, StartedAt: startedAt, IntervalSeconds: p.config.Announcer.Interval.Seconds(),
			BindingLimit: node.LimitStandby, Keys: status.Keys, CatchUpSeconds: -1, CapacityKeys: -1, EstimatedCoverage: -1,
			Replication: &status.ReplicationStats, Totals: node.TotalStats{DiskErrors: pastDiskErrors.Load()},
		}
	}, p.getAPIConfig())
	var current atomic.Pointer[http.Handler]
	current.Store(&standbyHandler)
	// The process is ready once it is the owner, or knows that it will not be soon.
	printReadyLine := sync.OnceFunc(p.printReadyLine)

	serveTerm := func(ctx context.Context, announcer *node.Node) error {
		<-isStarted
		return p.serveNode(ctx, announcer, func(running nodeWithRetrieval) error {
			nodehost.SetStandby(p.host, false)
			defer nodehost.SetStandby(p.host, true)
			handler := httpapi.NewHandler(nodeWithShard{running, shard, pastDiskErrors.Load()}, p.getAPIConfig())
			current.Store(new(requireLease(announcer.CheckLease, handler, standbyHandler)))
			defer current.Store(&standbyHandler)
			printReadyLine()
			<-ctx.Done()
			pastDiskErrors.Add(running.Stats().Totals.DiskErrors)
			return nil
		})
	}
	shard = node.StartShard(p.config.Announcer, p.getNodeOptions(), node.ShardOptions{Bucket: p.config.Replication.Bucket, Lease: p.config.Replication.Lease, Serve: serveTerm})
	close(isStarted)

	ctx, cancel := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() {
		select {
		case <-shard.Blocked():
			printReadyLine()
		case <-ctx.Done():
		}
	})
	watchers.Go(func() {
		select {
		case <-shard.Done():
			cancel()
		case <-ctx.Done():
			shard.SetClaimPolicy(node.ClaimNever)
		}
	})
	// The last node outlives the API server, so that requests in progress can finish.
	err := p.serveAPI(ctx, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { (*current.Load()).ServeHTTP(w, r) }))
	cancel()
	watchers.Wait()
	return errors.Join(shard.Close(), err)
}

// nodeWithShard is a node whose stats include those of its bucket.
type nodeWithShard struct {
	nodeWithRetrieval
	shard          *node.Shard
	pastDiskErrors uint64
}

func (n nodeWithShard) Stats() node.Stats {
	stats := n.nodeWithRetrieval.Stats()
	stats.Totals.DiskErrors += n.pastDiskErrors
	stats.Replication = new(n.shard.GetStatus().ReplicationStats)
	return stats
}
