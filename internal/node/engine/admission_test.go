package engine_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/node"
)

// limitedNetwork reports a bandwidth limit of 10 records/s.
type limitedNetwork struct{ *fakeNetwork }

func (n limitedNetwork) Usage() transport.Usage {
	usage := n.fakeNetwork.Usage()
	usage.RecordSize, usage.MaxBandwidth = 100, 1000
	return usage
}

func (limitedNetwork) Close() error { return nil }

func TestBacklogLimitOutlastsARestart(t *testing.T) {
	for name, test := range map[string]struct {
		downtime time.Duration
		expected error
	}{
		"restart":                        {0, node.ErrBacklog},
		"outage that leaves the backlog": {2 * time.Hour, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				engineConfig, network := newConfig(t)
				network.recordTime = 4 * time.Second
				parts := node.Options{Virtual: node.VirtualOptions{Self: engineConfig.Planner.Self, Transport: limitedNetwork{network}, Seed: 1}, FS: vfs.NewMem()}
				config := node.DefaultConfig()
				config.DataDir, config.Bootstrap = "data", network.peers[:1]
				provideKeys := func(announcer *node.Node, name string, count int) error {
					var keys []multihash.Multihash
					for _, key := range hashValues(t, name, count) {
						keys = append(keys, key)
					}
					return announcer.Provide(t.Context(), keys...)
				}
				announcer, err := node.Open(config, parts)
				require.NoError(t, err)
				defer func() { require.NoError(t, announcer.Close()) }()
				time.Sleep(time.Minute)
				// These need 105 minutes of the link, and the limit is 60.
				require.NoError(t, provideKeys(announcer, "saved", 3000))
				time.Sleep(time.Minute)
				require.ErrorIs(t, provideKeys(announcer, "refused", 200), node.ErrBacklog)

				for range 2 {
					require.NoError(t, announcer.Close())
					time.Sleep(test.downtime)
					announcer, err = node.Open(config, parts)
					require.NoError(t, err)
					require.ErrorIs(t, provideKeys(announcer, "refused", 200), test.expected)
					time.Sleep(10 * time.Second)
				}
			})
		})
	}
}
