package ledger

import (
	"math/bits"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/clock"
)

const (
	// cycleLength is how far the cursor moves in one interval.
	cycleLength = 1 << keyspace.PositionBits
	// minSlotBits makes a slot cover at most a sixteenth of the scope, which the
	// cursor crosses within the grace. A split thus never delays a renewal by more than that.
	minSlotBits = 4
)

// SweepCursor crosses its scope once per interval. The low 32 bits of a cursor value are
// a position without the bits of the scope, and the high bits count cycles since the Unix epoch, so
// the value does not depend on regions or restarts.
type SweepCursor struct {
	interval   time.Duration
	scope      keyspace.Prefix
	offset     keyspace.Position
	findRegion func(keyspace.Position) keyspace.Prefix
	// next is the first value that no slot has covered.
	next uint64
}

// Slot is the time at which the records of Positions become due.
type Slot struct {
	At clock.Wall
	// Positions is all of Prefix, except after a merge or a first start.
	Positions keyspace.Range
	Prefix    keyspace.Prefix
}

// NewSweepCursor returns a cursor whose first slot is at now.
func NewSweepCursor(interval time.Duration, scope keyspace.Prefix, offset keyspace.Position, findRegion func(keyspace.Position) keyspace.Prefix, now clock.Wall) *SweepCursor {
	c := &SweepCursor{interval: interval, scope: scope, offset: offset, findRegion: findRegion}
	c.next = c.convertToValue(now)
	return c
}

// convertToPosition returns the position that the cursor has reached at value.
func (c *SweepCursor) convertToPosition(value uint64) keyspace.Position {
	return c.scope.Start | keyspace.Position(value)>>c.scope.Length
}

// convertToPhase returns the low 32 bits of the first value at which the cursor is at position.
func (c *SweepCursor) convertToPhase(position keyspace.Position) uint32 {
	return uint32(position) << c.scope.Length
}

func (c *SweepCursor) convertToValue(at clock.Wall) uint64 {
	high, low := bits.Mul64(uint64(max(0, at)), cycleLength)
	value, _ := bits.Div64(high%uint64(c.interval), low, uint64(c.interval))
	return value + uint64(c.offset)
}

func (c *SweepCursor) convertToWall(value uint64) clock.Wall {
	high, low := bits.Mul64(value-uint64(c.offset), uint64(c.interval))
	return clock.Wall(high<<keyspace.PositionBits | low>>keyspace.PositionBits)
}

// findSlotPrefix returns the prefix whose slot covers position: its region, or a part of a wide one.
func (c *SweepCursor) findSlotPrefix(position keyspace.Position) keyspace.Prefix {
	return keyspace.NewPrefix(position, max(c.findRegion(position).Length, c.scope.Length+minSlotBits))
}

// GetValue returns the state to checkpoint.
func (c *SweepCursor) GetValue() uint64 { return c.next }

// Restore continues from a checkpointed value, unless that is far ahead of now.
func (c *SweepCursor) Restore(value uint64, now clock.Wall) bool {
	isValid := value <= c.convertToValue(now)+2*cycleLength
	if isValid {
		c.next = value
	}
	return isValid
}

// GetProgress returns the cursor's position at now, from 0 to 1.
func (c *SweepCursor) GetProgress(now clock.Wall) float64 {
	return float64(keyspace.Position(c.convertToValue(now))) / cycleLength
}

// GetNextSlotTime returns when TakeSlot has the next slot.
func (c *SweepCursor) GetNextSlotTime() clock.Wall { return c.convertToWall(c.next) }

// TakeSlot returns the next slot that now has reached. After a pause it returns one cycle of them.
func (c *SweepCursor) TakeSlot(now clock.Wall) (Slot, bool) {
	if c.GetNextSlotTime() > now {
		return Slot{}, false
	}
	if current := c.convertToValue(now); current > c.next+cycleLength {
		c.next = current - cycleLength
	}
	first := c.convertToPosition(c.next)
	prefix := c.findSlotPrefix(first)
	slot := Slot{c.GetNextSlotTime(), keyspace.Range{First: first, Last: prefix.Range().Last}, prefix}
	c.next += uint64(c.convertToPhase(slot.Positions.Last+1) - uint32(c.next))
	return slot, true
}

// FindNextSlot returns the time of the next slot that covers position.
func (c *SweepCursor) FindNextSlot(position keyspace.Position) clock.Wall {
	cursor := uint32(c.next)
	distance := c.convertToPhase(c.findSlotPrefix(position).Start) - cursor
	if c.convertToPhase(position)-cursor < distance {
		distance = 0
	}
	return c.convertToWall(c.next + uint64(distance))
}

// FindLastSlot returns the time of the last slot of position up to limit.
func (c *SweepCursor) FindLastSlot(position keyspace.Position, limit clock.Wall) clock.Wall {
	value := c.convertToValue(limit)
	return c.convertToWall(value - uint64(uint32(value)-c.convertToPhase(c.findSlotPrefix(position).Start)))
}
