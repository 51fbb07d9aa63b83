package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// The first attempt of a write has writeTimeout, plus writeTimePerByte for its body. Both double after an attempt that has used them up.
	writeTimeout     = 10 * time.Second
	writeTimePerByte = time.Microsecond
	// memberPingTimeout is how long a member may not answer /healthz before its request is given up.
	memberPingTimeout = 3 * time.Second

	splitPath = "/v1/cluster/split"
)

// SetProvider selects a provider of a cluster for all requests. It must precede them. An empty name selects the only one.
func (c *Client) SetProvider(name string) {
	if c.provider = name; c.replicas != nil {
		for _, replica := range c.replicas.nodes {
			replica.provider = name
		}
	}
}

// addProvider returns path with the parameter of SetProvider.
func (c *Client) addProvider(path string) string {
	if c.provider == "" || strings.HasPrefix(path, "/v1/cluster") && !strings.HasPrefix(path, splitPath) {
		return path
	} else if strings.Contains(path, "?") {
		return path + "&" + httpapi.ProviderParameter + "=" + url.QueryEscape(c.provider)
	}
	return path + "?" + httpapi.ProviderParameter + "=" + url.QueryEscape(c.provider)
}

// GetClusterStatus returns the members and the shards of a cluster.
func (c *Client) GetClusterStatus(ctx context.Context) (member.ClusterStatus, error) {
	return fetchJSON[member.ClusterStatus](ctx, c, http.MethodGet, "/v1/cluster", nil)
}

// DrainMember makes the member at address start to move its shards away.
func (c *Client) DrainMember(ctx context.Context, address string) error {
	_, err := fetchJSON[struct{}](ctx, c, http.MethodPost, "/v1/cluster/drain?member="+url.QueryEscape(address), nil)
	return err
}

// SplitShards makes the members start to split the provider's shards until it has shardCount, and returns its name.
func (c *Client) SplitShards(ctx context.Context, shardCount int) (provider string, err error) {
	response, err := fetchJSON[httpapi.SplitResponse](ctx, c, http.MethodPost, fmt.Sprint(splitPath, "?shards=", shardCount), nil)
	return response.Provider, err
}

// ForceAnnouncing makes the members announce during an outage of the bucket, and returns the number of shards.
func (c *Client) ForceAnnouncing(ctx context.Context) (shardCount int, err error) {
	response, err := fetchJSON[httpapi.ForceAnnounceResponse](ctx, c, http.MethodPost, "/v1/cluster/force-announce", nil)
	return response.Shards, err
}

// chooseMember returns, at random, one of the nodes that are members of a cluster and reach the most shards. It returns nil if none is a member.
func (s *replicaSet) chooseMember(stats []node.Stats, errs []error) (chosen *Client, err error) {
	var fewestMissing int
	var peerID string
	for _, index := range rand.Perm(len(s.nodes)) {
		cluster, missingCount := stats[index].Cluster, 0
		if cluster == nil && !errors.Is(errs[index], httpapi.ErrNoProvider) {
			continue
		} else if cluster != nil {
			if peerID != "" && stats[index].PeerID != peerID {
				return nil, fmt.Errorf("%w, but %s has another peer ID", ErrNotReplicas, RedactAddress(s.nodes[index].baseURL))
			}
			peerID, missingCount = stats[index].PeerID, len(cluster.MissingShards)
		}
		if chosen == nil || missingCount < fewestMissing {
			chosen, fewestMissing = s.nodes[index], missingCount
		}
	}
	return chosen, nil
}

// sendToMember is one attempt at a member of a cluster. If a write gets no answer, it returns only once that can no longer take
// effect: a paused member would otherwise apply it after the repetition, and after later calls. It doubles *timeFactor if the time ran out.
func (c *Client) sendToMember(ctx context.Context, member *Client, method, path string, body io.Reader, timeFactor *time.Duration) (io.ReadCloser, error) {
	target := *c
	target.baseURL, target.replicas = member.baseURL, nil
	var expiresAt time.Time
	buffered, isBuffered := body.(*bytes.Reader)
	// A stream that cannot be repeated has no later attempt to undo.
	if method != http.MethodGet && (body == nil || isBuffered || c.mayRepeatInput != nil) {
		byteCount := cmp.Or(buffered, &bytes.Reader{}).Len()
		expiresAt = time.Now().Add(*timeFactor * (writeTimeout + time.Duration(byteCount)*writeTimePerByte))
		var err error
		if target.deadline, err = member.clock.Convert(ctx, expiresAt, member.readClock); err != nil {
			return nil, err
		}
	}
	watchCtx, stop := watchMember(ctx, member)
	response, err := target.sendRequest(watchCtx, method, path, body)
	if err == nil {
		return cancellingBody{response, stop}, nil
	}
	stop()
	member.clock.Reset()
	if errors.Is(err, ErrNoResponse) && !IsDialError(err) {
		if waitErr := deadline.Wait(ctx, expiresAt); waitErr != nil {
			return nil, errors.Join(err, waitErr)
		}
	} else if time.Until(expiresAt) < writeTimeout/2 && !expiresAt.IsZero() {
		*timeFactor *= 2
	}
	return nil, err
}

// watchMember returns a context that ends once member fails to answer. A paused or partitioned one would never end the request.
func watchMember(ctx context.Context, member *Client) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for deadline.Wait(ctx, time.Now().Add(ownerPollTimeout)) == nil {
			if err := member.pinger.checkMember(ctx, member); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		cancel(nil)
		watcher.Wait()
	}
}

// memberPinger lets the requests that wait for one member share their pings, which would otherwise add to the load that delays them.
type memberPinger struct {
	pings singleflight.Group
	// endedAt is the end of the last ping that did not time out. Only the running ping uses it.
	endedAt time.Time
}

// checkMember fails if member does not answer for memberPingTimeout.
func (p *memberPinger) checkMember(ctx context.Context, member *Client) error {
	results := p.pings.DoChan("", func() (any, error) {
		if time.Since(p.endedAt) < ownerPollPeriod {
			return nil, nil
		}
		pingCtx, cancel := context.WithTimeout(context.Background(), memberPingTimeout)
		defer cancel()
		// A member that shuts down refuses new connections, and still answers the request.
		if _, err := member.readClock(pingCtx); err != nil && pingCtx.Err() != nil {
			return nil, err
		}
		p.endedAt = time.Now()
		return nil, nil
	})
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return nil
	}
}

// readClock returns the time of a member.
func (c *Client) readClock(ctx context.Context) (time.Time, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.baseURL+"/healthz", nil)
	if err != nil {
		return time.Time{}, err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return time.Time{}, c.newNoResponseError(errors.Unwrap(err))
	}
	defer response.Body.Close()
	_, _ = io.Copy(io.Discard, io.LimitReader(response.Body, maxErrorBodyBytes)) // The connection is then reusable.
	now, err := deadline.Get(response.Header, deadline.TimeHeader)
	if err != nil {
		return time.Time{}, c.newNoResponseError(fmt.Errorf("/healthz has the status %d: %w", response.StatusCode, err))
	}
	return now, nil
}
