// Package bucket is the contract between replication and an object store.
package bucket

import (
	"context"
	"errors"
)

var (
	// ErrNotFound is wrapped by Get for an absent object.
	ErrNotFound = errors.New("object not found")
	// ErrExists is wrapped by Create if the object exists.
	ErrExists = errors.New("object exists")
	// ErrRejected is wrapped by errors that a retry does not resolve, such as wrong credentials or an absent bucket.
	ErrRejected = errors.New("the bucket rejects the request")
	// ErrThrottled is wrapped by the error of a request that exceeded a rate limit, such as one write a second to a name.
	ErrThrottled = errors.New("the bucket limits the request rate")
)

// Bucket is a strongly consistent object store. It is safe for concurrent use, and does not retry.
// After any error other than those above, a write may have taken effect, or may still do so later.
type Bucket interface {
	Get(ctx context.Context, name string) ([]byte, error)
	// Create writes an object unless it exists.
	Create(ctx context.Context, name string, content []byte) error
	// List returns in order up to limit of the names that start with prefix and are above after.
	List(ctx context.Context, prefix, after string, limit int) ([]string, error)
	// Delete removes up to MaxBatchSize objects. An absent object is no error.
	Delete(ctx context.Context, names []string) error
}

// Stager is a Bucket that can receive an object's content before it takes the object's name. An upload
// that stalls then does not block the other requests for that name, as one of Create does on MinIO.
type Stager interface {
	// CreateStaged is Create in several requests. The caller must test that the store honours its condition.
	CreateStaged(ctx context.Context, name string, content []byte) error
}

// UploadProber is a Bucket that can find out whether its store needs staged writes.
type UploadProber interface {
	// MayBlockDuringUpload returns false if a Create that stalls is known to block no other request for its name.
	MayBlockDuringUpload(ctx context.Context) bool
}

// MayBlockDuringUpload is that of store, or true if store is no UploadProber.
func MayBlockDuringUpload(ctx context.Context, store Bucket) bool {
	prober, isProber := store.(UploadProber)
	return !isProber || prober.MayBlockDuringUpload(ctx)
}

// MaxBatchSize bounds the names of one List or Delete.
const MaxBatchSize = 1000
