package memory

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/require"
)

func TestOnlyAnImmediateAttemptAtAnotherAddressIsAFallback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log dialLog
		runAttempt := func(port string) bool {
			defer log.endAttempt("peer")
			return log.startAttempt("peer", multiaddr.StringCast("/ip4/127.0.0.1/tcp/"+port))
		}
		require.False(t, runAttempt("1"))
		require.True(t, runAttempt("2"))
		require.False(t, runAttempt("1"))
		time.Sleep(time.Millisecond)
		require.False(t, runAttempt("2"))
	})
}
