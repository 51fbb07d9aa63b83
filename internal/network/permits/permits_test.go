package permits

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func startAcquire(ctx context.Context, s *Semaphore, count int) {
	go func() { _ = s.Acquire(ctx, count) }()
	synctest.Wait()
}

func TestWaitersAreServedInOrderAndCancelledOnesLeaveTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(3)
		ctx, cancel := context.WithCancel(t.Context())
		startAcquire(t.Context(), s, 2)
		startAcquire(ctx, s, 2)
		startAcquire(t.Context(), s, 1)
		require.False(t, s.TryAcquire())
		require.Equal(t, Usage{Limit: 3, Held: 2, Peak: 2, Waiters: 2}, s.Usage())

		cancel()
		synctest.Wait()

		require.Equal(t, Usage{Limit: 3, Held: 3, Peak: 3}, s.Usage())
	})
}

func TestChangedLimitAppliesToWaiters(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewSemaphore(2)
		for range 3 {
			startAcquire(t.Context(), s, 2)
		}
		s.SetLimit(4)
		require.Equal(t, Usage{Limit: 4, Held: 4, Peak: 4, Waiters: 1}, s.Usage())
		s.SetLimit(1)
		s.Release(3)
		require.Equal(t, 1, s.Usage().Waiters)
		s.Release(1)
		require.Equal(t, Usage{Limit: 1, Held: 2, Peak: 4}, s.Usage(), "a request above the limit does not block the queue")
	})
}
