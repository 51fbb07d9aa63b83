package wire

import (
	"slices"
	"time"
)

// parallelStreams is how many records travel at once to a peer that reads one message per stream.
const parallelStreams = 32

// readsOneMessagePerStream reports whether the peer answers the first query on
// a stream and then ends the stream, as litep2p does. The pause before the
// second query keeps a rate limit from giving the same result.
func (t *transfer) readsOneMessagePerStream() bool {
	for range rejectionRounds {
		answeredCount := 0
		start := time.Now()
		handled, refused := t.runTrial(func(accepted *stream, count int) error {
			for ; answeredCount < count; answeredCount++ {
				if err := t.sleepFor(time.Duration(answeredCount) * 2 * time.Since(start)); err != nil {
					return err
				}
				if err := accepted.exchangeFrames(t.network.selfQuery, findNode, ignoreField); err != nil {
					return err
				}
			}
			return nil
		}, 2)
		t.profile.pipelines = handled
		if !refused || answeredCount != 1 {
			t.profile.readsOnce = false
			return false
		}
		if t.profile.readsOnce {
			break // One round confirms an earlier session's result.
		}
	}
	t.profile.readsOnce = true
	return true
}

// sendUnpipelined sends each record on its own stream. The end of the stream is the acknowledgement.
func (t *transfer) sendUnpipelined() error {
	for {
		// This read only counts the streams to open. The keys are read again once those are accepted.
		keys, err := t.source.ReadKeys(t.source.LastAcknowledged(), min(parallelStreams, max(t.network.pool.MaxWriteSize()/t.template.recordSize/parallelStreams, 1)))
		if err != nil || len(keys) == 0 {
			return err
		}
		if err := t.sendOnParallelStreams(len(keys)); err != nil {
			return err
		}
	}
}

func (t *transfer) sendOnParallelStreams(streamCount int) (err error) {
	streams := make([]*stream, streamCount)
	defer func() {
		for _, opened := range streams {
			opened.closeWithError(err)
		}
	}()
	for index := range streams {
		if streams[index], err = t.openStream(t.network.config.Protocol); err != nil {
			return err
		}
		_ = streams[index].startNegotiation() // waitUntilAccepted returns the error.
	}
	for _, opened := range streams {
		if err := opened.waitUntilAccepted(); err != nil {
			return err
		}
	}
	keys, err := t.source.ReadKeys(t.source.LastAcknowledged(), streamCount)
	if err != nil {
		return err
	}
	for index, key := range keys {
		if _, err := streams[index].Write(t.template.appendRecord(nil, key)); err != nil {
			return err
		}
	}
	for index, key := range slices.Clone(keys) {
		// An echo, a close and a reset all show that the peer has read the record.
		if _, err := streams[index].Read(make([]byte, 1)); err != nil && !t.isRefusal(err) {
			return err
		}
		t.source.Acknowledge(key, 1)
	}
	return nil
}
