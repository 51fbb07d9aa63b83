package transport

import "context"

type bandwidthObserverKey struct{}

// WithBandwidthObserver returns a context for Network.Open. Under a bandwidth limit, that session calls
// observe with true before each wait for the limit, and with false after it. Any goroutine may make the calls.
func WithBandwidthObserver(ctx context.Context, observe func(isWaiting bool)) context.Context {
	return context.WithValue(ctx, bandwidthObserverKey{}, observe)
}

// GetBandwidthObserver returns the function of WithBandwidthObserver, or nil.
func GetBandwidthObserver(ctx context.Context) func(isWaiting bool) {
	observe, _ := ctx.Value(bandwidthObserverKey{}).(func(bool))
	return observe
}
