package engine_test

import (
	"bytes"
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// observedNetwork calls beforeAnnounce at the start of each transfer.
type observedNetwork struct {
	*fakeNetwork
	beforeAnnounce func()
}

type observedSession struct {
	transport.Session
	beforeAnnounce func()
}

func (n observedNetwork) Open(ctx context.Context, target peer.AddrInfo, hooks transport.Hooks) (transport.Session, error) {
	session, err := n.fakeNetwork.Open(ctx, target, hooks)
	return observedSession{session, n.beforeAnnounce}, err
}

func (s observedSession) Announce(ctx context.Context, source transport.KeySource) error {
	s.beforeAnnounce()
	return s.Session.Announce(ctx, source)
}

func copyState(store *keystore.Store) (map[string][]byte, error) {
	entries := map[string][]byte{}
	return entries, store.ReadState(func(name string, value []byte) error {
		entries[name] = bytes.Clone(value)
		return nil
	})
}

func TestAddrsRevertedAfterACrashAreSent(t *testing.T) {
	wrongAddr := multiaddr.StringCast("/ip4/127.0.0.1/tcp/2")
	for name, changeDelay := range map[string]time.Duration{"changed before the start": 0, "changed while running": time.Minute} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				config, network := newConfig(t)
				originalAddrs := network.Addrs()
				saveKeys(t, config, "key", 200)
				runEngine(t, config, time.Minute)

				// The crash leaves the state that was stored when the first record with wrongAddr was sent.
				copyCrashState := sync.OnceValues(func() (map[string][]byte, error) { return copyState(getStore(config)) })
				config.Network = observedNetwork{network, func() {
					_, _ = copyCrashState() // The test's own call returns the same error.
				}}
				if network.takeRecordCount(); changeDelay == 0 {
					network.setAddrs(wrongAddr)
				}
				e := startWithFeed(config)
				time.Sleep(changeDelay)
				network.setAddrs(wrongAddr)
				time.Sleep(time.Minute)
				require.NoError(t, e.Close())
				require.Equal(t, peerCount, network.takeRecordCount())
				crashState, err := copyCrashState()
				require.NoError(t, err)
				require.NoError(t, config.Checkpoints.WriteState(crashState))

				network.setAddrs(originalAddrs...)
				runEngine(t, config, time.Minute)
				require.Equal(t, peerCount, network.takeRecordCount())
				runEngine(t, config, time.Minute)
				require.Zero(t, network.takeRecordCount())
			})
		})
	}
}
