// Package deadline keeps a write that its sender has given up from taking effect late.
//
// Each attempt carries a deadline, after which the shard refuses to commit it. The sender of an unanswered attempt
// waits for that deadline before it reports any result. The deadline is sent as a time on the receiver's clock,
// which the sender has read shortly before. Clocks need not agree; they must run within 1% of the same rate, and not step back.
package deadline

import (
	"context"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// TimeHeader has the time of a response, in Unix milliseconds.
	TimeHeader = "Keysweep-Time"
	// Header has the deadline of a request, in Unix milliseconds on the server's clock.
	Header = "Keysweep-Deadline"

	// maxSampleAge bounds the time in which a step of the remote clock goes unnoticed.
	maxSampleAge = 2 * time.Second
	// readTimeout bounds the reading of a remote clock.
	readTimeout = 2 * time.Second
	// rateTolerance is the inverse of the share by which the remote clock may be slower.
	rateTolerance = 100
)

// RemoteClock converts local times to those of one other machine. The zero value is ready, and safe for concurrent use.
type RemoteClock struct {
	sample atomic.Pointer[sample]
	// reads lets concurrent calls share a reading.
	reads singleflight.Group
}

// sample is a time that the remote clock had passed at the time local.
type sample struct{ remote, local time.Time }

// Convert returns a time that the remote clock reaches no later than the local one reaches local.
// It calls read, which returns the remote time, unless a recent call has.
func (c *RemoteClock) Convert(ctx context.Context, local time.Time, read func(context.Context) (time.Time, error)) (time.Time, error) {
	last := c.sample.Load()
	if last == nil || time.Since(last.local) > maxSampleAge {
		select {
		case result := <-c.reads.DoChan("", func() (any, error) { return c.takeSample(context.WithoutCancel(ctx), read) }):
			if result.Err != nil {
				return time.Time{}, result.Err
			}
			last = result.Val.(*sample)
		case <-ctx.Done():
			return time.Time{}, context.Cause(ctx)
		}
	}
	elapsed := local.Sub(last.local)
	return last.remote.Add(elapsed - elapsed.Abs()/rateTolerance), nil
}

func (c *RemoteClock) takeSample(ctx context.Context, read func(context.Context) (time.Time, error)) (*sample, error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	remote, err := read(ctx)
	if err != nil {
		return nil, err
	}
	taken := &sample{remote, time.Now()}
	c.sample.Store(taken)
	return taken, nil
}

// Reset makes the next Convert read the remote clock. That also finds a dead machine before a write is sent to it.
func (c *RemoteClock) Reset() { c.sample.Store(nil) }

// Wait returns nil once the deadline of an unanswered attempt has passed, or else the cause of the end of ctx.
func Wait(ctx context.Context, deadline time.Time) error {
	select {
	case <-time.After(time.Until(deadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

type contextKey struct{}

// Attach returns a context that carries the deadline of a request. Only the step that fixes the order of a write
// observes it, through Restore, because the rest of a sync or an upload may take much longer.
func Attach(ctx context.Context, deadline time.Time) context.Context {
	return context.WithValue(ctx, contextKey{}, deadline)
}

// Restore returns ctx with the deadline of Attach, if there is one.
func Restore(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, exists := ctx.Value(contextKey{}).(time.Time); exists {
		return context.WithDeadline(ctx, deadline)
	}
	return context.WithCancel(ctx)
}

// Set writes a time to the named header. It rounds down.
func Set(header http.Header, name string, value time.Time) {
	header.Set(name, strconv.FormatInt(value.UnixMilli(), 10))
}

// Get reads a time from the named header.
func Get(header http.Header, name string) (time.Time, error) {
	milliseconds, err := strconv.ParseInt(header.Get(name), 10, 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("header %s is %q, must be Unix milliseconds", name, header.Get(name))
	}
	return time.UnixMilli(milliseconds), nil
}
