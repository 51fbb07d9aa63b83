package replica

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// errUnsupportedStore is wrapped by the error for a store that lacks a property of bucket.Bucket.
var errUnsupportedStore = errors.New("unsupported store")

// checkStore returns an error that wraps ErrRefused if the store cannot hold a log, and enables staged writes if it honours their condition.
func (c *client) checkStore(ctx context.Context) error {
	c.probePrefix = cmp.Or(c.probePrefix, "probes/"+rand.Text()+"-")
	// The listing comes first, because a URL that addresses the wrong bucket accepts writes, and no deletes.
	var leftovers []string
	err := c.runRequest(ctx, &c.lists, baseRequestTimeout, func(ctx context.Context) (err error) {
		leftovers, err = c.bucket.List(ctx, c.probePrefix, "", bucket.MaxBatchSize)
		return err
	})
	if err == nil {
		err = c.deleteObjects(ctx, leftovers)
	}
	if err == nil {
		first, second, staged := c.probePrefix+"1", c.probePrefix+"2", c.probePrefix+"3"
		if err = c.checkWritesAndListings(ctx, first, second); err == nil {
			c.checkStagedWrites(ctx, first, staged)
		}
		err = cmp.Or(err, c.deleteObjects(ctx, []string{first, second, staged}))
	}
	if !errors.Is(err, errUnsupportedStore) && !errors.Is(err, bucket.ErrRejected) {
		return err
	}
	if name, hasName := c.bucket.(fmt.Stringer); hasName {
		err = fmt.Errorf("%s: %w", name, err)
	}
	return fmt.Errorf("%w: %w", ErrRefused, err)
}

// checkWritesAndListings creates the objects first and second, whose names are in that order.
func (c *client) checkWritesAndListings(ctx context.Context, first, second string) error {
	for _, name := range []string{second, first} {
		if err := c.createObject(ctx, name, []byte("first")); err != nil {
			return fmt.Errorf("write with If-None-Match: %w", err)
		}
	}
	for _, listing := range []struct {
		after    string
		expected []string
	}{{"", []string{first, second}}, {first, []string{second}}} {
		if names, err := c.listObjectsAfter(ctx, c.probePrefix, listing.after); err != nil {
			return err
		} else if !slices.Equal(names, listing.expected) {
			return fmt.Errorf("%w: the listing after %q is %q, expected %q; listings must be ordered, strongly consistent and honour start-after",
				errUnsupportedStore, listing.after, names, listing.expected)
		}
	}
	switch err := c.createObject(ctx, second, []byte("second")); {
	case err == nil:
		return fmt.Errorf("%w: the store ignores If-None-Match, so it cannot exclude a second writer", errUnsupportedStore)
	case !errors.Is(err, bucket.ErrExists):
		return err
	}
	return nil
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
		c.stager, c.stagesAllUploads = stager, c.isPaced && bucket.MayBlockDuringUpload(ctx, c.bucket)
	}
}
