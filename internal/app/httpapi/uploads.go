package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// LongWaitHeader is "true" in a dataset upload that cannot be repeated. It waits for the earlier calls of its name for streamIdleTimeout instead of queueTimeout.
const LongWaitHeader = "Keysweep-Long-Wait"

// maxSmallUploadKeys is the size up to which an upload waits for its commits without a permit. The limit of connections bounds those.
const maxSmallUploadKeys = 1000

var errUploadStalled = fmt.Errorf("the upload sent no data for %v while another request waited for it", batchIdleTimeout)

// datasetUploads bounds the uploads that read their body at once, and the time for which one delays others.
type datasetUploads struct {
	limit concurrencyLimit
	// active maps the *bodyReader of each upload that has a permit to the name of its dataset.
	active sync.Map
}

// runUpload calls write with the keys of r. write reads them once the earlier calls for the dataset name have ended.
// The upload takes its permit only then, so that waiting for one does not change the order of calls.
func (u *datasetUploads) runUpload(w http.ResponseWriter, r *http.Request, name string, options keyinput.Options, write func(context.Context, keyinput.Stream) error) error {
	ctx, cancel := context.WithCancelCause(r.Context())
	defer cancel(nil)
	timeout := queueTimeout
	if r.Header.Get(LongWaitHeader) == "true" {
		timeout = streamIdleTimeout
	}
	timeoutErr := newQueueTimeoutError(timeout)
	queueCtx, leaveQueue := context.WithTimeoutCause(ctx, timeout, timeoutErr)
	var evictor sync.WaitGroup
	defer evictor.Wait()
	defer leaveQueue()
	evictor.Go(func() {
		if u.evictStalledUploads(queueCtx, name); errors.Is(context.Cause(queueCtx), timeoutErr) {
			cancel(timeoutErr)
		}
	})
	body := newBodyReader(w, r.Body, streamIdleTimeout)
	releasePermit := func() {
		if _, hasPermit := u.active.LoadAndDelete(body); hasPermit {
			u.limit.releasePermit()
		}
	}
	defer releasePermit()
	err := write(ctx, func(yield func(multihash.Multihash, error) bool) {
		if err := u.limit.acquirePermit(ctx); err != nil {
			yield(nil, err)
			return
		}
		leaveQueue()
		u.active.Store(body, name)
		keyCount := 0
		readBodyKeysWithOptions(r, body, keyinput.ReadUpload, options)(func(key multihash.Multihash, err error) bool {
			keyCount++
			return yield(key, err)
		})
		if keyCount <= maxSmallUploadKeys {
			releasePermit()
		}
	})
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// evictStalledUploads aborts the stalled uploads for which one of the dataset name waits, until ctx ends.
func (u *datasetUploads) evictStalledUploads(ctx context.Context, name string) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Second):
		}
		for body, activeName := range u.active.Range {
			if activeName == name || len(u.limit) == cap(u.limit) {
				body.(*bodyReader).abortIfIdle(batchIdleTimeout, errUploadStalled)
			}
		}
	}
}
