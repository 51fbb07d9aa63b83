package scenario

import (
	"context"
	"time"
)

// Clock converts between wall-clock time and simulated time since the start of a run.
type Clock struct {
	Start       time.Time
	Compression float64
}

// Compress returns the wall-clock length of a simulated duration.
func (c Clock) Compress(simulated time.Duration) time.Duration {
	return time.Duration(float64(simulated) / c.Compression)
}

// Expand returns the simulated length of a wall-clock duration.
func (c Clock) Expand(wall time.Duration) time.Duration {
	return time.Duration(float64(wall) * c.Compression)
}

// ToWall returns the wall-clock time of a simulated time.
func (c Clock) ToWall(simulated time.Duration) time.Time { return c.Start.Add(c.Compress(simulated)) }

// ToSimulated returns the simulated time of a wall-clock time.
func (c Clock) ToSimulated(wall time.Time) time.Duration { return c.Expand(wall.Sub(c.Start)) }

// Format returns a wall-clock time as simulated time, such as "30h5m0s".
func (c Clock) Format(wall time.Time) string { return c.ToSimulated(wall).Round(time.Second).String() }

// SleepUntil returns at deadline, or with the cause once ctx ends.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
