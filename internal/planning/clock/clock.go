// Package clock owns the planner's two timelines. Timers use an Instant and
// record times a Wall, so a step of the system clock moves no timer.
package clock

import (
	"math"
	"time"
)

// Instant is a reading of the monotonic clock. The zero value is long before the first reading.
type Instant int64

// Never is later than every Instant.
const Never = Instant(math.MaxInt64)

// Add returns the instant duration after i.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Sub returns the time from earlier to i.
func (i Instant) Sub(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// Wall is nanoseconds since the Unix epoch on the system clock, with its backward steps undone.
// A forward step counts, because it may be a suspend. The age of a record is thus never understated.
type Wall int64

// Add returns the time duration after w.
func (w Wall) Add(duration time.Duration) Wall { return w + Wall(duration) }

// Sub returns the time from earlier to w.
func (w Wall) Sub(earlier Wall) time.Duration { return time.Duration(w - earlier) }

const (
	firstInstant = Instant(10 * 365 * 24 * time.Hour)
	// minStep separates a step of the system clock from the jitter between two readings.
	minStep = time.Second
)

// Clock holds the current time on both timelines. It reads no system clock.
type Clock struct {
	now    Instant
	wall   Wall
	offset time.Duration
}

// New returns a clock at systemTime.
func New(systemTime time.Time) *Clock {
	return &Clock{now: firstInstant, wall: Wall(systemTime.UnixNano())}
}

// Advance sets the time from a reading of the system clock and the monotonic time since the previous one.
func (c *Clock) Advance(systemTime time.Time, elapsed time.Duration) {
	c.now = c.now.Add(elapsed)
	wall := Wall(systemTime.UnixNano()).Add(c.offset)
	if step := c.wall.Add(elapsed).Sub(wall); step > minStep {
		c.offset, wall = c.offset+step, wall.Add(step)
	}
	c.wall = max(c.wall, wall)
}

// Now returns the current instant.
func (c *Clock) Now() Instant { return c.now }

// Since returns the time that has passed since earlier.
func (c *Clock) Since(earlier Instant) time.Duration { return c.now.Sub(earlier) }

// Wall returns the current record time.
func (c *Clock) Wall() Wall { return c.wall }

// ConvertToInstant returns the instant at which the record time is at, if the system clock does not step.
func (c *Clock) ConvertToInstant(at Wall) Instant { return c.now.Add(at.Sub(c.wall)) }

// ConvertToTime returns at as a time of the system clock.
func (c *Clock) ConvertToTime(at Wall) time.Time { return time.Unix(0, int64(at.Add(-c.offset))) }

// Offset returns the sum of the backward steps. It is stored with the record times.
func (c *Clock) Offset() time.Duration { return c.offset }

// SetOffset continues the timeline of stored record times.
func (c *Clock) SetOffset(offset time.Duration) {
	c.wall, c.offset = c.wall.Add(offset-c.offset), offset
}

// ComputeBackoff returns base for the first failure and four times more for each further one, up to limit.
func ComputeBackoff(base time.Duration, failureCount int, limit time.Duration) time.Duration {
	for ; failureCount > 1 && base < limit; failureCount-- {
		base *= 4
	}
	return min(base, limit)
}

// Scale returns duration times factor.
func Scale(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
