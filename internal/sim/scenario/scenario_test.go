package scenario

import (
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/require"
)

const validScenario = `duration: 44h
compression: 60
network: {peers: 10, churn: 0.05}
traffic:
  - {name: archive, keys: 1_000}
expect:
  min_holders: {min: 17}
`

func loadText(text string, overrides ...string) (*Scenario, error) {
	files := fstest.MapFS{"base.yaml": {Data: []byte(validScenario)}, "sub/test.yaml": {Data: []byte(text)}}
	return Load(files.ReadFile, "sub/test.yaml", overrides...)
}

func TestExtendsMergesMappingsAndReplacesLists(t *testing.T) {
	s, err := loadText("extends: [../base.yaml]\nnetwork: {peers: 30}\ntraffic: [{name: other, keys: 5}]\nexpect: {due_keys: {min: 1}}")
	require.NoError(t, err)
	require.Equal(t, 30, s.Network.Peers)
	require.Equal(t, 0.05, s.Network.Churn)
	require.Len(t, s.Traffic, 1)
	require.Equal(t, "other", s.Traffic[0].Name)
	require.Len(t, s.Expect, 2)
	require.Equal(t, 22*time.Minute, s.GetNodeConfig().Interval)
}

func TestOverrides(t *testing.T) {
	s, err := loadText(validScenario, "traffic.0.keys=20000", "mode=virtual", "expect.due_keys.max=7", "events=[{at: 1h, action: kill, repeat: 2, every: 2h}]")
	require.NoError(t, err)
	require.Equal(t, 0.25, s.GetSwarmConfig().SampleRate)
	require.Equal(t, 22*time.Hour, s.GetNodeConfig().Interval)
	require.Equal(t, "at most 7", s.Expect[MetricDueKeys].String())
	require.Equal(t, 5*time.Hour, s.ListOccurrences()[2].At)
}

func TestByteOrderMarkAndCRLF(t *testing.T) {
	expected, err := loadText(validScenario)
	require.NoError(t, err)
	actual, err := loadText("\uFEFF" + strings.ReplaceAll(validScenario, "\n", "\r\n"))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFileErrors(t *testing.T) {
	for text, expected := range map[string]string{
		"":                                "sub/test.yaml: the file is empty",
		"seed: 1\nnetwork:\n  pears: 3":   `sub/test.yaml: line 3: unknown field "pears"`,
		"duration: 2d":                    "a duration such as 90s",
		"duration: 44":                    "a duration such as 90s",
		"seed: 1\nseed: 2":                `"seed" already defined`,
		"extends: [test.yaml]":            "extends itself",
		"extends: [missing.yaml]":         "sub/missing.yaml",
		validScenario + "---\nseed: 2":    "more than one YAML document",
		"duration: 1h\nnodes: {count: 1}": "traffic is missing",
	} {
		_, err := loadText(text)
		require.ErrorContains(t, err, expected)
	}
}

func TestValueErrors(t *testing.T) {
	for _, test := range []struct{ override, expected string }{
		{"seed", "PATH=VALUE"},
		{"network.pears=3", `unknown field "pears"`},
		{"traffic.1.keys=3", `"1" is neither`},
		{"network.peers=0", "network.peers is 0"},
		{"record_ttl=22h30m", "record_ttl is 22h30m0s"},
		{"compression=.nan", "compression is NaN"},
		{"expect.holders.min=1", "a key of expect is holders"},
		{"traffic.0.from=other", "traffic.0.from is other"},
		{"traffic.0.nodes=[1]", "traffic.0.nodes is [1]"},
		{"traffic.0.hashes=[sha256]", "traffic.0.hashes is sha256"},
		{"events=[{action: crash}]", "events.0.action is crash"},
		{"events=[{action: wipe}]", "must be used with a cluster"},
		{"events=[{action: kill, members: [0]}]", "events.0.members is [0], must be used with a cluster"},
		{"cluster.members=1", "cluster.members is 1"},
		{"cluster.shards=4", "cluster.members is 0"},
		{"cluster={members: 2, shards: 3}", "cluster.shards is 3"},
		{"events=[{action: pause}]", "events.0.duration is missing"},
		{"events=[{action: kill, share: 1}]", "events.0.share is set, must be omitted"},
		{"events=[{action: kill, at: 45h}]", "events.0.at is 45h0m0s"},
		{"events=[{action: clock_jump, offset: 1h}]", "mode virtual"},
		{"events=[{action: partition, duration: 1h}]", "events.0.share is 0, must be set"},
		{"events=[{action: partition, duration: 1h, share: 0.1, prefix: '01'}]", "only if prefix is omitted"},
		{"events=[{action: partition, duration: 1h, share: 2}]", "events.0.share is 2"},
		{"events=[{action: slow_peers, duration: 1h, share: 0.1}]", "events.0.latency is missing"},
		{"events=[{action: slow_peers, duration: 1h, share: 0.1, record_latency: -1s}]", "events.0.record_latency is -1s"},
		{"events=[{action: slow_peers, duration: 1h, share: 0.1, latency: 1s}]", "mode virtual"},
		{"events=[{action: partition, duration: 2h, share: 0.1}, {action: partition, at: 1h, duration: 2h, prefix: '0'}]", "overlaps partition"},
		{"events=[{action: pause, duration: 2h}, {action: kill, at: 1h, nodes: [0]}]", "kill at 1h0m0s overlaps pause"},
	} {
		_, err := loadText(validScenario, test.override)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestClusterEvents(t *testing.T) {
	for events, expectedError := range map[string]string{
		"[{action: kill, members: [3]}]":                            "events.0.members is [3]",
		"[{action: destroy}]":                                       "events.0.members is missing",
		"[{action: kill, ledger: delete}]":                          "must be omitted in a cluster",
		"[{action: offline, duration: 1h, members: [0]}]":           "events.0.members is set",
		"[{action: destroy, members: [1]}, {action: kill, at: 9h}]": "kill at 9h0m0s overlaps destroy",
		"[{action: bucket_outage, duration: 2h}, {action: slow_bucket, at: 1h, members: [0], duration: 2h, latency: 1s}]": "overlaps bucket_outage",
		"[{action: isolate, members: [0], duration: 2h}, {action: isolate, at: 1h, members: [1], duration: 2h}]":          "overlaps isolate",
		"[{action: destroy, members: [1]}, {action: pause, members: [0], duration: 1h}]":                                  "",
		"[{action: isolate, members: [0], duration: 2h}, {action: bucket_outage, duration: 2h}, {action: wipe, at: 1h}]":  "",
	} {
		if _, err := loadText(validScenario, "cluster.members=3", "events="+events); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}

func TestLimitsOfAClusterAreSums(t *testing.T) {
	s, err := loadText(validScenario, "cluster.members=3", "nodes={count: 1, max_connections: 10, max_dial_rate: 5, link_bandwidth: 100, dial_timeout: 1s, rpc_timeout: 1s}")
	require.NoError(t, err)
	require.Equal(t, 10, s.GetNodeConfig().MaxConnections)
	require.Equal(t, Nodes{Count: 1, MaxConnections: 30, MaxDialRate: 15, LinkBandwidth: 300, DialTimeout: time.Second, RPCTimeout: time.Second}, s.SumLimits())
}
