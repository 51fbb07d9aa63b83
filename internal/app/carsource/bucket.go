package carsource

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/replication/bucket/s3"
)

const (
	bucketScheme = "s3://"
	// requestTimeout lets a range of maxRangeSize arrive at about 100 kbit/s.
	requestTimeout = 5 * time.Minute
	// maxRangeAttempts covers a response that ends early, which the client does not repeat.
	maxRangeAttempts = 3
	// maxRequests hides the store's latency. It is what the node reads at once.
	maxRequests = 64
)

// bucket is a Source of the objects under a prefix. An object's ETag is its version.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty or ends in a slash.
	prefix string
	// rangePermits bounds the requests for ranges of all objects.
	rangePermits *semaphore.Weighted
}

// openBucket takes BUCKET[/PREFIX]. The prefix names a directory, so "cars" does not cover "cars-old".
func openBucket(path string) (Source, error) {
	name, prefix, _ := strings.Cut(path, "/")
	if prefix != "" {
		prefix = strings.TrimSuffix(prefix, "/") + "/"
	}
	client, err := s3.NewClientFromEnvironment()
	return bucket{client, name, prefix, semaphore.NewWeighted(maxRequests)}, err
}

func (b bucket) GetRoot() string { return bucketScheme + b.name + "/" + b.prefix }

func (bucket) GetConcurrency() int { return maxRequests }

func (b bucket) newFile(object minio.ObjectInfo) File {
	return File{Path: strings.TrimPrefix(object.Key, b.prefix), Version: object.ETag, size: object.Size}
}

func (b bucket) ListFiles(ctx context.Context, visit func(File, error)) (ignoredCount int, err error) {
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix, Recursive: true}) {
		switch {
		case object.Err != nil:
			return 0, fmt.Errorf("list %s: %w", b.GetRoot(), object.Err)
		case strings.HasSuffix(object.Key, "/"): // A console's marker of a directory.
		case keyinput.HasCARExtension(object.Key):
			visit(b.newFile(object), nil)
		default:
			ignoredCount++
		}
	}
	return ignoredCount, ctx.Err()
}

func (b bucket) FindFile(ctx context.Context, path string) (*File, error) {
	if path == "" {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	object, err := b.client.StatObject(ctx, b.name, b.prefix+path, minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("find %s%s: %w", b.GetRoot(), path, err)
	}
	return new(b.newFile(object)), nil
}

func (b bucket) ReadKeys(ctx context.Context, file File, options keyinput.Options) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		content := &rangeReader{size: file.size, fetchRange: func(buffer []byte, offset int64) (err error) {
			for range maxRangeAttempts {
				if err = b.fetchRange(ctx, file, buffer, offset); err == nil || ctx.Err() != nil || minio.ToErrorResponse(err).StatusCode != 0 {
					break
				}
			}
			if err != nil {
				// The cause is not wrapped, because an early end of a response must not read as the end of the object.
				return fmt.Errorf("read %d bytes at offset %d: %s", len(buffer), offset, err.Error())
			}
			return nil
		}}
		keyinput.ReadObject(io.NewSectionReader(content, 0, file.size), file.Path, options)(yield)
	}
}

// fetchRange fails if the object is no longer the version file.
func (b bucket) fetchRange(ctx context.Context, file File, buffer []byte, offset int64) error {
	if err := b.rangePermits.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.rangePermits.Release(1)
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var options minio.GetObjectOptions
	if err := errors.Join(options.SetMatchETag(file.Version), options.SetRange(offset, offset+int64(len(buffer))-1)); err != nil {
		return err
	}
	body, object, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+file.Path, options)
	if err != nil {
		return err
	}
	defer body.Close()
	if object.Size != int64(len(buffer)) {
		return fmt.Errorf("the response has %d bytes, so the store ignores the range", object.Size)
	}
	_, err = io.ReadFull(body, buffer)
	return err
}
