package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// reservationSet is the reservations of the writes that are admitted and not finished. The zero value is empty.
type reservationSet struct {
	// mutex also spans the measurement of the load, which must count the keys of a write as reserved or as saved.
	mutex sync.Mutex
	// released holds, for each reservation, a channel that its end closes.
	released map[*reservation]chan struct{}
}

// reservation is the admission of one write's new keys, until its commit. It is not safe for concurrent use.
type reservation struct {
	announcer *Node
	keyCount  int
	// refusedCount is the key count of the write's last refused request.
	refusedCount int
}

// reserve admits request, and tells whether its keys have priority. After a nil error the caller calls release.
// Concurrent writes may have the same keys, so it first answers a refusal by waiting for them and returning keystore.ErrRecount.
func (r *reservation) reserve(ctx context.Context, request capacity.Request) (hasPriority bool, err error) {
	n, set := r.announcer, &r.announcer.reservations
	set.mutex.Lock()
	request.IsProvisional = request.KeyCount != r.refusedCount
	if hasPriority, err = n.reserveKeys(request); err == nil {
		if set.released == nil {
			set.released = map[*reservation]chan struct{}{}
		}
		r.keyCount, set.released[r] = request.KeyCount, make(chan struct{})
		set.mutex.Unlock()
		return hasPriority, nil
	}
	concurrent := slices.Collect(maps.Values(set.released))
	fitsAlone := len(concurrent) > 0 && errors.Is(err, ErrCapacity) && n.measureLoad().CheckCapacity(int64(request.KeyCount), 0) == nil
	set.mutex.Unlock()
	if r.refusedCount = request.KeyCount; !request.IsProvisional && !fitsAlone {
		return false, err
	}
	for _, released := range concurrent {
		select {
		case <-released:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return request.IsMarked, keystore.ErrRecount
}

// release ends the reservation, if there is one. r can then serve another write.
func (r *reservation) release() {
	set := &r.announcer.reservations
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if released, isReserved := set.released[r]; isReserved {
		r.announcer.admission.Release(r.keyCount)
		delete(set.released, r)
		close(released)
	}
	r.keyCount, r.refusedCount = 0, 0
}
