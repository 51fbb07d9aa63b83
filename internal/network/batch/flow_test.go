package batch

import (
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

const (
	testProgressPeriod = 10 * time.Second
	testRPCTimeout     = 2 * time.Minute
)

// simulatedLink is a stream to a scriptedPeer in virtual time. Rates are in bytes per second, and 0 is unlimited.
type simulatedLink struct {
	// bandwidthLimit blocks Write. linkRate delays the bytes after they are written.
	bandwidthLimit, linkRate int
	// bufferSize is the undelivered bytes above which Write blocks. 0 is unlimited.
	bufferSize int
	rtt        time.Duration

	peer        *scriptedPeer
	deliveredAt time.Time
	// arrivalTimes has one element for each unread byte of peer.
	arrivalTimes []time.Time
	byteCount    int
}

func computeSendDuration(byteCount, rate int) time.Duration {
	if rate == 0 {
		return 0
	}
	return time.Duration(byteCount) * time.Second / time.Duration(rate)
}

func (l *simulatedLink) newClient(updateSize int) *Client {
	l.peer, l.deliveredAt = newScriptedPeer(answerWithoutMatch), time.Now()
	l.arrivalTimes = make([]time.Time, l.peer.Len())
	return NewClient(l, ClientConfig{Addrs: testAddrs, RPCTimeout: testRPCTimeout, ProgressPeriod: testProgressPeriod, UpdateSize: updateSize})
}

func (l *simulatedLink) Write(frame []byte) (int, error) {
	time.Sleep(computeSendDuration(len(frame), l.bandwidthLimit))
	l.deliveredAt = time.Now().Add(max(time.Until(l.deliveredAt), 0) + computeSendDuration(len(frame), l.linkRate))
	size, err := l.peer.Write(frame)
	for len(l.arrivalTimes) < l.peer.Len() {
		l.arrivalTimes = append(l.arrivalTimes, l.deliveredAt.Add(l.rtt))
	}
	if l.bufferSize > 0 {
		time.Sleep(time.Until(l.deliveredAt) - computeSendDuration(l.bufferSize, l.linkRate))
	}
	l.byteCount += size
	return size, err
}

func (l *simulatedLink) Read(buffer []byte) (int, error) {
	delay := time.Until(l.arrivalTimes[0])
	if delay > testRPCTimeout {
		return 0, os.ErrDeadlineExceeded
	}
	time.Sleep(delay)
	l.arrivalTimes = l.arrivalTimes[1:]
	l.byteCount++
	return l.peer.Read(buffer[:1])
}

// timedSource records the time before each acknowledgement.
type timedSource struct {
	fakeStore
	previousTime time.Time
	delays       []time.Duration
}

func newTimedSource(keys [][]byte) *timedSource {
	return &timedSource{fakeStore: fakeStore{keys: keys}, previousTime: time.Now()}
}

func (s *timedSource) Acknowledge(last []byte, recordCount int) {
	s.fakeStore.Acknowledge(last, recordCount)
	s.delays, s.previousTime = append(s.delays, time.Since(s.previousTime)), time.Now()
}

func TestSlowTransferIsAcknowledgedEveryProgressPeriod(t *testing.T) {
	keys := newFakeStore(5 * MaxKeys).keys
	calls := map[string]func(*Client, transport.KeySource) error{
		"Announce": func(client *Client, source transport.KeySource) error { return client.Announce(t.Context(), source) },
		"Renew": func(client *Client, source transport.KeySource) error {
			return client.Renew(t.Context(), transport.Renewal{Changes: source})
		},
	}
	// An update of 128 keys takes 4.1 s at 1,000 bytes per second.
	cases := map[string]struct {
		link                    simulatedLink
		maxFirstDelay, maxDelay time.Duration
	}{
		"bandwidth limit":                    {simulatedLink{bandwidthLimit: 2000}, testProgressPeriod, testProgressPeriod},
		"limit below 128 keys in the period": {simulatedLink{bandwidthLimit: 100}, 42 * time.Second, 42 * time.Second},
		"slow link":                          {simulatedLink{linkRate: 1000}, 5 * time.Second, testProgressPeriod},
		"slow link with a small buffer":      {simulatedLink{linkRate: 2000, bufferSize: 16 << 10}, 3 * time.Second, testProgressPeriod},
	}
	for callName, call := range calls {
		for name, c := range cases {
			t.Run(callName+"/"+name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					c.link.rtt = 100 * time.Millisecond
					source := newTimedSource(keys)
					require.NoError(t, call(c.link.newClient(0), source))
					require.Equal(t, len(keys), source.acknowledgedCount)
					require.LessOrEqual(t, source.delays[0], c.maxFirstDelay)
					require.LessOrEqual(t, slices.Max(source.delays), c.maxDelay)
					require.InEpsilon(t, 32*len(keys), c.link.byteCount, 0.005)
				})
			})
		}
	}
}

func TestHighRTTKeepsUpdatesFull(t *testing.T) {
	const flightCount = 4
	keys := newFakeStore(flightCount * MaxInFlight * MaxKeys).keys
	cases := map[string]struct {
		rtt                            time.Duration
		updateSize, expectedRoundTrips int
	}{
		"unknown peer":             {300 * time.Millisecond, 0, flightCount + 2},
		"known peer":               {300 * time.Millisecond, MaxKeys, flightCount},
		"RTT above ProgressPeriod": {2 * testProgressPeriod, MaxKeys, flightCount},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link, start := simulatedLink{rtt: c.rtt}, time.Now()
				require.NoError(t, link.newClient(c.updateSize).Announce(t.Context(), &fakeStore{keys: keys}))
				require.EqualValues(t, c.expectedRoundTrips, time.Since(start)/c.rtt)
			})
		})
	}
}
