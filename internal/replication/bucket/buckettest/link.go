package buckettest

import (
	"bytes"
	"context"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// Link is a bucket.Bucket whose requests to Target pass through Intercept.
type Link struct {
	Target bucket.Bucket
	// Intercept decides whether and when send is called, which may be after Intercept has returned an error.
	Intercept func(ctx context.Context, send func() error) error
}

func sendThrough[T any](ctx context.Context, l Link, request func() (T, error)) (result T, err error) {
	results := make(chan T, 1)
	err = l.Intercept(ctx, func() error {
		result, err := request()
		results <- result
		return err
	})
	if err == nil {
		result = <-results
	}
	return result, err
}

// Get implements bucket.Bucket.
func (l Link) Get(ctx context.Context, name string) ([]byte, error) {
	return sendThrough(ctx, l, func() ([]byte, error) { return l.Target.Get(ctx, name) })
}

// Create implements bucket.Bucket.
func (l Link) Create(ctx context.Context, name string, content []byte) error {
	content = bytes.Clone(content)
	return l.Intercept(ctx, func() error { return l.Target.Create(ctx, name, content) })
}

// List implements bucket.Bucket.
func (l Link) List(ctx context.Context, prefix, after string, limit int) ([]string, error) {
	return sendThrough(ctx, l, func() ([]string, error) { return l.Target.List(ctx, prefix, after, limit) })
}

// Delete implements bucket.Bucket.
func (l Link) Delete(ctx context.Context, names []string) error {
	return l.Intercept(ctx, func() error { return l.Target.Delete(ctx, names) })
}
