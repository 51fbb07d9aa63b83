package httpapi

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/keysweep/keysweep/internal/node"
)

const (
	// budgetStepKeys is the unit of a reservation. A request's first step is free, so small requests never wait.
	budgetStepKeys = 1000
	// maxUploadWait is the total time that a request may have waited for its client while others wait for its keys' memory.
	maxUploadWait = 10 * time.Second
)

var errUploadEvicted = fmt.Errorf("%w: the upload took over %v while other requests waited for memory; send smaller requests", node.ErrOverloaded, maxUploadWait)

// keyBudget bounds the keys that provides and removes hold in memory.
//
// A request reserves only what it has received, so a slow one holds little. The oldest
// request may exceed the budget, so partial requests cannot deadlock. A request that
// has to wait evicts the slow uploads.
type keyBudget struct {
	mutex    sync.Mutex
	freeKeys int
	// holders is in the order of their first reservation.
	holders []*reservation
	// released is closed and replaced when keys are freed.
	released chan struct{}
}

// reservation is one request's share of a keyBudget.
type reservation struct {
	body     *bodyReader
	keyCount int
}

func newKeyBudget(keyCount int) *keyBudget {
	return &keyBudget{freeKeys: keyCount, released: make(chan struct{})}
}

// reserveStep adds budgetStepKeys to holder, or fails after queueTimeout.
func (b *keyBudget) reserveStep(ctx context.Context, holder *reservation) error {
	for start := time.Now(); time.Since(start) < queueTimeout; {
		isReserved, released := b.tryReserveStep(holder)
		if isReserved {
			return nil
		}
		select {
		case <-released:
		case <-time.After(time.Second): // An upload may have become slow.
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return errQueueTimeout
}

func (b *keyBudget) tryReserveStep(holder *reservation) (isReserved bool, released <-chan struct{}) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !slices.Contains(b.holders, holder) {
		b.holders = append(b.holders, holder)
	}
	if b.freeKeys >= budgetStepKeys || b.holders[0] == holder {
		b.freeKeys -= budgetStepKeys
		holder.keyCount += budgetStepKeys
		return true, nil
	}
	for _, other := range b.holders {
		other.body.abortIfSlow(maxUploadWait, errUploadEvicted)
	}
	return false, b.released
}

func (b *keyBudget) releaseKeys(holder *reservation) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.holders, holder); index >= 0 {
		b.holders = slices.Delete(b.holders, index, index+1)
		b.freeKeys += holder.keyCount
		close(b.released)
		b.released = make(chan struct{})
	}
}
