package runner

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
)

func TestPlainSweepNeedsTwoToThreeDialsPerPeer(t *testing.T) {
	sendNothing := func(context.Context, faultySession, transport.KeySource) error { return nil }
	for dialsPerPeer, holdsFloor := range map[float64]bool{1.5: false, 2.5: true} {
		s := loadSmallScenario(t, "network={peers: 200, undialable_share: 0.1}", "duration=50h", "traffic=[{name: archive, keys: 200}]",
			fmt.Sprint("nodes.max_dial_rate=", dialsPerPeer*200/(22*3600)/plainSweepShare))
		result := runScenario(t, s, Options{wrapNetwork: func(network transport.Network) transport.Network { return faultyNetwork{network, sendNothing} }})
		require.Positive(t, result.Floor.Node.Violations)
		require.Equal(t, result.Floor.Node.Checks, result.Floor.PlainSweep.Checks)
		require.Equal(t, holdsFloor, result.Floor.PlainSweep.Violations == 0, dialsPerPeer)
	}
}
