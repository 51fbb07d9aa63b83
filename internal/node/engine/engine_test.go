package engine_test

import (
	"encoding/json"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/node/engine"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

func TestLedgerIsTrustedOnlyByItsOwner(t *testing.T) {
	for name, change := range map[string]func(*engine.Config){
		"unchanged": nil,
		"identity":  func(c *engine.Config) { c.Planner.Self = peer.ID(hashValues(t, "other", 1)[0]) },
		"protocol":  func(c *engine.Config) { c.Protocol = "/other/kad/1.0.0" },
		"namespace": func(c *engine.Config) { c.LedgerNamespace = "/other" },
		"interval":  func(c *engine.Config) { c.Planner.Interval /= 2 },
		"clock":     func(c *engine.Config) { c.Now = func() time.Time { return time.Now().Add(-30 * time.Hour) } },
		"damage":    func(c *engine.Config) { _ = c.Checkpoints.WriteState(map[string][]byte{"header": []byte("{")}) },
	} {
		synctest.Test(t, func(t *testing.T) {
			config, network := newConfig(t)
			keys := saveKeys(t, config, "key", 200)
			runEngine(t, config, time.Minute)
			require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
			if network.takeRecordCount(); change != nil {
				change(&config)
				runEngine(t, config, 10*time.Minute)
				require.GreaterOrEqual(t, network.takeRecordCount(), keyspace.ReplicaCount*len(keys), name)
			}
			runEngine(t, config, 10*time.Minute)
			require.Zero(t, network.takeRecordCount(), name)
		})
	}
}

// The file has the state entries that commit 191be65 wrote one minute after it was given the 200 keys.
func TestCheckpointOfTheReleasedVersionOpens(t *testing.T) {
	data, err := os.ReadFile("testdata/ledger-191be65.json")
	require.NoError(t, err)
	var entries map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &entries))
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		keys := saveKeys(t, config, "key", 200)
		state := map[string][]byte{"header": entries["header"]}
		for _, info := range network.peers {
			state["peer/"+string(info.ID)] = entries[info.ID.String()]
			for _, key := range keys {
				network.records[info.ID][string(key)] = true
			}
		}
		require.NoError(t, config.Checkpoints.WriteState(state))
		config.Bootstrap = func() []peer.AddrInfo { return nil }
		time.Sleep(2 * time.Minute)

		e := startEngine(t, config)
		newKeys := saveKeys(t, config, "new", 50)
		time.Sleep(30 * time.Minute)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(newKeys...))
		require.Equal(t, (keyspace.ReplicaCount+1)*len(newKeys), network.takeRecordCount(), "only the new keys are sent")
		require.Equal(t, peerCount, e.GetReport().LivePeers)

		time.Sleep(config.Planner.Interval + config.Planner.Grace)
		require.GreaterOrEqual(t, network.takeRecordCount(), keyspace.ReplicaCount*(len(keys)+len(newKeys)), "all keys are renewed")
	})
}

func TestResetStreamsResumeWithoutGapsOrRepeats(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		network.resetAfter = 50
		keys, e := saveKeys(t, config, "key", 500), startEngine(t, config)
		time.Sleep(30 * time.Minute)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
		recordCount := network.takeRecordCount()
		require.Less(t, recordCount, 25*len(keys))
		require.EqualValues(t, recordCount, e.Counters.Records.Load())
		require.Positive(t, e.Counters.FailedVisits.Load())
	})
}

func TestPriorityKeysOvertakeABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		network.recordTime = 500 * time.Millisecond
		keys, e := saveKeys(t, config, "key", 5000), startEngine(t, config)
		time.Sleep(3 * time.Minute)
		waiting := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return network.countMinHolders(key) > 0 })
		marked := append(saveKeys(t, config, "new", 5), waiting[:5]...)
		unsaved := hashValues(t, "unsaved", 1)
		e.Prioritize(append(unsaved, marked...), true)
		time.Sleep(90 * time.Second)
		require.GreaterOrEqual(t, network.countMinHolders(marked...), keyspace.FindableCount)
		require.Zero(t, network.countMinHolders(waiting...), "the backlog must remain")
		require.Zero(t, network.countMinHolders(unsaved...))
		for _, key := range marked {
			sequence, _, err := getStore(config).Get(key)
			require.NoError(t, err)
			require.True(t, e.GetKeyReport(keyspace.Locate(key), ledger.Sequence(sequence)).Findable)
		}
	})
}

func TestRecordsWaitForAnAddressAndCarryItsChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, network := newConfig(t)
		network.setAddrs()
		keys := saveKeys(t, config, "key", 200)
		startEngine(t, config)
		time.Sleep(time.Minute)
		require.Zero(t, network.takeRecordCount())

		first, second := multiaddr.StringCast("/ip4/127.0.0.1/tcp/2"), multiaddr.StringCast("/ip4/127.0.0.1/tcp/3")
		network.setAddrs(first)
		time.Sleep(5 * time.Minute)
		require.Equal(t, keyspace.ReplicaCount, network.countMinHolders(keys...))
		network.takeRecordCount()

		network.setAddrs(first, second)
		time.Sleep(5 * time.Minute)
		require.Equal(t, peerCount, network.takeRecordCount())
		network.setAddrs(second, first)
		time.Sleep(5 * time.Minute)
		require.Zero(t, network.takeRecordCount())
	})
}
