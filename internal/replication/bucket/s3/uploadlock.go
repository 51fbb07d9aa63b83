package s3

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// stalledUploadBytes exceeds the buffers of the HTTP client, so the store receives the start of the upload.
	stalledUploadBytes = 64 << 10
	// minProbeDelay is added to a multiple of the store's latency in each wait of the probe.
	minProbeDelay = 200 * time.Millisecond
)

// MayBlockDuringUpload implements bucket.UploadProber. It probes the store once, and later calls return that result.
func (b *Bucket) MayBlockDuringUpload(ctx context.Context) bool {
	b.probeMutex.Lock()
	defer b.probeMutex.Unlock()
	if b.mayBlock == nil {
		mayBlock := b.probeStalledUpload(ctx)
		if ctx.Err() != nil {
			return true
		}
		b.mayBlock = &mayBlock
	}
	return *b.mayBlock
}

// probeStalledUpload returns false only if the store answers a read of a name whose conditional upload has stalled. It creates no object.
func (b *Bucket) probeStalledUpload(ctx context.Context) (mayBlock bool) {
	name, startedAt := "probes/"+rand.Text()+"-stalled", time.Now()
	if _, err := b.Get(ctx, name); !errors.Is(err, bucket.ErrNotFound) {
		return true
	}
	delay := minProbeDelay + 4*time.Since(startedAt)
	ctx, cancel := context.WithTimeout(ctx, 3*delay)
	defer cancel()
	reader, writer := io.Pipe()
	uploadEnded := make(chan struct{})
	go func() {
		defer close(uploadEnded)
		options := minio.PutObjectOptions{DisableContentSha256: true}
		options.SetMatchETagExcept("*")
		_, err := b.client.PutObject(ctx, b.name, b.prefix+name, reader, 2*stalledUploadBytes, "", "", options)
		reader.CloseWithError(err)
	}()
	defer func() {
		cancel()
		writer.CloseWithError(context.Canceled)
		<-uploadEnded
	}()
	if _, err := writer.Write(make([]byte, stalledUploadBytes)); err != nil {
		return true
	}
	select {
	case <-uploadEnded:
		return true
	case <-time.After(delay):
	}
	readCtx, cancelRead := context.WithTimeout(ctx, delay)
	defer cancelRead()
	_, err := b.Get(readCtx, name)
	return !errors.Is(err, bucket.ErrNotFound)
}
