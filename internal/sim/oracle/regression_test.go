package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/history"
)

func TestKeyRegressesOnlyAfterItWasFindable(t *testing.T) {
	oracle, peers := newOracle(), newPeers(30, testKey)
	require.Zero(t, judgeRanks(t, oracle, 1.1, peers, 0, Quorum-1).Regressed)
	require.Zero(t, judgeRanks(t, oracle, 1.2, peers, 0, Quorum).Regressed)
	coverage := judgeRanks(t, oracle, 1.3, peers, 0, Quorum-1)
	require.Equal(t, 1, coverage.Regressed)
	require.Zero(t, coverage.NotFindable, "the key is not due yet")

	addCall(oracle, history.Remove, 1.4)
	require.Zero(t, judgeRanks(t, oracle, 1.5, peers, 0, 0).Regressed)
	addCall(oracle, history.Provide, 1.6)
	require.Zero(t, judgeRanks(t, oracle, 1.7, peers, 0, 0).Regressed)
}
