package sockets

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

func TestMachineUtilizationCountsStealTimeAsBusy(t *testing.T) {
	before := procfs.CPUStat{User: 10, Idle: 100}
	require.Equal(t, 0.75, computeUtilization(before, procfs.CPUStat{User: 13, SoftIRQ: 1, Steal: 2, Idle: 101, Iowait: 1}))
	require.Zero(t, computeUtilization(before, before))
}
