package httpapi

import (
	"net/http"
	"slices"
	"sync/atomic"
	"time"
)

// maxBufferingTime is how long a proxy is assumed to hold back a request while it reads its body.
const maxBufferingTime = time.Hour

var errSyncBehindProxy = newStatusError(http.StatusConflict, "keys were provided or removed within the last %v, and a proxy may have buffered this sync meanwhile, "+
	"so it could undo those calls; use /v1/sync/start and /v1/sync/input, or trust_proxy=true if no such call ran during the upload", maxBufferingTime)

// mayHaveBeenBuffered reports whether r shows a proxy, and has a body of known length. nginx adds no header by default, but speaks HTTP/1.0.
func mayHaveBeenBuffered(r *http.Request) bool {
	hasProxyHeader := slices.ContainsFunc([]string{"Via", "Forwarded", "X-Forwarded-For", "X-Real-Ip"}, func(name string) bool { return r.Header.Get(name) != "" })
	return r.ContentLength > 0 && (hasProxyHeader || !r.ProtoAtLeast(1, 1))
}

// writeClock is the end of the last provide or remove. It is safe for concurrent use.
type writeClock struct{ endedAt atomic.Pointer[time.Time] }

// recordCalls returns handle, which also sets the clock. A failed call counts, because it may have taken effect.
func (c *writeClock) recordCalls(handle handlerFunc) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		defer func() { c.endedAt.Store(new(time.Now())) }()
		return handle(w, r)
	}
}

func (c *writeClock) isRecent() bool {
	endedAt := c.endedAt.Load()
	return endedAt != nil && time.Since(*endedAt) < maxBufferingTime
}
