package backlog_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/backlog"
	"github.com/keysweep/keysweep/internal/planning/clock"
	"github.com/keysweep/keysweep/internal/planning/ledger"
)

var allPositions = keyspace.FullRange().Set()

type savedKey struct {
	position keyspace.Position
	sequence ledger.Sequence
}

// fixture is a backlog and the exact keys that it summarizes.
type fixture struct {
	*backlog.Backlog
	keys     []savedKey
	sequence ledger.Sequence
	now      clock.Instant
}

func newFixture() *fixture { return &fixture{Backlog: backlog.New(keyspace.Prefix{}), now: 1} }

// summarize returns the updates for the 16-bit prefixes of changed.
func (f *fixture) summarize(changed []savedKey) (updates []backlog.Prefix16Update) {
	indexes := map[keyspace.Prefix16]int{}
	for _, key := range changed {
		if _, isListed := indexes[key.position.Prefix16()]; !isListed {
			indexes[key.position.Prefix16()], updates = len(updates), append(updates, backlog.Prefix16Update{Prefix16: key.position.Prefix16()})
		}
	}
	for _, key := range f.keys {
		if index, isListed := indexes[key.position.Prefix16()]; isListed {
			updates[index].Count, updates[index].Latest = updates[index].Count+1, max(updates[index].Latest, key.sequence)
		}
	}
	return updates
}

// commit adds keys at positions and removes the first removeCount keys.
func (f *fixture) commit(removeCount int, positions ...keyspace.Position) {
	f.sequence, f.now = f.sequence+1, f.now+1
	changed := slices.Clone(f.keys[:removeCount])
	f.keys = f.keys[removeCount:]
	for _, position := range positions {
		f.keys, changed = append(f.keys, savedKey{position, f.sequence}), append(changed, savedKey{position, f.sequence})
	}
	f.Update(f.sequence, f.summarize(changed), f.now)
}

func (f *fixture) restart(checkpoint backlog.Checkpoint) {
	f.Backlog = backlog.New(keyspace.Prefix{})
	f.Update(f.sequence, f.summarize(f.keys), f.now)
	f.Restore(checkpoint, f.now)
}

func (f *fixture) releaseAll() {
	for f.Held().GetTotal() > 0 {
		f.Release(keyspace.Prefix{}, 1<<40, f.now)
	}
}

// listReleased returns the keys that SelectReleased selects, and checks that the other methods agree with it.
func (f *fixture) listReleased(t *testing.T) map[savedKey]bool {
	selections, released, fraction := f.SelectReleased(allPositions), map[savedKey]bool{}, 0.0
	for _, selection := range selections {
		fraction += selection.Positions.Fraction()
	}
	require.True(t, ledger.JoinPositions(selections).IsFull() && fraction == 1, "selections must partition the positions")
	for _, key := range f.keys {
		isReleased := slices.ContainsFunc(selections, func(s ledger.Selection) bool { return s.Positions.Contains(key.position) && key.sequence <= s.UpTo })
		if isReleased == f.IsHeld(key.position, key.sequence) {
			t.Fatalf("SelectReleased and IsHeld disagree on %v", key)
		}
		if isReleased {
			released[key] = true
		}
		if isReleased && f.Released().GetLatest(key.position.Prefix16()) < key.sequence {
			t.Fatalf("Released omits %v", key)
		}
	}
	return released
}

// drawPositions returns positions in 256 16-bit prefixes, so that many share one.
func drawPositions(random *rand.Rand, count int) (positions []keyspace.Position) {
	for range count {
		positions = append(positions, keyspace.Position(random.Uint32()&0xf00f_ffff))
	}
	return positions
}

func TestKeysAreHeldUntilReleasedAndThenStayReleased(t *testing.T) {
	for seed := range uint64(4) {
		random, f := rand.New(rand.NewPCG(seed, 1)), newFixture()
		var released map[savedKey]bool
		for step := range 400 {
			region := keyspace.NewPrefix(keyspace.Position(random.Uint32()), uint8(random.IntN(5)))
			operation := random.IntN(40)
			isRelease := operation > 15 && f.Held().EstimatePrefixCount(region) > 0
			var releasedPrefix keyspace.Prefix
			switch {
			case isRelease:
				releasedPrefix, _ = f.Release(region, int64(1+random.IntN(20)), f.now)
			case operation == 0:
				f.restart(f.TakeCheckpoint())
			default:
				f.commit(random.IntN(1+len(f.keys)/20), drawPositions(random, random.IntN(40))...)
			}
			current := f.listReleased(t)
			for _, key := range f.keys {
				if released[key] && !current[key] {
					t.Fatalf("seed %d, step %d: %v is held again", seed, step, key)
				}
				if !released[key] && current[key] && (!isRelease || !releasedPrefix.Contains(key.position) || !region.Contains(key.position)) {
					t.Fatalf("seed %d, step %d: %v was released without notice", seed, step, key)
				}
			}
			released = current
			require.EqualValues(t, len(f.keys), f.Saved().GetTotal())
			require.Equal(t, len(released) < len(f.keys), f.Held().GetTotal() > 0)
			require.Equal(t, len(released) < len(f.keys), f.FindOldest(keyspace.Prefix{}) <= f.now)
			require.Positive(t, f.FindOldest(keyspace.Prefix{}))
		}
		f.releaseAll()
		require.Len(t, f.listReleased(t), len(f.keys))
	}
}

