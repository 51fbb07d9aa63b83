package replica

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// baseRequestTimeout bounds a request, apart from the transfer of its content at minTransferRate bytes per second.
	baseRequestTimeout = 4 * time.Second
	minTransferRate    = 256 << 10
	// bulkRequestTimeout bounds a request that no call waits for.
	bulkRequestTimeout = 2 * time.Minute
	retryDelay         = 100 * time.Millisecond
	maxAttempts        = 4
	// throttledRetryDelay exceeds the second that R2 and GCS require between two writes to one name.
	throttledRetryDelay = 1100 * time.Millisecond
	// createObject takes one request for the bytes that stagingTransferRate, in bytes per second, carries within the write
	// latency, bounded by minStagingThreshold and maxStagingThreshold. A commit of steady ingest grows with the latency too, and stays far below.
	stagingTransferRate = 40 << 20
	minStagingThreshold = 256 << 10
	maxStagingThreshold = 4 << 20
	// maxUnstagedPacketBytes is the content that arrives with the headers of its request, so that its upload cannot stall.
	maxUnstagedPacketBytes = 1 << 10
	// requestsPerStagedWrite is the requests of one bucket.Stager.CreateStaged.
	requestsPerStagedWrite = 3
)

// RequestCounts counts the requests to the bucket since the start of the process.
type RequestCounts struct {
	Writes, Reads, Lists, Deletes, Failures uint64
}

// client adds timeouts, retries and counters to a bucket.
type client struct {
	bucket                                  bucket.Bucket
	writes, reads, lists, deletes, failures atomic.Uint64
	// stager is nil unless checkStagedWrites has found that bucket honours the condition of a staged write.
	stager bucket.Stager
	// isPaced tells that commits wait for Config.Store.MinCommitInterval, which hides the round trips of staging. checkStagedWrites then
	// sets stagesAllUploads if a stalled upload may block its name. Otherwise only large content is staged: see journal/design/shards.md.
	isPaced, stagesAllUploads bool
	// writeLatency is the moving average of the duration of one write request, in nanoseconds.
	writeLatency atomic.Int64
	// probePrefix is the same in each attempt of checkStore, so that failed attempts leave no growing set of objects.
	probePrefix string
}

func (c *client) getCounts() RequestCounts {
	return RequestCounts{c.writes.Load(), c.reads.Load(), c.lists.Load(), c.deletes.Load(), c.failures.Load()}
}

func isAnswer(err error) bool {
	return err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrExists)
}

// runRequest makes up to maxAttempts attempts. It triples timeout after each one that exceeds it, so that a transfer on a slow link ends.
func (c *client) runRequest(ctx context.Context, counter *atomic.Uint64, timeout time.Duration, request func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		counter.Add(1)
		attemptCtx, cancel := context.WithTimeout(ctx, timeout)
		err := request(attemptCtx)
		if attemptCtx.Err() != nil {
			timeout *= 3
		}
		cancel()
		if isAnswer(err) || ctx.Err() != nil {
			return err
		}
		c.failures.Add(1)
		delay := retryDelay
		if errors.Is(err, bucket.ErrThrottled) {
			delay = throttledRetryDelay
		}
		if attempt == maxAttempts || errors.Is(err, bucket.ErrRejected) || !sleep(ctx, delay) {
			return err
		}
	}
}

// getObject starts with a timeout that suits a small object, so that a lost connection costs a standby little time.
func (c *client) getObject(ctx context.Context, name string) ([]byte, error) {
	return c.getObjectWithin(ctx, name, baseRequestTimeout)
}

// getObjectWithin gives the first attempt timeout.
func (c *client) getObjectWithin(ctx context.Context, name string, timeout time.Duration) (content []byte, err error) {
	err = c.runRequest(ctx, &c.reads, timeout, func(ctx context.Context) (err error) {
		content, err = c.bucket.Get(ctx, name)
		return err
	})
	return content, err
}

