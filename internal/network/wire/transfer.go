package wire

import (
	"time"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// The pause after a refused stream starts at the RPC timeout divided by
// minPauseDivisor, and doubles up to that timeout divided by maxPauseDivisor.
const (
	minPauseDivisor = 256
	maxPauseDivisor = 8
)

// transfer sends a source's records with the stock protocol on one connection.
// It uses one stream unless the peer ends it.
type transfer struct {
	*session
	// template is for the first record of a window, and bulkTemplate for the others.
	template, bulkTemplate *recordTemplate
	source                 *transport.ResumableSource
	// acceptedAfter is a cursor whose next key the peer accepted, if recordCount is positive.
	acceptedAfter []byte
	// recordCount counts the acknowledged records.
	recordCount int
	pause       time.Duration
	// stallCount counts the pauses since the last acknowledgement, and stallStart is the time of the first.
	stallCount int
	stallStart time.Time
}

// sendAll returns nil once every key is acknowledged.
func (t *transfer) sendAll() error {
	t.bulkTemplate = t.selectTemplate()
	for {
		unacknowledged, err := t.runPipeline()
		if !t.isStreamFailure(err) {
			if err != nil && t.isConnectionLost(err) && countRecords(unacknowledged) > 0 {
				t.profile.flow.recordConnectionLoss(t.recordCount)
				// A smaller window may succeed where this one was cut off.
				t.mayRedial = t.mayRedial || unacknowledged[0].recordCount > initialWindow
			}
			return err
		}
		if isTimeout(err) {
			// The peer may only be slow, which it can show by acknowledging a single record.
			if len(unacknowledged) == 0 || unacknowledged[0].recordCount <= 1 {
				return err
			}
			t.profile.flow.recordTimeout(unacknowledged[0].recordCount)
			continue
		}
		if !t.profile.pipelines && t.readsOneMessagePerStream() {
			return t.sendUnpipelined()
		}
		if err := t.recoverFromRefusal(countRecords(unacknowledged), err); err != nil {
			return err
		}
	}
}

// recoverFromRefusal prepares the next stream after the peer ended one with
// flightCount unacknowledged records. It returns cause once the peer has
// refused even single records for the RPC timeout.
func (t *transfer) recoverFromRefusal(flightCount int, cause error) error {
	if flightCount > 0 {
		t.profile.flow.recordFailure(flightCount)
	}
	if flightCount > 1 || flightCount == 1 && t.settleNextKey() {
		return nil
	}
	timeout := t.network.config.RPCTimeout
	if t.stallCount++; t.stallCount == 1 {
		t.stallStart = time.Now()
	} else if time.Since(t.stallStart) > timeout {
		return cause
	}
	t.pause = min(max(2*t.pause, timeout/minPauseDivisor), timeout/maxPauseDivisor)
	return t.sleepFor(t.pause)
}

// acknowledgeWindow passes a handled window on to the source.
func (t *transfer) acknowledgeWindow(handled window) {
	if handled.recordCount > 0 {
		t.acceptedAfter = handled.lastRecordAfter
		t.recordCount += handled.recordCount
	}
	for _, code := range handled.hashCodes {
		t.profile.setRejections(code, hashAccepted)
	}
	t.stallCount = 0
	t.source.Acknowledge(handled.last, handled.recordCount)
}

func (t *transfer) sleepFor(delay time.Duration) error {
	select {
	case <-time.After(delay):
		return nil
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
}
