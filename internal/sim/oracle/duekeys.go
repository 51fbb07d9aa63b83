package oracle

import (
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/history"
)

// ListDueKeys returns the sampled keys that are due at now: those of one stream, or all if stream is negative.
func (o *Oracle) ListDueKeys(now time.Time, stream int) (keys []multihash.Multihash) {
	for _, key := range o.keys {
		if key.state.Status == history.Saved && o.isDue(key, now) && (stream < 0 || key.stream == stream) {
			keys = append(keys, key.key)
		}
	}
	return keys
}
