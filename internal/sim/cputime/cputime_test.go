package cputime

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUtilizationCountsStealTimeAsBusy(t *testing.T) {
	before := Times{Computing: 10, Idle: 100}
	require.Equal(t, 0.75, Times{Computing: 14, Idle: 101, Disk: 1, Stolen: 2}.Subtract(before).GetUtilization())
	require.Zero(t, before.Subtract(before).GetUtilization())
	require.Zero(t, Times{Computing: 1}.Subtract(before), "the machine has restarted")
}

func TestTimesAreReadOnLinux(t *testing.T) {
	require.Equal(t, runtime.GOOS == "linux", ReadTimes(os.Getpid()).Sum() > 0)
	require.Zero(t, ReadTimes(-1))
}
