// Package callid carries the identity of a write from its client to the shards, so that all of its attempts take effect once.
package callid

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"
)

const (
	// Header has a text that is unique to a call, and the same in all of its attempts.
	Header = "Keysweep-Call"
	// RepeatHeader is "true" in each attempt after the first.
	RepeatHeader = "Keysweep-Repeat"
	// AgeHeader has the milliseconds since the client began the call.
	AgeHeader = "Keysweep-Call-Age"
)

// Call describes one attempt.
type Call struct {
	ID string
	// IsRepeat tells that an earlier attempt may have taken effect.
	IsRepeat bool
	// StartedAt is a local time at which the client had begun the call.
	StartedAt time.Time
}

type (
	attemptKey struct{}
	originKey  struct{}
)

// origin is a call at its client.
type origin struct {
	id        string
	startedAt time.Time
	isSent    atomic.Bool
}

// Start returns a context whose requests are all attempts of one call. It returns ctx if that is such a context.
func Start(ctx context.Context) context.Context {
	if ctx.Value(originKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, originKey{}, &origin{id: rand.Text(), startedAt: time.Now()})
}

// SetHeaders marks a request as the next attempt of the call of Start, if ctx has one.
func SetHeaders(ctx context.Context, header http.Header) {
	if call, hasCall := ctx.Value(originKey{}).(*origin); hasCall {
		header.Set(Header, call.id)
		header.Set(RepeatHeader, strconv.FormatBool(call.isSent.Swap(true)))
		header.Set(AgeHeader, strconv.FormatInt(time.Since(call.startedAt).Milliseconds(), 10))
	}
}

// ParseHeaders returns the attempt that header describes. All three headers are optional.
func ParseHeaders(header http.Header) (Call, error) {
	call := Call{ID: header.Get(Header), IsRepeat: header.Get(RepeatHeader) == "true", StartedAt: time.Now()}
	if call.IsRepeat && call.ID == "" {
		return call, fmt.Errorf("header %s requires the header %s", RepeatHeader, Header)
	}
	if text := header.Get(AgeHeader); text != "" {
		milliseconds, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return call, fmt.Errorf("header %s is %q, must be a number of milliseconds", AgeHeader, text)
		}
		call.StartedAt = call.StartedAt.Add(-time.Duration(milliseconds) * time.Millisecond)
	}
	return call, nil
}

// Attach returns a context that carries a received attempt.
func Attach(ctx context.Context, call Call) context.Context {
	return context.WithValue(ctx, attemptKey{}, call)
}

// Get returns the attempt of Attach. Without one, or without its ID, it returns the first attempt of a new call.
func Get(ctx context.Context) Call {
	call, isAttached := ctx.Value(attemptKey{}).(Call)
	if !isAttached {
		call.StartedAt = time.Now()
	}
	if call.ID == "" {
		call.ID = rand.Text()
	}
	return call
}
