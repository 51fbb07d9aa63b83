package wire

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/p2p/muxer/yamux"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/keysweep/keysweep/internal/network/transport"
)

func TestTransferUsesOneStreamAndFewAcknowledgements(t *testing.T) {
	t.Parallel()
	for _, echoes := range []bool{false, true} {
		server := startMock(t, &mockServer{echoes: echoes})
		n, source := newNetwork(t, server, withRPCTimeout(time.Minute)), newSource(30_000)

		require.NoError(t, visitPeer(t.Context(), n, server, source))

		server.requireDelivered(t, source)
		require.Equal(t, 1, server.loadCount(&server.streamCount))
		require.Equal(t, len(source.keys), server.loadCount(&server.recordCount))
		queryCount := server.loadCount(&server.queryCount)
		require.Less(t, queryCount, 20)
		require.NoError(t, visitPeer(t.Context(), n, server, newSource(2000)))
		require.Equal(t, queryCount+2, server.loadCount(&server.queryCount), "a known peer needs one acknowledgement")
	}
}

func TestUnreadDataStaysBelowTheJSLimit(t *testing.T) {
	t.Parallel()
	var n atomic.Pointer[Network]
	server := startMock(t, &mockServer{Host: newUnboundedWindowHost(t), admit: func(r request) bool {
		if r.index%2000 == 0 {
			time.Sleep(100 * time.Millisecond)
		}
		usage := n.Load().Usage()
		return int(usage.BytesSent)-r.index*usage.RecordSize < 4<<20
	}})
	n.Store(newNetwork(t, server, func(config *Config) {
		config.AnnounceAddrs = slices.Repeat(parseAddrs("/dns4/"+strings.Repeat("a", 200)+".invalid/tcp/1/http"), 10)
	}))
	source := newSource(10_000)

	require.NoError(t, visitPeer(t.Context(), n.Load(), server, source))

	server.requireDelivered(t, source)
	require.Equal(t, 1, server.loadCount(&server.streamCount))
}

// newUnboundedWindowHost returns a host whose muxer applies no backpressure to a transfer.
func newUnboundedWindowHost(t *testing.T) host.Host {
	muxer := *yamux.DefaultTransport
	muxer.InitialStreamWindowSize = muxer.MaxStreamWindowSize
	return newPlainHost(t, loopbackTCP, libp2p.Muxer(yamux.ID, &muxer))
}

func TestTransferResumesAfterTheConnectionIsTrimmed(t *testing.T) {
	t.Parallel()
	for _, listenAddr := range []string{loopbackTCP, loopbackQUIC} {
		server := startMock(t, &mockServer{Host: newPlainHost(t, listenAddr), admit: func(r request) bool {
			if r.index == 1500 {
				time.Sleep(100 * time.Millisecond) // Lets earlier replies arrive.
				_ = r.stream.Conn().Close()
			}
			return r.index < 1500
		}})
		n, source := newNetwork(t, server), newSource(5000)

		require.NoError(t, visitPeer(t.Context(), n, server, source))

		server.requireDelivered(t, source)
		require.Greater(t, n.Usage().Dials, uint64(3))
		require.Less(t, server.loadCount(&server.recordCount), 3*len(source.keys))
	}
}

func TestTransferReplacesAStreamThatWasResetWhileIdle(t *testing.T) {
	t.Parallel()
	var lastStream atomic.Value
	server := startMock(t, &mockServer{admit: func(r request) bool { lastStream.Store(r); return true }})
	opened, source := openSession(t, newNetwork(t, server), server), newSource(10)
	_, err := opened.FindNode(t.Context(), source.keys[0])
	require.NoError(t, err)
	require.NoError(t, lastStream.Load().(request).stream.Reset())

	require.NoError(t, opened.Announce(t.Context(), source))

	server.requireDelivered(t, source)
}

func TestSlowPeerSurvivesTheProgressDeadline(t *testing.T) {
	t.Parallel()
	cases := map[string]struct{ recordsPerSecond, burst, keyCount int }{
		"steady":                       {400, 1, 1000},
		"slower than the first window": {60, 1, 100},
		"after a burst":                {200, 3000, 3300},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			limiter := rate.NewLimiter(rate.Limit(c.recordsPerSecond), c.burst)
			server := &mockServer{}
			server.admit = func(r request) bool {
				isNew := r.Type == addProvider && server.listMissing([][]byte{r.Key}) != nil
				return !isNew || limiter.Wait(t.Context()) == nil
			}
			startMock(t, server)
			source := newSource(c.keyCount)
			require.NoError(t, visitPeer(t.Context(), newNetwork(t, server, withRPCTimeout(time.Second)), server, source))
			server.requireDelivered(t, source)
		})
	}
}

