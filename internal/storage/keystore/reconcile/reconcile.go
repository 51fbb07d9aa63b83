// Package reconcile makes the plain keys of a keystore equal to a list: a sync.
//
// A Plan sorts the list by partition and merges it with the saved keys. It is then applied in batches.
// Calls that are committed meanwhile become overrides, which the plan leaves alone.
package reconcile

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
	"github.com/keysweep/keysweep/internal/storage/keystore/memtable"
)

var (
	// ErrInProgress is returned by Reconciler.Plan while another plan is open.
	ErrInProgress = fmt.Errorf("%w: another sync is in progress", base.ErrOverloaded)
	// ErrStartLost is returned for a sync that could undo a call that was confirmed since its start.
	ErrStartLost = errors.New("the node cannot tell which keys were provided or removed since the sync started")
)

// Keys is the saved keys of a keystore.
type Keys interface {
	// CheckOpen returns an error once the keystore is closing.
	CheckOpen() error
	// LocateKey returns the position of key, or why the keystore cannot save it.
	LocateKey(key []byte) (keyspace.Position, error)
	// GetView returns the state after the last commit.
	GetView() *memtable.View
	GetStatus() catalog.Status
	// SubmitSync commits request for the keys of batch, except those that CommitFilter.AllowChange refuses.
	SubmitSync(ctx context.Context, batch Batch, request *catalog.Request) error
	// RunBetweenCommits calls run while no commit is in progress.
	RunBetweenCommits(run func())
	// WaitForFlushes keeps a bulk write that starts at position from filling the write buffer.
	WaitForFlushes(ctx context.Context, position keyspace.Position)
	// YieldBulk lets small calls run.
	YieldBulk()
}

// Disk is the health of a keystore's disk.
type Disk interface {
	// MeasureUnreservedBytes returns the free space beyond the keystore's reserve.
	MeasureUnreservedBytes() int64
	// CheckSpace returns an error that wraps base.ErrDiskFull if a temporary file may not grow. With mayUseReserve it leaves only the space for removals.
	CheckSpace(mayUseReserve bool) error
	// CheckNoSalvage returns base.ErrSalvaged if a salvage after those in known has run or is due.
	CheckNoSalvage(known *base.PartitionCommits) error
	// ClearDamage forgets all damage, unless CheckNoSalvage fails.
	ClearDamage(known *base.PartitionCommits) error
}

// Replicas is what a keystore shares with its replicas.
type Replicas interface {
	// ConfirmLatest returns nil if no other replica has made a commit.
	ConfirmLatest() error
	// ReadSyncMarker returns the last value of WriteSyncMarker, on any replica.
	ReadSyncMarker() (string, error)
	WriteSyncMarker(id string) error
}

// Core is what a sync needs of a keystore.
type Core interface {
	Keys
	Disk
	Replicas
}

// Batch is sorted, distinct keys. The sequence of each entry is what the tables held when its partition's flushed commit was as recorded here.
type Batch struct {
	Keys           memtable.SortedRun
	FlushedCommits base.PartitionCommits
}

// Config configures New.
type Config struct {
	Layout base.Layout
	// Scratch gets the sort files, of which SortBytes stay in memory.
	Scratch   durable.Directory
	SortBytes int
	// BatchKeys is how many keys a sync commits at once.
	BatchKeys    int
	IsReplicated bool
	Logger       *slog.Logger
}

// Reconciler runs the syncs of one keystore, one at a time. It is safe for concurrent use.
type Reconciler struct {
	core    Core
	catalog *catalog.Catalog
	config  Config
	// active is replaced only between commits.
	active atomic.Pointer[Plan]
	marker restartMarker
	// seed is that of all fingerprints.
	seed   maphash.Seed
	recent recentCalls
}

// New returns a Reconciler for the keystore core, whose catalog is holds.
func New(core Core, holds *catalog.Catalog, config Config) *Reconciler {
	return &Reconciler{
		core: core, catalog: holds, config: config, marker: restartMarker{replicas: core, lock: make(chan struct{}, 1)},
		seed: maphash.MakeSeed(), recent: recentCalls{unknownUntil: time.Now()},
	}
}

// IsRunning reports whether a Plan is open.
func (r *Reconciler) IsRunning() bool { return r.active.Load() != nil }
