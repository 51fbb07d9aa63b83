// Package s3 implements bucket.Bucket on an S3-compatible service.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// Bucket is a prefix of an S3 bucket.
type Bucket struct {
	client minio.Core
	location

	probeMutex sync.Mutex
	// mayBlock is the result of MayBlockDuringUpload, or nil.
	mayBlock *bool
}

// New returns the bucket at address, and sends no request. address is http[s]://HOST/BUCKET[/PREFIX], a virtual-hosted
// URL of AWS, GCS or R2, or s3://BUCKET[/PREFIX] at the endpoint of NewClientFromEnvironment.
//
// Credentials come from the AWS environment variables, the AWS profile, a web identity, the container's role or the instance role.
// The instance metadata service is queried only for an AWS endpoint, or if AWS_EC2_METADATA_SERVICE_ENDPOINT is set.
func New(address string) (*Bucket, error) {
	parsed, err := parseLocation(address)
	if err != nil {
		return nil, err
	}
	client, err := newClient(parsed.endpoint, 1)
	if err != nil {
		return nil, err
	}
	return &Bucket{client: minio.Core{Client: client}, location: parsed}, nil
}

// String names the store in errors.
func (b *Bucket) String() string { return fmt.Sprintf("bucket %q at %s", b.name, b.endpoint.Host) }

// Get implements bucket.Bucket.
func (b *Bucket) Get(ctx context.Context, name string) ([]byte, error) {
	body, info, _, err := b.client.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, convertError("get", name, err)
	}
	defer body.Close()
	content := bytes.NewBuffer(make([]byte, 0, max(info.Size, 0)+bytes.MinRead))
	_, err = io.Copy(content, body)
	return content.Bytes(), convertError("get", name, err)
}

// Create implements bucket.Bucket.
func (b *Bucket) Create(ctx context.Context, name string, content []byte) error {
	// The service verifies the signed digest, so the chunked signature that DisableContentSha256 turns off is redundant.
	options := minio.PutObjectOptions{DisableContentSha256: true}
	options.SetMatchETagExcept("*")
	digest := sha256.Sum256(content)
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(content), int64(len(content)), "", hex.EncodeToString(digest[:]), options)
	return convertError("create", name, err)
}

// CreateStaged implements bucket.Stager, as a multipart upload of one part whose completion is conditional.
func (b *Bucket) CreateStaged(ctx context.Context, name string, content []byte) error {
	object, digest := b.prefix+name, sha256.Sum256(content)
	uploadID, err := b.client.NewMultipartUpload(ctx, b.name, object, minio.PutObjectOptions{})
	if err != nil {
		return convertError("create", name, err)
	}
	part, err := b.client.PutObjectPart(ctx, b.name, object, uploadID, 1, bytes.NewReader(content), int64(len(content)),
		minio.PutObjectPartOptions{Sha256Hex: hex.EncodeToString(digest[:]), DisableContentSha256: true})
	if err == nil {
		var options minio.PutObjectOptions
		options.SetMatchETagExcept("*")
		_, err = b.client.CompleteMultipartUpload(ctx, b.name, object, uploadID, []minio.CompletePart{{PartNumber: 1, ETag: part.ETag}}, options)
	}
	if err != nil {
		_ = b.client.AbortMultipartUpload(ctx, b.name, object, uploadID) // After an error the part stays until the store expires it.
	}
	return convertError("create", name, err)
}

// List implements bucket.Bucket.
func (b *Bucket) List(ctx context.Context, prefix, after string, limit int) (names []string, err error) {
	options := minio.ListObjectsOptions{Prefix: b.prefix + prefix, MaxKeys: limit, Recursive: true}
	if after != "" {
		options.StartAfter = b.prefix + after
	}
	for object := range b.client.ListObjectsIter(ctx, b.name, options) {
		if minio.ToErrorResponse(object.Err).Code == minio.NoSuchKey {
			// The store has taken the bucket's name for an object's.
			return nil, fmt.Errorf("list %s: %w: the host names a bucket itself; use the form https://ENDPOINT/BUCKET/PREFIX", prefix, bucket.ErrRejected)
		} else if object.Err != nil {
			return nil, convertError("list", prefix, object.Err)
		}
		if names = append(names, strings.TrimPrefix(object.Key, b.prefix)); len(names) == limit {
			break
		}
	}
	// The iterator ends without an error when ctx does.
	return names, convertError("list", prefix, ctx.Err())
}

// Delete implements bucket.Bucket.
func (b *Bucket) Delete(ctx context.Context, names []string) (err error) {
	objects := make(chan minio.ObjectInfo, len(names))
	for _, name := range names {
		objects <- minio.ObjectInfo{Key: b.prefix + name}
	}
	close(objects)
	for failure := range b.client.RemoveObjects(ctx, b.name, objects, minio.RemoveObjectsOptions{}) {
		err = cmp.Or(err, convertError("delete", failure.ObjectName, failure.Err))
	}
	return cmp.Or(err, ctx.Err())
}

// permanentCodes and permanentStatuses are the replies that a retry does not change.
var (
	permanentCodes = []string{
		minio.NoSuchBucket, minio.InvalidBucketName, minio.AuthorizationHeaderMalformed, minio.InvalidArgument, minio.NotImplemented, "ExcessHeaderValues",
	}
	permanentStatuses = []int{
		http.StatusMovedPermanently, http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented,
	}
)

func convertError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	response := minio.ToErrorResponse(err)
	switch status := response.StatusCode; {
	case response.Code == minio.NoSuchKey:
		err = bucket.ErrNotFound
	case status == http.StatusPreconditionFailed:
		err = bucket.ErrExists
	case status == http.StatusTooManyRequests:
		err = fmt.Errorf("%w: %w", bucket.ErrThrottled, err)
	case slices.Contains(permanentCodes, response.Code), slices.Contains(permanentStatuses, status):
		err = fmt.Errorf("%w: %w", bucket.ErrRejected, err)
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
