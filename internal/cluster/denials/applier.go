package denials

import (
	"context"
	"fmt"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// maxSkippedEntries bounds the entries without keys of a shard that its next owner has to read again.
	maxSkippedEntries = 32
	// keptResults is for how many entries an Applier remembers what they changed.
	keptResults = 1024
)

// Shard is the part of node.Node that applies the log.
type Shard interface {
	DenyLogged(ctx context.Context, keys []multihash.Multihash, index uint64, deniedAt time.Time) (node.DenyResult, error)
	AllowLogged(ctx context.Context, keys []multihash.Multihash, index uint64) (node.AllowResult, error)
	GetDenialLogIndex(ctx context.Context) (uint64, error)
}

// Result is what an entry has changed in a shard. It is zero if an earlier owner has applied the entry.
type Result struct {
	Deny  node.DenyResult
	Allow node.AllowResult
}

// Applier applies the log to a shard during one term of its owner. It is safe for concurrent use.
type Applier struct {
	log   *Log
	shard Shard
	scope keyspace.Prefix

	// lock guards the rest. applied is the last entry that was applied or skipped, and committed the shard's own index.
	lock               chan struct{}
	applied, committed uint64
	results            map[uint64]Result
}

// StartApplier applies every entry that exists. The shard must take no write and send no record before it has returned.
func StartApplier(ctx context.Context, log *Log, shard Shard, scope keyspace.Prefix) (*Applier, error) {
	committed, err := shard.GetDenialLogIndex(ctx)
	if err != nil {
		return nil, err
	}
	head, err := log.ReadHead(ctx)
	if err != nil {
		return nil, err
	} else if head < committed {
		// The shard would ignore the next entries.
		return nil, fmt.Errorf("the bucket's denial log ends at entry %d, but the shard has applied entry %d", head, committed)
	}
	a := &Applier{log: log, shard: shard, scope: scope, lock: make(chan struct{}, 1), applied: committed, committed: committed, results: map[uint64]Result{}}
	_, err = a.ApplyDenials(ctx, head)
	return a, err
}

// ApplyDenials returns once the shard has committed the entries up to index, with the result of that one.
func (a *Applier) ApplyDenials(ctx context.Context, index uint64) (Result, error) {
	if err := lock(ctx, a.lock); err != nil {
		return Result{}, err
	}
	defer func() { <-a.lock }()
	for ; a.applied < index; a.applied++ {
		if err := a.applyEntry(ctx, a.applied+1); err != nil {
			return Result{}, err
		}
	}
	return a.results[index], nil
}

func (a *Applier) applyEntry(ctx context.Context, index uint64) error {
	next, err := a.log.read(ctx, index)
	if err != nil {
		return err
	}
	var result Result
	delete(a.results, index-keptResults)
	switch keys := next.selectKeys(a.scope); {
	case len(keys) == 0 && index-a.committed < maxSkippedEntries:
		return nil
	case next.IsAllow:
		result.Allow, err = a.shard.AllowLogged(ctx, keys, index)
	default:
		result.Deny, err = a.shard.DenyLogged(ctx, keys, index, next.Time)
	}
	if err == nil {
		a.committed, a.results[index] = index, result
	}
	return err
}
