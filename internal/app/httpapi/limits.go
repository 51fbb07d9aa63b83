package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// MaxSampleKeys is the largest count of GET /v1/sample.
	MaxSampleKeys = 100_000

	// maxBatchKeys and maxBatchBytes limit one provide or remove request.
	maxBatchKeys  = 1 << 20
	maxBatchBytes = 128 << 20

	// maxReadOnlyBudgetKeys is the keyBudget of the read-only token.
	maxReadOnlyBudgetKeys = maxBatchKeys / 4

	maxConcurrentVerifications = 32
	// maxConcurrentListings and maxLargeResponses apply to each route whose response holds about one, or several, megabytes.
	maxConcurrentListings = 32
	maxLargeResponses     = 8

	// queueTimeout is how long a request waits for a concurrencyLimit or the keyBudget before it gets 429.
	queueTimeout = 30 * time.Second
)

var errBatchTooLarge = newStatusError(http.StatusRequestEntityTooLarge,
	"the request exceeds the limit of %d keys or %d MiB; split it into several requests", maxBatchKeys, maxBatchBytes>>20)

var errQueueTimeout = newQueueTimeoutError(queueTimeout)

func newQueueTimeoutError(timeout time.Duration) error {
	return fmt.Errorf("%w: the request waited %v behind other requests", node.ErrOverloaded, timeout)
}

// concurrencyLimit is a semaphore with as many permits as its capacity.
type concurrencyLimit chan struct{}

func (l concurrencyLimit) acquirePermit(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-time.After(queueTimeout):
		return errQueueTimeout
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l concurrencyLimit) releasePermit() { <-l }

func newRoleLimits(requestCount int) perRole[concurrencyLimit] {
	return perRole[concurrencyLimit]{make(concurrencyLimit, requestCount), make(concurrencyLimit, requestCount), make(concurrencyLimit, requestCount)}
}

// limitConcurrency returns a handler that runs next for at most requestCount requests of each role at a time.
func limitConcurrency(requestCount int, next handlerFunc) handlerFunc {
	limits := newRoleLimits(requestCount)
	return func(w http.ResponseWriter, r *http.Request) error {
		limit := limits.selectValue(r.Context())
		if err := limit.acquirePermit(r.Context()); err != nil {
			return err
		}
		defer limit.releasePermit()
		return next(w, r)
	}
}
