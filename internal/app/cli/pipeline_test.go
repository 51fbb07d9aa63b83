package cli

import (
	"context"
	"encoding/binary"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"
)

func TestPipelineReportsEveryBatchInFlight(t *testing.T) {
	refused, lost := errors.New("refused"), uncertainError{errors.New("no response"), batchSize}
	for name, test := range map[string]struct {
		// outcomes has the result of each batch in flight. They end in this order.
		outcomes [maxBatchesInFlight]error
		expected string
	}{
		"all fail":          {[...]error{refused, refused, refused}, "refused"},
		"later one is sent": {[...]error{refused, nil, refused}, "refused; the counted keys are not the first ones of the input, so repeat the command with all of it"},
		"one is uncertain":  {[...]error{lost, refused, refused}, "no response; the node may also have applied this request of 50,000 keys"},
		"others are":        {[...]error{refused, lost, lost}, "refused; the node may also have applied 2 requests of 100,000 keys in all"},
	} {
		synctest.Test(t, func(t *testing.T) {
			// Each key is the index of its batch.
			endless := func(yield func(multihash.Multihash, error) bool) {
				for index := uint32(0); yield(binary.BigEndian.AppendUint32(nil, index/batchSize), nil); {
					index++
				}
			}
			var endedCount atomic.Int64
			err := sendBatches(t.Context(), endless, func(retryCtx context.Context, batch []multihash.Multihash) error {
				defer endedCount.Add(1)
				index := binary.BigEndian.Uint32(batch[0])
				time.Sleep(time.Duration(1+index) * time.Minute)
				require.Equal(t, index > 0, retryCtx.Err() != nil, name)
				return test.outcomes[index]
			})
			require.EqualError(t, err, test.expected, name)
			require.EqualValues(t, maxBatchesInFlight, endedCount.Load(), name)
		})
	}
}
