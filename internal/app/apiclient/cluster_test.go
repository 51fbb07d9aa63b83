package apiclient

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/node"
)

const concurrentCallCount = 200

// fakeCluster answers for all members. Each write waits for writeDelay, and fails before availableAt.
type fakeCluster struct {
	writeDelay  time.Duration
	availableAt time.Time
	// isPaused leaves every request unanswered.
	isPaused              atomic.Bool
	statsCount, pingCount atomic.Int64
}

func (c *fakeCluster) RoundTrip(request *http.Request) (*http.Response, error) {
	response, delay, body := httptest.NewRecorder(), 10*time.Millisecond, any(struct{}{})
	deadline.Set(response.Header(), deadline.TimeHeader, time.Now())
	switch request.URL.Path {
	case "/v1/stats":
		c.statsCount.Add(1)
		delay, body = 700*time.Millisecond, node.Stats{Cluster: &node.ClusterStats{}}
	case "/healthz":
		c.pingCount.Add(1)
	default:
		if delay = c.writeDelay; time.Now().Before(c.availableAt) {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}
	if c.isPaused.Load() {
		delay = time.Hour
	}
	if err := deadline.Wait(request.Context(), time.Now().Add(delay)); err != nil {
		return nil, err
	}
	err := json.NewEncoder(response).Encode(body)
	return response.Result(), err
}

func (c *fakeCluster) newClient(t *testing.T) *Client {
	client, err := NewFailover([]string{"127.0.0.1:1", "127.0.0.1:2"}, "")
	require.NoError(t, err)
	for _, member := range client.replicas.nodes {
		member.httpClient.Transport = c
	}
	return client
}

// provideConcurrently starts concurrentCallCount calls within a second, and waits for their success.
func provideConcurrently(t *testing.T, client *Client) {
	key, err := multihash.Sum(nil, multihash.SHA2_256, -1)
	require.NoError(t, err)
	var calls sync.WaitGroup
	for range concurrentCallCount {
		calls.Go(func() { assert.NoError(t, client.Provide(t.Context(), []multihash.Multihash{key})) })
		time.Sleep(time.Second / concurrentCallCount)
	}
	calls.Wait()
}

func TestCallsThatAFailoverFailsShareTheirSearches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{writeDelay: 100 * time.Millisecond, availableAt: time.Now().Add(15 * time.Second)}
		provideConcurrently(t, cluster.newClient(t))
		// One search at a time asks two members, and takes 0.7 s.
		require.LessOrEqual(t, cluster.statsCount.Load(), int64(50))
	})
}

func TestWaitingCallsShareTheirPings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{writeDelay: 8 * time.Second}
		provideConcurrently(t, cluster.newClient(t))
		require.LessOrEqual(t, cluster.pingCount.Load(), int64(10*time.Second/ownerPollPeriod))
	})
}

func TestEveryWatcherNoticesAPausedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &fakeCluster{}
		member := cluster.newClient(t).replicas.nodes[0]
		var watched []context.Context
		for range 10 {
			ctx, stop := watchMember(t.Context(), member)
			defer stop()
			watched = append(watched, ctx)
			time.Sleep(330 * time.Millisecond)
		}
		cluster.isPaused.Store(true)
		for _, ctx := range watched {
			require.NoError(t, ctx.Err())
		}

		time.Sleep(ownerPollPeriod + ownerPollTimeout + memberPingTimeout + time.Millisecond)

		for _, ctx := range watched {
			require.ErrorIs(t, context.Cause(ctx), ErrNoResponse)
		}
	})
}