func startNeverReadingMock(t *testing.T) *mockServer {
	return startMock(t, &mockServer{admit: func(r request) bool {
		if r.Type == addProvider {
			<-t.Context().Done()
		}
		return true
	}})
}

func TestNeverReadingPeerTimesOut(t *testing.T) {
	t.Parallel()
	server, source := startNeverReadingMock(t), newSource(10_000)
	err := visitPeer(t.Context(), newNetwork(t, server, withRPCTimeout(300*time.Millisecond)), server, source)
	require.True(t, isTimeout(err), "error: %v", err)
	require.NotErrorIs(t, err, transport.ErrLocal)
	require.Zero(t, source.acknowledgedCount)
}

func TestCancellationEndsABlockedTransfer(t *testing.T) {
	t.Parallel()
	server, source := startNeverReadingMock(t), newSource(10_000)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source.beforeRead = func() error { time.AfterFunc(20*time.Millisecond, cancel); return nil }
	require.ErrorIs(t, visitPeer(ctx, newNetwork(t, server, withRPCTimeout(time.Hour)), server, source), context.Canceled)
}

func TestSourceErrorIsLocal(t *testing.T) {
	t.Parallel()
	server, source, errDisk := startMock(t, &mockServer{}), newSource(1), errors.New("disk error")
	source.beforeRead = func() error { return errDisk }
	err := visitPeer(t.Context(), newNetwork(t, server), server, source)
	require.ErrorIs(t, err, errDisk)
	require.ErrorIs(t, err, transport.ErrLocal)
}

func TestPeerThatReadsOneMessagePerStreamStoresEveryRecord(t *testing.T) {
	t.Parallel()
	for _, listenAddr := range []string{loopbackTCP, loopbackQUIC} {
		server, source := startMock(t, &mockServer{Host: newPlainHost(t, listenAddr), readsOnce: true}), newSource(300)
		require.NoError(t, visitPeer(t.Context(), newNetwork(t, server), server, source))
		server.requireDelivered(t, source)
	}
}

func TestBandwidthLimitDoesNotDelayAcknowledgementsBeyondProgressPeriod(t *testing.T) {
	t.Parallel()
	countAcknowledgements := func(period time.Duration) int {
		server := startMock(t, &mockServer{})
		n := newNetwork(t, server, func(config *Config) { config.MaxBandwidth, config.ProgressPeriod = 500_000, period })
		source := newSource(8000)
		require.NoError(t, visitPeer(t.Context(), n, server, source))
		return source.acknowledgementCount
	}
	require.Greater(t, countAcknowledgements(time.Microsecond), countAcknowledgements(time.Hour))
}

func TestBandwidthWaitIsNeitherIdleTimeNorLackOfProgress(t *testing.T) {
	t.Parallel()
	const bandwidth, sessionCount, keyCount = 100_000, 4, 800
	var lastTimes sync.Map
	server := startMock(t, &mockServer{admit: func(r request) bool {
		previous, found := lastTimes.Swap(r.stream, time.Now())
		return !found || time.Since(previous.(time.Time)) < 1500*time.Millisecond
	}})
	n := newNetwork(t, server, withRPCTimeout(1500*time.Millisecond), func(config *Config) { config.MaxBandwidth = bandwidth })
	start := time.Now()
	var group errgroup.Group
	for range sessionCount {
		group.Go(func() error { return visitPeer(t.Context(), n, server, newSource(keyCount)) })
	}

	require.NoError(t, group.Wait())

	require.EqualValues(t, 1, n.Usage().Dials, "Go peers limit connections per IP address")
	require.Equal(t, sessionCount, server.loadCount(&server.streamCount))
	require.Equal(t, sessionCount*keyCount, server.loadCount(&server.recordCount))
	require.Less(t, float64(sessionCount*keyCount*n.Usage().RecordSize)/time.Since(start).Seconds(), 1.05*bandwidth)
}
