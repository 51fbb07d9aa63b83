package connpool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/stretchr/testify/require"
)

// newStream is an outbound stream that has protocolID from negotiationTime after openedAt on.
type newStream struct {
	network.Stream
	protocolID      protocol.ID
	openedAt        time.Time
	negotiationTime time.Duration
}

func (s newStream) Stat() network.Stats {
	return network.Stats{Direction: network.DirOutbound, Opened: s.openedAt}
}

func (s newStream) Protocol() protocol.ID {
	if time.Since(s.openedAt) < s.negotiationTime {
		return ""
	}
	return s.protocolID
}

type singleStreamConn struct {
	network.Conn
	stream network.Stream
}

func (c singleStreamConn) GetStreams() []network.Stream { return []network.Stream{c.stream} }

func TestCloseWaitsForTheNewStreamOfAnotherComponent(t *testing.T) {
	h, err := libp2p.New(libp2p.NoListenAddrs, libp2p.DisableMetrics())
	require.NoError(t, err)
	defer h.Close()
	driver, id := newSharedDriver(h), h.ID()
	synctest.Test(t, func(t *testing.T) {
		const delay = newStreamTimeout / 5
		requireVerdict := func(protocolID protocol.ID, negotiationTime time.Duration, expectsHandover bool, expectedWait time.Duration) {
			t.Helper()
			stream := newStream{protocolID: protocolID, openedAt: time.Now(), negotiationTime: negotiationTime}
			require.Equal(t, expectsHandover, driver.belongsToHost(&Conn{id: id}, singleStreamConn{stream: stream}))
			require.InDelta(t, expectedWait, time.Since(stream.openedAt), float64(newStreamPeriod))
		}
		requireVerdict("/ipfs/kad/1.0.0", delay, false, newStreamTimeout)
		requireVerdict("/ipfs/bitswap/1.2.0", delay, true, delay)
		requireVerdict("/ipfs/kad/1.0.0", time.Hour, true, newStreamTimeout)
		time.AfterFunc(delay, func() { h.ConnManager().Protect(id, routingTableTag) })
		requireVerdict("/ipfs/kad/1.0.0", 0, false, delay)
	})
}
