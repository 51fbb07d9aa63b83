package batchserver

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestRateOfFullScansIsLimited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount = 1000
		f, keys, start := newFixture(t), generateKeys(0, 100), time.Now()
		require.NoError(t, f.announceKeys(testProvider, keys))
		violation := fmt.Errorf("%d requests that scan all of a provider's records were neither delayed nor refused", scanCount)
		for range scanCount {
			if f.renewKeys(keys) != nil || time.Since(start) > 0 {
				violation = nil
				break
			}
		}
		expectfail.Check(t, "KB28", violation)
	})
}
