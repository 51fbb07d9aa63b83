package apiclient

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// maxStreamAttempts bounds how often an upload or a listing is started. The delays between them, which
// double from ownerPollPeriod on, outlast the time for which a failing node may still report itself as the owner.
const maxStreamAttempts = 6

// HasReplicas reports whether the client repeats requests through a failover.
func (c *Client) HasReplicas() bool { return c.replicas != nil }

// CountInterruptedWrites returns how many writes a failover has interrupted so far. The result
// of a repeated write does not count what its interrupted attempts changed.
func (c *Client) CountInterruptedWrites() int64 {
	if !c.HasReplicas() {
		return 0
	}
	return c.replicas.interruptedWrites.Load()
}

// WithRepeatableInput returns a client whose Sync and PutDataset read their keys again after a failover,
// if mayRepeat returns true. Each pass over those keys must start with the first, and must not block.
func (c *Client) WithRepeatableInput(mayRepeat func(cause error) bool) *Client {
	client := *c
	client.mayRepeatInput = mayRepeat
	return &client
}

// waitForNextAttempt reports whether another attempt follows the attemptCount failed ones, after its delay.
func waitForNextAttempt(ctx context.Context, attemptCount int) bool {
	if attemptCount >= maxStreamAttempts {
		return false
	}
	select {
	case <-ctx.Done():
		return false
	case <-time.After(ownerPollPeriod << (attemptCount - 1)):
		return true
	}
}

// repeatUpload calls upload again after a failover, if the input of c is repeatable.
func repeatUpload[T any](ctx context.Context, c *Client, upload func(isRepeat bool) (T, error)) (T, error) {
	for attemptCount := 1; ; attemptCount++ {
		result, err := upload(attemptCount > 1)
		isRepeatable := errors.Is(err, ErrStreamInterrupted) && c.mayRepeatInput != nil
		if !isRepeatable {
			return result, err
		}
		if !waitForNextAttempt(ctx, attemptCount) || !c.mayRepeatInput(err) {
			return result, errors.Join(err, context.Cause(ctx))
		}
	}
}

// listingFilter reports whether a value of a listing is new, over all attempts.
type listingFilter[T any] func(T) bool

// resumeListing requests listing again after a failover within its response, and yields each value once.
func resumeListing[T any](ctx context.Context, c *Client, listing iter.Seq2[T, error], newFilter func() listingFilter[T]) iter.Seq2[T, error] {
	if !c.HasReplicas() {
		return listing
	}
	return func(yield func(T, error) bool) {
		isNew := newFilter()
		for attemptCount := 1; ; attemptCount++ {
			var listingErr error
			for value, err := range listing {
				if listingErr = err; err == nil && isNew(value) && !yield(value, nil) {
					return
				}
			}
			if listingErr == nil {
				return
			}
			if _, isInterrupted := errors.AsType[listingError](listingErr); !isInterrupted || !waitForNextAttempt(ctx, attemptCount) {
				yield(*new(T), listingErr)
				return
			}
		}
	}
}

// listingError is the error of a listing whose response had started.
type listingError struct{ error }

func (e listingError) Unwrap() error { return e.error }

// newKeyFilter relies on the keyspace order of the node's keys, so it remembers only those of one position.
func newKeyFilter() listingFilter[multihash.Multihash] {
	var lastPosition keyspace.Position
	seen := map[string]bool{}
	return func(key multihash.Multihash) bool {
		position := keyspace.Locate(key)
		if position < lastPosition || seen[string(key)] {
			return false
		} else if position > lastPosition {
			clear(seen)
		}
		lastPosition, seen[string(key)] = position, true
		return true
	}
}

// filterByName returns the constructor of a filter for a listing in no order.
func filterByName[T any](getName func(T) string) func() listingFilter[T] {
	return func() listingFilter[T] {
		seen := map[string]bool{}
		return func(value T) bool {
			isNew := !seen[getName(value)]
			seen[getName(value)] = true
			return isNew
		}
	}
}
