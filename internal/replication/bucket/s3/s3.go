// Package s3 implements bucket.Bucket on an S3-compatible service.
package s3

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// maxIdleConnections covers the parallel reads of a standby that catches up.
const maxIdleConnections = 64

// Bucket is a prefix of an S3 bucket.
type Bucket struct {
	client       minio.Core
	name, prefix string
}

// New returns the bucket at location, which is http[s]://HOST/BUCKET[/PREFIX]. It sends no request.
// Credentials come from the AWS environment variables, or else from the AWS credentials file.
func New(location string) (*Bucket, error) {
	parsed, err := url.Parse(location)
	if err != nil || parsed.User != nil {
		// The value may hold a secret.
		return nil, errors.New("must be a URL without credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	name, prefix, _ := strings.Cut(strings.Trim(parsed.Path, "/"), "/")
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" || name == "" || parsed.RawQuery != "" || parsed.Fragment != "" {
		return nil, fmt.Errorf("%q must have the form https://HOST/BUCKET/PREFIX", location)
	}
	if prefix != "" {
		prefix += "/"
	}
	isSecure := parsed.Scheme == "https"
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	transport.MaxIdleConnsPerHost = maxIdleConnections
	client, err := minio.New(parsed.Host, &minio.Options{
		Creds:  credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}}),
		Secure: isSecure, Transport: transport, Region: os.Getenv("AWS_REGION"), MaxRetries: 1,
	})
	if err != nil {
		return nil, err
	}
	return &Bucket{minio.Core{Client: client}, name, prefix}, nil
}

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
		if object.Err != nil {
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
	case response.Code == minio.NoSuchBucket, response.Code == minio.InvalidBucketName,
		status == http.StatusUnauthorized, status == http.StatusForbidden, status == http.StatusNotImplemented, status == http.StatusMovedPermanently:
		err = fmt.Errorf("%w: %w", bucket.ErrRejected, err)
	}
	return fmt.Errorf("%s %s: %w", operation, name, err)
}