func TestBoundedReleasesReachOldKeysDuringIngest(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 1)), newFixture()
	f.commit(0, drawPositions(random, 1000)...)
	savedAt := f.now
	f.now++
	for range 30 {
		_, keyCount := f.Release(keyspace.Prefix{}, 50, f.now)
		require.Less(t, keyCount, int64(75))
		require.LessOrEqual(t, len(f.SelectReleased(allPositions)), 3, "each watermark costs every holder a ledger entry")
		// These keys come first in keyspace order, and exceed a release.
		f.commit(0, slices.Repeat([]keyspace.Position{0}, 60)...)
		if !slices.ContainsFunc(f.keys[:1000], func(key savedKey) bool { return f.IsHeld(key.position, key.sequence) }) {
			require.Greater(t, f.FindOldest(keyspace.Prefix{}), savedAt)
			return
		}
		require.LessOrEqual(t, f.FindOldest(keyspace.Prefix{}), savedAt)
	}
	t.Fatal("the keys of the first commit are still held")
}

func TestKeysAreEstablishedAtTheSecondCallAfterTheirRelease(t *testing.T) {
	f := newFixture()
	f.commit(0, 1<<31)
	f.releaseAll()
	f.commit(0, 1)
	for _, expected := range []int64{0, 1, 1} {
		f.Establish()
		require.Equal(t, expected, f.Established().GetTotal())
	}
}

func TestFindNextHeldWrapsAround(t *testing.T) {
	f := newFixture()
	f.commit(0, 0x1000_0005, 0x8000_0005)
	for from, expected := range map[keyspace.Position]keyspace.Position{0: 0x1000_0000, 0x1001_0000: 0x8000_0000, 0xffff_ffff: 0x1000_0000} {
		require.Equal(t, expected, f.FindNextHeld(from))
	}
}

func TestRestoreToleratesInvalidWatermarks(t *testing.T) {
	f := newFixture()
	f.commit(0, drawPositions(rand.New(rand.NewPCG(1, 1)), 100)...)
	f.restart(backlog.Checkpoint{})
	require.Len(t, f.listReleased(t), 100, "a checkpoint without watermarks releases all keys")

	f.restart(backlog.Checkpoint{ReleasedKeys: 1 << 40, Watermarks: []backlog.Watermark{{First: -5}, {First: 40_000, Sequence: 99}, {First: 9}, {First: 1 << 20}}})
	f.listReleased(t)
	f.commit(0, 0xffff_ffff)
	require.True(t, f.IsHeld(0xffff_ffff, f.sequence), "a watermark must not exceed the latest commit")
}

func TestKeyIndexAgreesWithTheKeys(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 1)), newFixture()
	for range 5 {
		f.commit(len(f.keys)/4, drawPositions(random, 30)...)
	}
	for range 500 {
		prefix, after := keyspace.NewPrefix(drawPositions(random, 1)[0], uint8(random.IntN(keyspace.Prefix16Bits+1))), ledger.Sequence(random.IntN(6))
		keyCount, newPrefixes := 0.0, map[keyspace.Prefix16]bool{}
		for _, key := range f.keys {
			if !prefix.Contains(key.position) {
				continue
			}
			if keyCount++; key.sequence > after {
				newPrefixes[key.position.Prefix16()] = true
			}
		}
		require.Equal(t, keyCount, f.Saved().EstimatePrefixCount(prefix))
		require.Equal(t, keyCount, f.Saved().EstimateCount(prefix.Range().Set()))
		require.Equal(t, len(newPrefixes) > 0, f.Saved().MayHaveKeys(prefix.Range().Set(), after))
		position, isFound := f.Saved().FindPosition(prefix.Range().Set(), after, keyspace.Position(random.Uint32()))
		require.Equal(t, len(newPrefixes) > 0, isFound)
		require.True(t, !isFound || newPrefixes[position.Prefix16()])
		if keyCount > 0 {
			quantile := f.Saved().FindQuantile(prefix, random.Float64())
			require.True(t, prefix.Contains(quantile) && f.Saved().GetCount(quantile.Prefix16()) > 0)
		}
	}
}

func TestCountAddedAfterIsACloseUpperBound(t *testing.T) {
	const commitCount = 20_000
	b := backlog.New(keyspace.Prefix{})
	for sequence := ledger.Sequence(1); sequence <= commitCount; sequence++ {
		b.Update(sequence, []backlog.Prefix16Update{{Count: 3 * int64(sequence), Latest: sequence}}, 1)
	}
	for sequence := range ledger.Sequence(commitCount + 1) {
		if actual, exact := b.CountAddedAfter(sequence), 3*int64(commitCount-sequence); actual < exact || actual > exact+exact/4 {
			t.Fatalf("CountAddedAfter(%d) is %d, expected about %d", sequence, actual, exact)
		}
	}
}
