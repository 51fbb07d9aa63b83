package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestDepartureTimeoutIsWithinTheGraceOfAShortInterval(t *testing.T) {
	runWithDHT(t, "two thirds have departed", 100, func(t *testing.T, network *fakeDHT) {
		const interval, grace = 22 * time.Minute, 2 * time.Minute
		network.interval = interval
		node := network.startOwner(reachAll).restartAfterCrash(func(rank int) bool { return rank%3 == 0 })
		time.Sleep(grace)
		expectfail.Check(t, "OWNER-23", node.Check())
		time.Sleep(interval / 4)
		require.NoError(t, node.Check())
	})
}
