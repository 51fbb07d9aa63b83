package ledger_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

const (
	interval, grace = 22 * time.Hour, 2 * time.Hour
	cursorOffset    = 0x9abc_def0
)

var startTime = clock.Wall(time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC).UnixNano())

// newCursor returns a cursor over regions whose prefixes have *regionBits bits.
func newCursor(regionBits *uint8, now clock.Wall) *ledger.SweepCursor {
	findRegion := func(position keyspace.Position) keyspace.Prefix { return keyspace.NewPrefix(position, *regionBits) }
	return ledger.NewSweepCursor(interval, keyspace.Prefix{}, cursorOffset, findRegion, now)
}

func takeSlots(cursor *ledger.SweepCursor, now clock.Wall) (slots []ledger.Slot) {
	for slot, isDue := cursor.TakeSlot(now); isDue; slot, isDue = cursor.TakeSlot(now) {
		slots = append(slots, slot)
	}
	return slots
}

func TestSplitsMergesAndRestartsNeitherSkipNorRepeat(t *testing.T) {
	random, regionBits := rand.New(rand.NewPCG(1, 1)), uint8(0)
	cursor := newCursor(&regionBits, startTime)
	var previous *ledger.Slot
	lastSlots := map[keyspace.Position]clock.Wall{}
	for range 50 {
		lastSlots[keyspace.Position(random.Uint32())] = startTime
	}
	for now := startTime; now < startTime.Add(10*interval); now = now.Add(time.Duration(random.Int64N(int64(grace)))) {
		if regionBits = uint8(random.IntN(10)); random.IntN(4) == 0 {
			value := cursor.GetValue()
			cursor = newCursor(&regionBits, now)
			require.True(t, cursor.Restore(value, now))
		}
		for _, slot := range takeSlots(cursor, now) {
			require.True(t, previous == nil || slot.Positions.First == previous.Positions.Last+1)
			require.LessOrEqual(t, slot.At, now)
			previous = &slot
			for position, last := range lastSlots {
				if slot.Positions.Contains(position) {
					require.Less(t, slot.At.Sub(last), interval+grace)
					require.True(t, last == startTime || slot.At.Sub(last) > interval-grace)
					lastSlots[position] = slot.At
				}
			}
		}
	}
	for _, last := range lastSlots {
		require.Greater(t, last, startTime.Add(8*interval))
	}
}

func TestPauseYieldsOneCycleOfSlots(t *testing.T) {
	regionBits := uint8(6)
	var covered keyspace.Set
	slots := takeSlots(newCursor(&regionBits, startTime), startTime.Add(100*interval))
	for _, slot := range slots {
		covered = covered.Union(slot.Positions.Set())
	}
	require.True(t, covered.IsFull())
	require.LessOrEqual(t, len(slots), 1<<regionBits+1)
}

func TestFindSlotAgreesWithTakeSlot(t *testing.T) {
	regionBits := uint8(5)
	cursor := newCursor(&regionBits, startTime)
	takeSlots(cursor, startTime)
	predictions := map[keyspace.Prefix]clock.Wall{}
	for index := range keyspace.Position(1 << regionBits) {
		position := index<<(keyspace.PositionBits-regionBits) + 12345
		predictions[keyspace.NewPrefix(position, regionBits)] = cursor.FindNextSlot(position)
	}
	slots := takeSlots(cursor, startTime.Add(interval))
	require.Len(t, slots, len(predictions))
	for _, slot := range slots {
		require.Equal(t, predictions[slot.Prefix], slot.At)
		require.Equal(t, slot.At, cursor.FindLastSlot(slot.Positions.Last, slot.At.Add(interval/2)))
	}
}

func TestCursorFromTheFutureIsRejected(t *testing.T) {
	regionBits := uint8(5)
	cursor := newCursor(&regionBits, startTime)
	require.False(t, cursor.Restore(newCursor(&regionBits, startTime.Add(10*interval)).GetValue(), startTime))
	require.NotEmpty(t, takeSlots(cursor, startTime))
}

func TestSlotsOfAScopeSpreadOverTheInterval(t *testing.T) {
	for _, scope := range []keyspace.Prefix{keyspace.NewPrefix(0, 1), keyspace.NewPrefix(0xb400_0000, 6), keyspace.NewPrefix(0xffff_ffff, 12)} {
		for _, regionBits := range []uint8{0, scope.Length + 6} {
			findRegion := func(position keyspace.Position) keyspace.Prefix { return keyspace.NewPrefix(position, regionBits) }
			cursor := ledger.NewSweepCursor(interval, scope, cursorOffset, findRegion, startTime)
			takeSlots(cursor, startTime.Add(interval))
			nextSlotTime := cursor.FindNextSlot(scope.Range().Last)
			var covered keyspace.Set
			previous := startTime.Add(interval)
			for _, slot := range takeSlots(cursor, startTime.Add(2*interval)) {
				require.Less(t, slot.At.Sub(previous), grace)
				covered, previous = covered.Union(slot.Positions.Set()), slot.At
				if slot.Positions.Contains(scope.Range().Last) {
					require.Equal(t, nextSlotTime, slot.At)
					require.Equal(t, slot.At, cursor.FindLastSlot(scope.Range().Last, slot.At.Add(interval/2)))
				}
			}
			require.Equal(t, scope.Range().Set(), covered)
		}
	}
}
