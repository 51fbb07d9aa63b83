package units

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScheduleFlagParsesWindows(t *testing.T) {
	var schedule Schedule
	require.NoError(t, schedule.Set("8:00-20:30=8Mbit, 22:00-24:00=5000"))
	require.NoError(t, schedule.Set("23:00-06:00=1MB"))
	require.Equal(t, "08:00-20:30=1000000,22:00-24:00=5000,23:00-06:00=1000000", schedule.String())
	for _, text := range []string{"08:00=1MB", "08:00-08:00=1MB", "08:00-25:00=1MB", "08:60-09:00=1MB", "08:00-09:00=0", "08:00-09:00=fast"} {
		require.ErrorContains(t, schedule.Set(text), text)
	}
}
