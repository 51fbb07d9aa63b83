package router

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node"
)

const keysPerPage = 8192

// keysRequest asks for the keys of a shard that follow After in keyspace order, or for all if that is nil.
type keysRequest struct {
	Shard registry.ShardID
	After []byte
	// Dataset, unless empty, asks for the keys of that dataset instead. They have no order, so their listing cannot continue.
	Dataset string
}

// keysPage is some keys, or the error that ends a listing.
type keysPage struct {
	Part  part
	Error *shardError
}

var (
	keysMethod = rpc.Method[keysRequest, keysPage]{Name: "keys"}
	// errStopped ends a listing whose consumer needs no more keys.
	errStopped = errors.New("the listing was stopped")
)

// Keys yields the saved keys in keyspace order. It continues at the next owner of a shard, and ends with an error if there is none.
func (p *Provider) Keys(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		for _, part := range p.listParts() {
			if err := p.router.listShard(ctx, keysRequest{Shard: part.Shard}, func(key multihash.Multihash) bool { return yield(key, nil) }); err != nil {
				if !errors.Is(err, errStopped) {
					yield(nil, err)
				}
				return
			}
		}
	}
}

func (r *Router) listShard(ctx context.Context, request keysRequest, yield func(multihash.Multihash) bool) error {
	progress, hasAdvanced := &delivery{part: part{Shard: request.Shard}}, true
	receive := func(page keysPage) error {
		if page.Error != nil {
			return page.Error
		}
		keys, err := page.Part.decodeKeys()
		for _, key := range keys {
			if request.After, hasAdvanced = bytes.Clone(key), true; !yield(key) {
				return errStopped
			}
		}
		return err
	}
	var children registry.Layout
	// The failover timeout starts again after an attempt that has received keys.
	for isDone := false; !isDone && hasAdvanced; {
		hasAdvanced = false
		r.retry(ctx, func() bool {
			if children = r.listChildren(request.Shard); children != nil {
				return true
			}
			owner, err := r.guessOwner(r.member.GetView(), request.Shard, progress.attemptCount)
			if progress.attemptCount++; err != nil {
				progress.err = err
				return false
			} else if owner.Address == r.config.Address {
				err = r.sendKeys(ctx, request, receive)
			} else {
				err = r.receiveKeys(ctx, owner, request, receive)
			}
			shardErr, isShardErr := errors.AsType[*shardError](err)
			isRetried := isShardErr && shardErr.getKind().isRetried || errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrNoResponse)
			isDone = !isRetried || request.Dataset != "" && hasAdvanced
			progress.err, progress.isFinal = err, isDone
			return isDone || hasAdvanced
		})
	}
	for _, prefix := range children {
		share := keysRequest{registry.NewShardID(request.Shard.GetProvider(), prefix), request.After, request.Dataset}
		if progress.err = nil; request.After == nil || keyspace.Locate(request.After) <= prefix.Range().Last {
			if err := r.listShard(ctx, share, yield); err != nil {
				return err
			}
		}
	}
	return summarizeErrors(ctx, &operation{}, []*delivery{progress})
}

// receiveKeys lists a shard at owner. It fails once owner has left the view, because a paused or unreachable member never ends its response.
func (r *Router) receiveKeys(ctx context.Context, owner membership.Heartbeat, request keysRequest, receive func(keysPage) error) error {
	var watcher sync.WaitGroup
	defer watcher.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watcher.Go(func() {
		for deadline.Wait(ctx, time.Now().Add(maxRetryDelay)) == nil {
			if _, isLive := r.member.GetView().Find(owner.Address); !isLive {
				cancel()
			}
		}
	})
	return keysMethod.Stream(ctx, r.config.Peers.GetPeer(owner.Address, owner.PublicKey), request, receive)
}

// sendKeys lists one of the member's own shards.
func (r *Router) sendKeys(ctx context.Context, request keysRequest, send func(keysPage) error) error {
	shard, err := r.member.GetNode(request.Shard)
	if err != nil {
		return send(keysPage{Error: newShardError(errNotHeld)})
	}
	var page keysPage
	for key, err := range listKeys(ctx, shard, request.Dataset) {
		if err != nil {
			return send(keysPage{Error: newShardError(err)})
		}
		if request.After != nil && compareKeys(key, request.After) <= 0 {
			continue
		}
		request.After = nil
		if page.Part.appendKey(key); page.Part.KeyCount == keysPerPage {
			if err := send(page); err != nil {
				return err
			}
			page = keysPage{}
		}
	}
	// A store that has lost keys ends the ownership.
	if current, _ := r.member.GetNode(request.Shard); current != shard {
		page = keysPage{Error: newShardError(fmt.Errorf("%w any more", errNotHeld))}
	}
	return send(page)
}

// listKeys yields the keys of shard, or those of its part of the dataset name.
func listKeys(ctx context.Context, shard Node, name string) iter.Seq2[multihash.Multihash, error] {
	if name == "" {
		return shard.Keys(ctx)
	}
	return func(yield func(multihash.Multihash, error) bool) {
		for key, err := range shard.DatasetKeys(ctx, name) {
			if errors.Is(err, node.ErrNoDataset) || !yield(key, err) {
				return
			}
		}
	}
}

// compareKeys compares in keyspace order.
func compareKeys(a, b []byte) int {
	return cmp.Or(cmp.Compare(keyspace.Locate(a), keyspace.Locate(b)), bytes.Compare(a, b))
}
