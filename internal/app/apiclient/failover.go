package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// failoverTimeout bounds how long a request waits for any node to become the owner.
	failoverTimeout = 2 * time.Minute
	// ownerPollPeriod separates two searches for the owner, and ownerPollTimeout bounds the wait for one node.
	ownerPollPeriod  = 250 * time.Millisecond
	ownerPollTimeout = time.Second
)

var (
	// ErrNotReplicas is wrapped if the addresses of NewFailover are not those of one identity with a bucket.
	ErrNotReplicas = errors.New("several addresses must be those of nodes that share a bucket")
	// ErrStreamInterrupted is wrapped if a failover interrupted a request whose body is a stream.
	ErrStreamInterrupted = errors.New("the owner failed during the upload")
	errOwnerChanged      = fmt.Errorf("%w: another node has become the owner", ErrNoResponse)
)

// replicaSet finds the owner among the nodes that share a bucket.
type replicaSet struct {
	nodes []*Client
	// owner is nil until a search has found one.
	owner atomic.Pointer[Client]
	// searches lets concurrent requests share a search.
	searches singleflight.Group
	// isCluster is set once a search has found members of a cluster, any of which can be owner.
	isCluster atomic.Bool
	// interruptedWrites counts the requests other than GET that a failover has left without a result.
	interruptedWrites atomic.Int64
}

// NewFailover returns a client of whichever node at addresses is the owner of their bucket.
// It repeats a request through a failover, unless the request's body is a stream.
func NewFailover(addresses []string, token string, options ...Option) (*Client, error) {
	replicas := &replicaSet{}
	for _, address := range addresses {
		node, err := New(address, token, options...)
		if err != nil {
			return nil, err
		}
		replicas.nodes = append(replicas.nodes, node)
	}
	client := *replicas.nodes[0]
	client.replicas = replicas
	return &client, nil
}

// IsFailover reports whether the request that failed with err may succeed on another replica.
func IsFailover(err error) bool {
	status, hasStatus := errors.AsType[*StatusError](err)
	return errors.Is(err, ErrNoResponse) || errors.Is(err, router.ErrUnavailable) ||
		hasStatus && status.Code == http.StatusServiceUnavailable && !errors.Is(err, node.ErrStale)
}

// sendToOwner is sendRequest for a client with replicas.
func (c *Client) sendToOwner(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	// Each attempt gets a reader of its own, because net/http may still be using that of a failed one.
	buffered, isBuffered := body.(*bytes.Reader)
	var deadline time.Time
	ctx = callid.Start(ctx)
	for timeFactor := time.Duration(1); ; {
		owner, err := c.replicas.getOwner(ctx)
		if owner != nil {
			if isBuffered {
				body = new(*buffered)
			}
			var response io.ReadCloser
			if c.replicas.isCluster.Load() {
				response, err = c.sendToMember(ctx, owner, method, path, body, &timeFactor)
			} else {
				response, err = c.sendWhileOwner(ctx, owner, method, path, body)
			}
			if !IsFailover(err) {
				return response, err
			}
			if method != http.MethodGet {
				c.replicas.interruptedWrites.Add(1)
			}
			if c.replicas.owner.CompareAndSwap(owner, nil); body != nil && !isBuffered {
				return nil, fmt.Errorf("%w: %w", ErrStreamInterrupted, err)
			}
		}
		if deadline = cmp.Or(deadline, time.Now().Add(failoverTimeout)); !IsFailover(err) || time.Now().After(deadline) {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(ownerPollPeriod):
		}
	}
}

// sendWhileOwner abandons the request, or its response, once another node is the owner. A paused or partitioned node would never answer it.
func (c *Client) sendWhileOwner(ctx context.Context, owner *Client, method, path string, body io.Reader) (io.ReadCloser, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	stop := func() {
		cancel(nil)
		watcher.Wait()
	}
	watcher.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(ownerPollTimeout):
			}
			if successor, _ := c.replicas.findOwner(ctx, owner); successor != nil {
				cancel(errOwnerChanged)
			}
		}
	})
	target := *c
	target.baseURL, target.replicas = owner.baseURL, nil
	response, err := target.sendRequest(ctx, method, path, body)
	if err != nil {
		stop()
		return nil, err
	}
	return cancellingBody{response, stop}, nil
}

type cancellingBody struct {
	io.ReadCloser
	cancel func()
}

func (b cancellingBody) Close() error {
	defer b.cancel()
	return b.ReadCloser.Close()
}

// getOwner returns the known owner, or the result of a search. The stats of a cluster involve all of its members,
// so a search by each request that a failover has failed would overload them, and fail further requests.
func (s *replicaSet) getOwner(ctx context.Context) (*Client, error) {
	if owner := s.owner.Load(); owner != nil {
		return owner, nil
	}
	select {
	case result := <-s.searches.DoChan("", func() (any, error) { return s.findOwner(context.WithoutCancel(ctx), nil) }):
		return result.Val.(*Client), result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// findOwner asks all nodes other than excluded for their role, and remembers the owner.
func (s *replicaSet) findOwner(ctx context.Context, excluded *Client) (owner *Client, err error) {
	ctx, cancel := context.WithTimeout(ctx, ownerPollTimeout)
	defer cancel()
	stats, errs := make([]node.Stats, len(s.nodes)), make([]error, len(s.nodes))
	var requests sync.WaitGroup
	for index, announcer := range s.nodes {
		if errs[index] = ErrNoResponse; announcer != excluded {
			requests.Go(func() { stats[index], errs[index] = announcer.Stats(ctx) })
		}
	}
	requests.Wait()
	if owner, err = s.chooseMember(stats, errs); owner != nil || err != nil {
		s.isCluster.Store(true)
		s.owner.Store(owner)
		return owner, err
	}
	var peerID string
	for index, announcer := range s.nodes {
		switch replication := stats[index].Replication; {
		case IsOutcomeUnknown(errs[index]):
		case errs[index] != nil:
			return nil, errs[index]
		case replication == nil:
			return nil, fmt.Errorf("%w, but %s has none", ErrNotReplicas, RedactAddress(announcer.baseURL))
		case stats[index].PeerID != cmp.Or(peerID, stats[index].PeerID):
			return nil, fmt.Errorf("%w, but %s has another peer ID", ErrNotReplicas, RedactAddress(announcer.baseURL))
		default:
			if peerID = stats[index].PeerID; replication.Role == node.RoleOwner {
				owner = announcer
			}
		}
	}
	if owner == nil {
		return nil, errors.Join(append([]error{fmt.Errorf("%w from an owner of the bucket", ErrNoResponse)}, errs...)...)
	}
	s.owner.Store(owner)
	return owner, nil
}
