package ownership

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStaleNodeAcknowledgesNothingAfterItsLeaseEnds(t *testing.T) {
	errFenced := errors.New("fenced")
	gate := &Gate{checkLease: func() error { return errFenced }}
	require.NoError(t, gate.Check(ActionAcknowledge), "the bucket has the commit")
	gate.enter(StateStale, &Staleness{})
	require.ErrorIs(t, gate.Check(ActionAcknowledge), ErrStale)
	for _, action := range []Action{ActionAnswer, ActionConfirm, ActionSend} {
		require.ErrorIs(t, gate.Check(action), errFenced)
	}
}

func TestSendWaitsForTheEndOfEveryState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mayAnnounce := make(chan struct{})
		gate := &Gate{mayAnnounce: mayAnnounce}
		gate.enter(StateStale, &Staleness{})
		gate.enter(StateProvisional, errReadPending)
		startedAt := time.Now()
		time.AfterFunc(1*time.Hour, func() { gate.leave(StateStale) })
		time.AfterFunc(2*time.Hour, func() { close(mayAnnounce) })
		time.AfterFunc(3*time.Hour, func() { gate.leave(StateProvisional) })
		require.NoError(t, gate.Wait(t.Context(), ActionSend))
		require.Equal(t, 3*time.Hour, time.Since(startedAt))
	})
}

func TestCallWaitsForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		state    State
		cause    error
		expected time.Duration
	}{
		"during the first lookup":    {StateUnverified, errReadPending, lookupTimeout},
		"after an inconclusive read": {StateUnverified, newUnverifiedError(errNoQuorum), callTimeout},
		"on a stale node":            {StateStale, &Staleness{}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gate, startedAt := &Gate{}, time.Now()
				gate.enter(test.state, test.cause)
				require.NoError(t, gate.Wait(context.Background(), ActionAnswer))
				require.ErrorIs(t, gate.Wait(t.Context(), ActionConfirm), test.cause)
				require.Equal(t, test.expected, time.Since(startedAt))
			})
		})
	}
}
