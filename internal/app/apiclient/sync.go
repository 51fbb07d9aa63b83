package apiclient

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	syncRenewalPeriod = httpapi.SyncRenewalTimeout / 5
	// syncCancelTimeout bounds the wait for the end of a failed sync. The node also ends it by itself.
	syncCancelTimeout = 2 * time.Second
)

// SyncOptions is the fields of node.SyncOptions that the API accepts.
type SyncOptions struct {
	AllowEmpty, AllowShrink, DryRun bool
}

// Sync replaces the saved keys. It starts the sync before it reads keys, and undoes no provide
// or remove that the node confirms from then on. If keys yields an error, Sync aborts the
// request, so that nothing is removed, and returns that error. keys is read on
// another goroutine, which may still be blocked in it when a failed Sync returns.
func (c *Client) Sync(ctx context.Context, keys keyinput.Stream, options SyncOptions) (node.SyncResult, error) {
	id := rand.Text()
	return repeatUpload(ctx, c, func(isRestart bool) (result node.SyncResult, err error) {
		defer func() {
			if err != nil {
				c.notifyNodes(context.WithoutCancel(ctx), "/v1/sync/cancel?id="+id, syncCancelTimeout)
			}
		}()
		path := fmt.Sprintf("/v1/sync/start?id=%s&restart=%t&allow_empty=%t&allow_shrink=%t&dry_run=%t", id, isRestart, options.AllowEmpty, options.AllowShrink, options.DryRun)
		start, err := fetchJSON[httpapi.SyncStart](ctx, c, http.MethodPost, path, nil)
		if err != nil {
			if status, ok := errors.AsType[*StatusError](err); ok && status.Code == http.StatusNotFound {
				err = fmt.Errorf("%w; the node lacks /v1/sync/start, so upgrade it or use the keysweep program of its release", err)
			}
			return result, fmt.Errorf("start the sync: %w", err)
		}
		return c.sendSyncInput(ctx, id, keys, start)
	})
}

// sendSyncInput uploads keys for the started sync id, and renews it meanwhile.
func (c *Client) sendSyncInput(ctx context.Context, id string, keys keyinput.Stream, start httpapi.SyncStart) (node.SyncResult, error) {
	var renewer sync.WaitGroup
	defer renewer.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	renewer.Go(func() {
		for ticks := time.Tick(syncRenewalPeriod); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				c.notifyNodes(ctx, "/v1/sync/renew?id="+id, syncRenewalPeriod)
			}
		}
	})
	path, writeKeys := "/v1/sync/input?id="+id, writeLines
	if start.AcceptsPacked {
		path, writeKeys = path+"&packed=true", keyinput.WritePacked
	}
	result, err := streamKeys[node.SyncResult](ctx, c, http.MethodPost, path, keys, writeKeys)
	if c.HasReplicas() && errors.Is(err, node.ErrSyncStartLost) {
		// The owner has lost and regained its lease while a proxy held the input.
		err = fmt.Errorf("%w: %w", ErrStreamInterrupted, err)
	}
	return result, err
}

// notifyNodes posts to path on every node, and ignores the responses.
func (c *Client) notifyNodes(ctx context.Context, path string, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	nodes := []*Client{c}
	if c.HasReplicas() {
		nodes = c.replicas.nodes
	}
	var requests sync.WaitGroup
	for _, node := range nodes {
		requests.Go(func() { _, _ = fetchJSON[struct{}](ctx, node, http.MethodPost, path, nil) })
	}
	requests.Wait()
}
