package router

import (
	"context"
	"errors"
	"fmt"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/node"
)

var (
	// ErrUnavailable is wrapped if no owner of a shard has answered in time. It also matches node.ErrOverloaded.
	ErrUnavailable = fmt.Errorf("%w: a shard has no reachable owner", node.ErrOverloaded)
	// ErrPartial is wrapped if a write has failed at a shard that may still have applied it.
	ErrPartial = errors.New("the call may be applied in part, and is safe to repeat")
	// ErrUnsupported is wrapped by the calls that only a single node has.
	ErrUnsupported = errors.New("not supported by a cluster")

	// errNotHeld means that the member has no node of the shard, so the call did not start.
	errNotHeld = errors.New("the member does not own the shard")
)

// WriteError is the error of a write that did not succeed at every shard.
type WriteError struct {
	// AppliedKeys counts the keys of the shards that have confirmed the write, and ChangedKeys those of them that it changed.
	AppliedKeys, ChangedKeys int64
	cause                    error
}

func (e *WriteError) Error() string {
	if e.AppliedKeys == 0 {
		return e.cause.Error()
	}
	return fmt.Sprintf("%v (other shards have applied %d keys)", e.cause, e.AppliedKeys)
}

func (e *WriteError) Unwrap() error { return e.cause }

// errorKind is an error of a shard that keeps its identity between members.
type errorKind struct {
	// code is part of the protocol.
	code  string
	cause error
	// isRetried errors pass with another attempt or another owner.
	isRetried bool
	// mayHaveApplied is false if the write has changed nothing.
	mayHaveApplied bool
}

// errorKinds lists each error before any that it wraps.
var errorKinds = []errorKind{
	{code: "not-held", cause: errNotHeld, isRetried: true},
	{code: "deadline", cause: context.DeadlineExceeded, isRetried: true},
	{code: "not-owner", cause: node.ErrNotOwner, isRetried: true, mayHaveApplied: true},
	{code: "closed", cause: node.ErrClosed, isRetried: true, mayHaveApplied: true},
	{code: "canceled", cause: context.Canceled, isRetried: true, mayHaveApplied: true},
	{code: "sync-start-lost", cause: node.ErrSyncStartLost},
	{code: "sync-in-progress", cause: node.ErrSyncInProgress},
	{code: "interrupted", cause: datasets.ErrInterrupted},
	{code: "dataset-removed", cause: node.ErrDatasetRemoved},
	{code: "dataset-changed", cause: node.ErrDatasetChanged},
	{code: "backlog", cause: node.ErrBacklog},
	{code: "capacity", cause: node.ErrCapacity},
	{code: "disk-full", cause: node.ErrDiskFull},
	{code: "overloaded", cause: node.ErrOverloaded},
	{code: "invalid-key", cause: node.ErrInvalidKey},
}

// shardError is an error that a shard has returned to any member.
type shardError struct {
	Code, Message string
}

func newShardError(err error) *shardError {
	for _, kind := range errorKinds {
		if errors.Is(err, kind.cause) {
			return &shardError{kind.code, err.Error()}
		}
	}
	return &shardError{Message: err.Error()}
}

func (e *shardError) getKind() errorKind {
	for _, kind := range errorKinds {
		if kind.code == e.Code {
			return kind
		}
	}
	return errorKind{mayHaveApplied: true}
}

func (e *shardError) Error() string { return e.Message }
func (e *shardError) Unwrap() error { return e.getKind().cause }
