package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/node"
)

func TestFleetVerdictCountsStandbysSeparately(t *testing.T) {
	for bucketError, expected := range map[string]string{
		"":        "1 of 1 nodes keeping up, and 1 on standby",
		"timeout": "1 of 2 nodes keeping up; b is waiting, and announcing nothing: timeout",
	} {
		standby := node.Stats{BindingLimit: node.LimitStandby, Replication: &node.ReplicationStats{Role: "standby", Error: bucketError}}
		fleet := fleetReport{{Node: "a", Stats: &node.Stats{KeepingUp: true}}, {Node: "b", Stats: &standby}}
		require.Equal(t, expected, strings.Split(fleet.String(), "\n")[0])
	}
}
