package replica

import (
	"bytes"
	"context"
	"crypto/rand"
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
	// maxUnstagedBytes is the size up to which createObject takes one request. Steady ingest must stay below it.
	maxUnstagedBytes = 256 << 10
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
		if attempt == maxAttempts || errors.Is(err, bucket.ErrRejected) || !sleep(ctx, retryDelay) {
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
	create := c.bucket.Create
	if c.stager != nil && len(content) > maxUnstagedBytes {
		create = func(ctx context.Context, name string, content []byte) error {
			c.writes.Add(requestsPerStagedWrite - 1)
			return c.stager.CreateStaged(ctx, name, content)
		}
	}
	return c.repeatCreate(ctx, create, name, content, baseRequestTimeout+time.Duration(len(content))*time.Second/minTransferRate)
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

// checkConditionalWrites refuses a store that lets Create replace an object.
func (c *client) checkConditionalWrites(ctx context.Context) error {
	name := "probes/" + rand.Text()
	err := c.createObject(ctx, name, []byte("first"))
	if err == nil {
		switch err = c.createObject(ctx, name, []byte("second")); {
		case err == nil:
			err = fmt.Errorf("%w: the store ignores If-None-Match, so it cannot exclude a second writer", ErrRefused)
		case errors.Is(err, bucket.ErrExists):
			err = nil
			c.checkStagedWrites(ctx, name, name+"-staged")
		}
		err = errors.Join(err, c.deleteObjects(ctx, []string{name, name + "-staged"}))
	}
	if errors.Is(err, bucket.ErrRejected) {
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	return err
}

// checkStagedWrites sets c.stager if a staged write creates absentName, and does not replace existingName.
func (c *client) checkStagedWrites(ctx context.Context, existingName, absentName string) {
	stager, isStager := c.bucket.(bucket.Stager)
	if !isStager {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, 2*baseRequestTimeout)
	defer cancel()
	create := func(name string) error {
		c.writes.Add(requestsPerStagedWrite)
		return stager.CreateStaged(ctx, name, []byte("staged"))
	}
	if create(absentName) == nil && errors.Is(create(existingName), bucket.ErrExists) {
		c.stager = stager
	}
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