// createObject returns nil if the object has content afterwards, and an error that wraps bucket.ErrExists if it has another.
// It stages large content, so that a partition during the upload does not block another process that needs name.
func (c *client) createObject(ctx context.Context, name string, content []byte) error {
	isStaged := c.stager != nil && len(content) > c.getStagingThreshold()
	create := func(ctx context.Context, name string, content []byte) (err error) {
		startedAt := time.Now()
		if isStaged {
			c.writes.Add(requestsPerStagedWrite - 1)
			if err = c.stager.CreateStaged(ctx, name, content); err == nil {
				c.recordWriteLatency(time.Since(startedAt) / requestsPerStagedWrite)
			}
		} else if err = c.bucket.Create(ctx, name, content); err == nil && len(content) <= minStagingThreshold {
			c.recordWriteLatency(time.Since(startedAt))
		}
		return err
	}
	return c.repeatCreate(ctx, create, name, content, baseRequestTimeout+time.Duration(len(content))*time.Second/minTransferRate)
}

func (c *client) getStagingThreshold() int {
	if c.stagesAllUploads {
		return maxUnstagedPacketBytes
	}
	threshold := int(time.Duration(c.writeLatency.Load()).Seconds() * stagingTransferRate)
	return min(max(threshold, minStagingThreshold), maxStagingThreshold)
}

// recordWriteLatency may lose one of two concurrent samples.
func (c *client) recordWriteLatency(sample time.Duration) {
	const sampleWeight = 4
	average := cmp.Or(c.writeLatency.Load(), int64(sample))
	c.writeLatency.Store(average + (int64(sample)-average)/sampleWeight)
}

// createObjectWithin is createObject for a name that no other process writes. It gives the first attempt timeout.
func (c *client) createObjectWithin(ctx context.Context, name string, content []byte, timeout time.Duration) error {
	return c.repeatCreate(ctx, c.bucket.Create, name, content, timeout)
}

func (c *client) repeatCreate(ctx context.Context, create func(context.Context, string, []byte) error, name string, content []byte, timeout time.Duration) error {
	for {
		err := c.runRequest(ctx, &c.writes, timeout, func(ctx context.Context) error { return create(ctx, name, content) })
		if !errors.Is(err, bucket.ErrExists) {
			return err
		}
		// An earlier attempt may have succeeded without a reply.
		switch existing, getErr := c.getObjectWithin(ctx, name, timeout); {
		case errors.Is(getErr, bucket.ErrNotFound):
		case getErr != nil || bytes.Equal(existing, content):
			return getErr
		default:
			return err
		}
	}
}

func (c *client) listPage(ctx context.Context, prefix, after string, limit int) (names []string, err error) {
	err = c.runRequest(ctx, &c.lists, 4*baseRequestTimeout, func(ctx context.Context) (err error) {
		names, err = c.bucket.List(ctx, prefix, after, limit)
		return err
	})
	return names, err
}

func (c *client) listObjects(ctx context.Context, prefix string) ([]string, error) {
	return c.listObjectsAfter(ctx, prefix, "")
}

func (c *client) listObjectsAfter(ctx context.Context, prefix, after string) (names []string, err error) {
	for ; ; after = names[len(names)-1] {
		page, err := c.listPage(ctx, prefix, after, bucket.MaxBatchSize)
		if names = append(names, page...); err != nil || len(page) < bucket.MaxBatchSize {
			return names, err
		}
	}
}

func (c *client) deleteObjects(ctx context.Context, names []string) error {
	for len(names) > 0 {
		batch := names[:min(len(names), bucket.MaxBatchSize)]
		if err := c.runRequest(ctx, &c.deletes, bulkRequestTimeout, func(ctx context.Context) error { return c.bucket.Delete(ctx, batch) }); err != nil {
			return err
		}
		names = names[len(batch):]
	}
	return nil
}

// getLatestJSON decodes the last object under prefix into value. It returns bucket.ErrNotFound only if there is none.
func (c *client) getLatestJSON(ctx context.Context, prefix string, value any) error {
	names, err := c.listObjects(ctx, prefix)
	if err != nil {
		return err
	} else if len(names) == 0 {
		return fmt.Errorf("list %s: %w", prefix, bucket.ErrNotFound)
	}
	return c.getListedJSON(ctx, names[len(names)-1], value)
}

func (c *client) getListedJSON(ctx context.Context, name string, value any) error {
	content, err := c.getObject(ctx, name)
	if errors.Is(err, bucket.ErrNotFound) {
		return fmt.Errorf("%s was pruned after it was listed", name)
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(content, value); err != nil {
		return fmt.Errorf("%w: decode %s: %w", errDamagedObject, name, err)
	}
	return nil
}

func (c *client) createJSON(ctx context.Context, name string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return c.createObject(ctx, name, content)
}

// sleep waits for duration, and returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
