package adapter

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/ipfs/boxo/provider"
	"github.com/multiformats/go-multihash"
)

var (
	errNoKeySource       = errors.New("no key source: call SetKeySource or SetKeyProvider first")
	errIncompleteListing = errors.New("listing is incomplete, so the keys that it omits are kept")
)

// KeySource lists every key that should be announced, in any order and with
// repeats. It ends with an error if the listing is incomplete, and stops when ctx ends.
// It may reuse the memory of a key once yield has returned.
type KeySource func(ctx context.Context) iter.Seq2[multihash.Multihash, error]

// SetKeySource makes source the source of the saved set. Its first 100,000 keys
// are saved at once. A minute later, and then once per interval, the set is
// replaced by the keys that it lists. An incomplete listing only adds keys.
// After a failed write or sync, the next sync starts within the grace. A nil source is ignored.
func (p *Provider) SetKeySource(source KeySource) {
	if source != nil {
		p.keySource.Store(&source)
		sendSignal(p.keySourceChanged)
	}
}

// SetKeyProvider is SetKeySource for boxo's type, which cannot report an error after it has returned
// its channel. A key is therefore removed only if two consecutive calls of keyProvider omit it.
// A nil keyProvider is ignored, as in boxo.
func (p *Provider) SetKeyProvider(keyProvider provider.KeyChanFunc) {
	if keyProvider == nil {
		return
	}
	p.SetKeySource(func(ctx context.Context) iter.Seq2[multihash.Multihash, error] {
		return func(yield func(multihash.Multihash, error) bool) {
			// Without saved keys, a truncated listing has nothing to remove.
			if readKeyProvider(ctx, keyProvider, yield) && p.announcer.Stats().Keys > 0 {
				readKeyProvider(ctx, keyProvider, yield)
			}
		}
	})
}

// readKeyProvider yields the keys of one call of keyProvider, and reports whether the iteration may continue.
func readKeyProvider(ctx context.Context, keyProvider provider.KeyChanFunc, yield func(multihash.Multihash, error) bool) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cids, err := keyProvider(ctx)
	if err != nil {
		yield(nil, fmt.Errorf("start the key provider: %w", err))
		return false
	}
	// The channel is drained after a cancellation too, because boxo's buffered provider blocks until then.
	for listed := range cids {
		if ctx.Err() == nil && !yield(listed.Hash(), nil) {
			cancel()
		}
	}
	return ctx.Err() == nil
}

// listKeys is an iterator over the announceable keys of the key source.
func (p *Provider) listKeys(yield func(multihash.Multihash, error) bool) {
	p.listingMutex.Lock()
	defer p.listingMutex.Unlock()
	source := p.keySource.Load()
	if source == nil {
		yield(nil, errNoKeySource)
		return
	}
	if p.lifetime.Err() == nil {
		for key, err := range (*source)(p.lifetime) {
			if err != nil {
				yield(nil, fmt.Errorf("%w: %w", errIncompleteListing, err))
				return
			}
			if announceable, _ := checkKey(key); announceable && !yield(key, nil) {
				return
			}
		}
	}
	// A cancelled source may end as if the listing were complete.
	if p.lifetime.Err() != nil {
		yield(nil, context.Cause(p.lifetime))
	}
}
