package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/keysweep/keysweep/internal/replication/replica"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

const (
	// A split pauses the calls once a pass over the new commits has taken at most maxCatchUpTime, and for at most splitCommitTimeout.
	maxCatchUpTime     = time.Second
	splitCommitTimeout = 4 * time.Second
	// splitCleanupTimeout bounds the deletion of the objects that a split leaves unused.
	splitCleanupTimeout = 10 * time.Minute
)

// SplitHooks is that of the replica.
type SplitHooks = replica.SplitHooks

// SplitOptions configures Shard.Split.
type SplitOptions struct {
	// Directory is replaced, and receives the data directory of each child under the bits of its scope. The caller deletes it.
	Directory string
	// BitCount is how many bits the children's scopes have more.
	BitCount uint8
	// IsBusy delays the pause of the calls for as long as it returns true.
	IsBusy func() bool
	// OnCommit is called once the split has taken effect, and the children's directories may be moved.
	OnCommit func()
}

// Split replaces the shard by its children during the current term, which it ends. Calls go on until the children are almost complete.
// After an error the shard goes on as before, unless ShardOptions.Split tells that the split has taken effect.
func (s *Shard) Split(ctx context.Context, options SplitOptions) error {
	s.mutex.Lock()
	current := s.term
	s.mutex.Unlock()
	if current == nil {
		return ErrNotOwner
	}
	copyCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(current.ctx, cancel)()
	split, err := current.owner.StartSplit(copyCtx, durable.Directory{FS: s.options.FS, Path: options.Directory}, options.BitCount)
	if err != nil {
		return err
	}
	for isClose := false; err == nil && (!isClose || options.IsBusy()); {
		if isClose {
			time.Sleep(maxCatchUpTime / 10)
		}
		startedAt := time.Now()
		err = errors.Join(split.CatchUp(copyCtx), copyCtx.Err())
		isClose = time.Since(startedAt) <= maxCatchUpTime
	}
	if err == nil {
		err = s.runAfterNode(current, func() error {
			ctx, cancel := context.WithTimeout(ctx, splitCommitTimeout)
			defer cancel()
			return split.Commit(ctx)
		})
	}
	if err == nil {
		options.OnCommit()
	}
	ctx, cancel = context.WithTimeout(ctx, splitCleanupTimeout)
	defer cancel()
	if closeErr := split.Close(ctx); closeErr != nil {
		s.config.Logger.Warn("cannot delete the objects that a split has left unused", "error", closeErr)
	}
	return err
}

// runAfterNode ends current, and calls run once its node has checkpointed the ledger, while the shard still holds the lease.
func (s *Shard) runAfterNode(current *term, run func() error) error {
	result := make(chan error, 1)
	s.mutex.Lock()
	if current.node == nil {
		result <- fmt.Errorf("%w: its term has ended", ErrNotOwner)
	} else {
		current.beforeRelease = func() { result <- run() }
		current.end()
	}
	s.mutex.Unlock()
	return <-result
}
