package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// maxBatchesInFlight lets the node parse, look up and commit different batches at once. More would only queue before small calls.
const maxBatchesInFlight = 3

// uncertainError is the error of a request that the node may have applied.
type uncertainError struct {
	error
	keyCount int
}

func (e uncertainError) Unwrap() error { return e.error }

// batchPipeline sends the batches of one command concurrently. They have the same operation, so their order does not matter.
type batchPipeline struct {
	mutex sync.Mutex
	// err is the first error. failedIndex is the lowest index of a failed batch, and sentIndex the highest of a successful one. Indexes start at 1.
	err                    error
	failedIndex, sentIndex int
	// uncertainRequests counts the errors of type uncertainError, and uncertainKeys their keys.
	uncertainRequests, uncertainKeys int
}

// sendBatches calls send for each batch of keys. After an error it starts no further call and ends the context of
// send, which should then finish its request but not retry it. It returns once all calls have, so every count is final.
func sendBatches(ctx context.Context, keys keyinput.Stream, send func(retryCtx context.Context, batch []multihash.Multihash) error) error {
	retryCtx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	var p batchPipeline
	var calls sync.WaitGroup
	permits, batchCount := make(chan struct{}, maxBatchesInFlight), 0
	inputErr := visitBatches(retryCtx, keys, func(batch []multihash.Multihash) error {
		if permits <- struct{}{}; retryCtx.Err() != nil {
			return context.Cause(retryCtx)
		}
		batchCount++
		index := batchCount
		calls.Go(func() {
			defer func() { <-permits }()
			if err := send(retryCtx, batch); p.recordOutcome(index, err) {
				stop(context.Canceled)
			}
		})
		return nil
	})
	calls.Wait()
	return cmp.Or(p.describeFailure(), inputErr)
}

// recordOutcome reports whether the batch has failed.
func (p *batchPipeline) recordOutcome(index int, err error) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err == nil {
		p.sentIndex = max(p.sentIndex, index)
		return false
	}
	if uncertain, isUncertain := errors.AsType[uncertainError](err); isUncertain {
		p.uncertainRequests, p.uncertainKeys = p.uncertainRequests+1, p.uncertainKeys+uncertain.keyCount
	}
	p.err, p.failedIndex = cmp.Or(p.err, err), min(cmp.Or(p.failedIndex, index), index)
	return true
}

func (p *batchPipeline) describeFailure() error {
	err := p.err
	_, isFirstUncertain := errors.AsType[uncertainError](err)
	if p.uncertainRequests == 1 && isFirstUncertain {
		err = fmt.Errorf("%w; the node may also have applied this request of %s", err, formatCount(p.uncertainKeys, "key"))
	} else if p.uncertainRequests > 0 {
		err = fmt.Errorf("%w; the node may also have applied %s of %s in all", err, formatCount(p.uncertainRequests, "request"), formatCount(p.uncertainKeys, "key"))
	}
	if err != nil && p.sentIndex > p.failedIndex {
		err = fmt.Errorf("%w; the counted keys are not the first ones of the input, so repeat the command with all of it", err)
	}
	return err
}
