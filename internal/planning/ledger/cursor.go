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
	// minSlotBits makes a slot cover at most a sixteenth of the keyspace, which the
	// cursor crosses within the grace. A split thus never delays a renewal by more than that.
	minSlotBits = 4
)

// SweepCursor crosses the keyspace once per interval. The low 32 bits of a cursor
// value are a position, and the high bits count cycles since the Unix epoch, so
// the value does not depend on regions or restarts.
type SweepCursor struct {
	interval   time.Duration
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
func NewSweepCursor(interval time.Duration, offset keyspace.Position, findRegion func(keyspace.Position) keyspace.Prefix, now clock.Wall) *SweepCursor {
	c := &SweepCursor{interval: interval, offset: offset, findRegion: findRegion}
	c.next = c.convertToValue(now)
	return c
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
	return keyspace.NewPrefix(position, max(c.findRegion(position).Length, minSlotBits))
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
	first := keyspace.Position(c.next)
	prefix := c.findSlotPrefix(first)
	slot := Slot{c.GetNextSlotTime(), keyspace.Range{First: first, Last: prefix.Range().Last}, prefix}
	c.next += uint64(slot.Positions.Last-first) + 1
	return slot, true
}

// FindNextSlot returns the time of the next slot that covers position.
func (c *SweepCursor) FindNextSlot(position keyspace.Position) clock.Wall {
	cursor := keyspace.Position(c.next)
	distance := c.findSlotPrefix(position).Start - cursor
	if position-cursor < distance {
		distance = 0
	}
	return c.convertToWall(c.next + uint64(distance))
}

// FindLastSlot returns the time of the last slot of position up to limit.
func (c *SweepCursor) FindLastSlot(position keyspace.Position, limit clock.Wall) clock.Wall {
	value := c.convertToValue(limit)
	return c.convertToWall(value - uint64(keyspace.Position(value)-c.findSlotPrefix(position).Start))
}
