package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/keysweep/keysweep"
)

const (
	// MaxSampleKeys is the largest count of GET /v1/sample.
	MaxSampleKeys = 100_000

	// maxBatchKeys and maxBatchBytes limit one provide or remove request.
	maxBatchKeys  = 1 << 20
	maxBatchBytes = 128 << 20

	maxConcurrentVerifications = 32

	// queueTimeout is how long a request waits for a concurrencyLimit before it gets 429.
	queueTimeout = 30 * time.Second
	// batchIdleTimeout and syncIdleTimeout bound the time between two reads of a request body.
	batchIdleTimeout = 20 * time.Second
	syncIdleTimeout  = time.Hour
)

var errBatchTooLarge = newStatusError(http.StatusRequestEntityTooLarge,
	"the request exceeds the limit of %d keys or %d MiB; split it into several requests", maxBatchKeys, maxBatchBytes>>20)

// concurrencyLimit is a semaphore with as many permits as its capacity.
type concurrencyLimit chan struct{}

func (l concurrencyLimit) acquirePermit(ctx context.Context) error {
	select {
	case l <- struct{}{}:
		return nil
	case <-time.After(queueTimeout):
		return fmt.Errorf("%w: the request waited %v behind other requests", keysweep.ErrOverloaded, queueTimeout)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l concurrencyLimit) releasePermit() { <-l }

// batchTier limits how many requests may hold more than keyCount keys in memory.
//
// A request acquires the tiers in ascending order as it grows. This bounds
// memory without a Content-Length, cannot deadlock, and lets small requests
// pass large ones that wait.
type batchTier struct {
	keyCount int
	limit    concurrencyLimit
}

func newBatchTiers() []batchTier {
	return []batchTier{
		{0, make(concurrencyLimit, 1024)},
		{1_000, make(concurrencyLimit, 64)},
		{10_000, make(concurrencyLimit, 8)},
		{100_000, make(concurrencyLimit, 2)},
		{250_000, make(concurrencyLimit, 1)},
	}
}

// idleTimeoutReader fails a read of a request body that makes no progress, so
// that a stalled client releases its permits.
type idleTimeoutReader struct {
	body       io.Reader
	controller *http.ResponseController
	timeout    time.Duration
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	if err := r.controller.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	// A deadline that expired after the end of the body would cancel the request's context.
	defer func() { _ = r.controller.SetReadDeadline(time.Time{}) }()
	return r.body.Read(buffer)
}
