package priority

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyLateTransfersNeedNoTurn(t *testing.T) {
	for _, areLate := range []bool{false, true} {
		for class := range classCount {
			synctest.Test(t, func(t *testing.T) {
				// Without dispatchers no turn comes, as on processors that the calls and a sync keep busy.
				s := &Scheduler{createdAt: time.Now()}
				s.turns[class] = make(chan struct{})
				defer close(s.turns[class])
				defer s.StartForegroundCall()()
				s.SetTransfersLate(areLate)
				var hasRun atomic.Bool
				go func() {
					s.Yield(class)
					hasRun.Store(true)
				}()
				synctest.Wait()
				require.Equal(t, areLate && class == Transfer, hasRun.Load(), "class %d, areLate %t", class, areLate)
			})
		}
	}
}
