package engine

import (
	"context"
	"errors"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planner"
	"github.com/keysweep/keysweep/internal/transport"
)

var errStreamReset = errors.New("stream reset")

// recordingSession acknowledges up to maxKeyCount keys, one at a time, and then fails.
type recordingSession struct {
	transport.Session
	maxKeyCount int
	keys        [][]byte
}

func (s *recordingSession) Announce(_ context.Context, source transport.KeySource) error {
	for after := []byte(nil); len(s.keys) < s.maxKeyCount; {
		keys, err := source.ReadKeys(after, 1)
		if len(keys) == 0 {
			return err
		}
		after = keys[0]
		s.keys = append(s.keys, after)
		source.Acknowledge(after, 1)
	}
	return errStreamReset
}

func TestUrgentKeysGoFirstAndProgressNeverOverstates(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	selectNewKeys := func(positions keyspace.Set) planner.Selection {
		return planner.Selection{Positions: positions, After: sequences[2], UpTo: sequences[3]}
	}
	positions, urgent := keyspace.NewPrefix(0, 4).Range().Set(), keyspace.NewPrefix(1<<27, 6).Range().Set()
	nextUrgent := keyspace.NewPrefix(1<<26, 7).Range().Set()
	allKeys := selectKeys(saved, selectNewKeys(positions))
	urgentKeys := append(selectKeys(saved, selectNewKeys(urgent)), selectKeys(saved, selectNewKeys(nextUrgent))...)
	for _, maxKeyCount := range []int{len(urgentKeys) + 10, len(allKeys) - 10, math.MaxInt} {
		session := &recordingSession{maxKeyCount: maxKeyCount}
		sender := transferSender{
			engine:     &Engine{config: Config{Store: store}},
			transfer:   planner.Transfer{New: []planner.Selection{selectNewKeys(positions)}, Urgent: urgent, ReportPeriod: time.Hour},
			reportedAt: time.Now(),
			claimNext:  func(progress planner.Progress) keyspace.Set { return nextUrgent.Subtract(progress.New) },
		}
		err := sender.send(t.Context(), session)
		require.Equal(t, urgentKeys, session.keys[:len(urgentKeys)])
		require.Len(t, session.keys, sender.progress.RecordCount)
		expected := allKeys
		if maxKeyCount < len(allKeys) {
			require.ErrorIs(t, err, errStreamReset)
			// Further keys may share the position of the last one.
			expected = session.keys[:maxKeyCount-1]
		} else {
			require.NoError(t, err)
			require.ElementsMatch(t, allKeys, session.keys)
		}
		require.ElementsMatch(t, expected, selectKeys(saved, selectNewKeys(sender.progress.New)))
	}
}

func TestExpressPartOmitsOtherCommits(t *testing.T) {
	store, saved, sequences := openFilledStore(t)
	positions, session := keyspace.NewPrefix(0, 4).Range().Set(), &recordingSession{maxKeyCount: math.MaxInt}
	sender := transferSender{engine: &Engine{config: Config{Store: store}}, reportedAt: time.Now(), transfer: planner.Transfer{
		Express:      []planner.Selection{{Positions: positions, UpTo: sequences[3]}},
		IsExpress:    func(_ keyspace.Position, sequence planner.Sequence) bool { return sequence == sequences[2] },
		ReportPeriod: time.Hour,
	}}
	require.NoError(t, sender.send(t.Context(), session))
	require.NotEmpty(t, session.keys)
	require.Equal(t, selectKeys(saved, planner.Selection{Positions: positions, After: sequences[1], UpTo: sequences[2]}), session.keys)
	require.Equal(t, planner.Progress{RecordCount: len(session.keys), Express: positions}, sender.progress)
}
