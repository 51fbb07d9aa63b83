package wire

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// maxWindowsInFlight keeps the peer busy while acknowledgements travel back.
	maxWindowsInFlight = 4
	// cheapWindowSize is the records beside which the query and the reply of a window cost little.
	cheapWindowSize = 1024
)

var chunkBuffers = sync.Pool{New: func() any { return new([maxChunkSize]byte) }}

// window is the records that one acknowledgement covers.
type window struct {
	// last is the last key, which may have been withheld. lastRecordAfter is the cursor before the last key sent.
	last, lastRecordAfter []byte
	recordCount           int
	// hashCodes lists the hash functions of the keys sent, except sha2-256.
	hashCodes []uint64
	startedAt time.Time
	// acknowledgedBefore is transfer.recordCount at startedAt.
	acknowledgedBefore int
	// bandwidthWait is the time by which the bandwidth limit delayed the window.
	bandwidthWait time.Duration
}

func countRecords(windows []window) (recordCount int) {
	for _, counted := range windows {
		recordCount += counted.recordCount
	}
	return recordCount
}

// pipeline writes windows to one stream, each followed by a FIND_NODE query.
// Peers handle a stream in order, so the reply acknowledges the window.
type pipeline struct {
	*transfer
	stream *stream
	flight *flightShare
	// cursor is the last key read, and exhausted tells that none follows it.
	cursor    []byte
	exhausted bool
	// sent is the windows whose query was written, oldest first. open is the window being written.
	sent []window
	open window
	// expectedReplies carries one value for each window, as soon as it has a record.
	expectedReplies chan struct{}
	// replyTimes carries the arrival of each reply. readErr is set before it is closed.
	replyTimes chan time.Time
	readErr    error
	// previousReplyTime is when the peer could start on the oldest window of sent.
	previousReplyTime time.Time
}

// runPipeline sends the unacknowledged keys on one stream. With an error it returns the windows in flight.
func (t *transfer) runPipeline() (unacknowledged []window, err error) {
	accepted := t.stockStream
	t.stockStream = nil
	if accepted == nil {
		if accepted, err = t.openAcceptedStream(); err != nil {
			return nil, err
		}
	}
	flight := t.network.config.Pools.flights.openShare()
	defer flight.close()
	p := &pipeline{
		transfer: t, stream: accepted, flight: flight, cursor: t.source.LastAcknowledged(),
		expectedReplies: make(chan struct{}, maxWindowsInFlight), replyTimes: make(chan time.Time, maxWindowsInFlight),
	}
	p.updateDemand()
	_ = accepted.raw.SetReadDeadline(time.Time{})
	go p.readReplies()
	if err = p.sendWindows(); err == nil {
		t.stockStream = accepted
	} else {
		accepted.closeWithError(err)
	}
	close(p.expectedReplies)
	for replyTime := range p.replyTimes {
		_ = p.handleReply(replyTime, true) // Replies that preceded a failure still count.
	}
	return append(p.sent, p.open), err
}

// readReplies runs beside the writer, because a peer that echoes records stops reading when nobody reads the echoes.
func (p *pipeline) readReplies() {
	defer close(p.replyTimes)
	for range p.expectedReplies {
		if p.readErr = p.stream.readReply(findNode, maxWindow, ignoreField); p.readErr != nil {
			return
		}
		p.stream.extendWriteDeadline()
		p.replyTimes <- time.Now()
	}
}

func (p *pipeline) sendWindows() (err error) {
	for err == nil && (!p.exhausted || len(p.sent) > 0) {
		if room := p.getWindowRoom(); room > 0 && len(p.replyTimes) == 0 {
			err = p.writeChunk(room)
		} else {
			err = p.waitForReply()
		}
	}
	if err == nil && !bytes.Equal(p.cursor, p.source.LastAcknowledged()) {
		p.acknowledgeWindow(window{last: p.cursor}) // The source ends with withheld keys.
	}
	return err
}

// getWindowRoom returns how many records the open window can still take, or 0 if a reply must come first.
func (p *pipeline) getWindowRoom() int {
	flow := &p.profile.flow
	memoryLimit := max(p.flight.getLimit()/p.bulkTemplate.recordSize, 2)
	windowSize := min(flow.window, flow.flightLimit, max(memoryLimit/maxWindowsInFlight, min(memoryLimit/2, cheapWindowSize)))
	switch {
	case p.open.recordCount > 0:
		return max(windowSize-p.open.recordCount, 1)
	case p.exhausted || len(p.sent) == maxWindowsInFlight || countRecords(p.sent)+windowSize > min(flow.flightLimit, memoryLimit):
		return 0
	default:
		return windowSize
	}
}

// writeChunk writes at most room records, and the query if they complete the window.
func (p *pipeline) writeChunk(room int) error {
	reservedSize := len(p.network.selfQuery)
	if p.open.recordCount == 0 {
		reservedSize += p.template.recordSize - p.bulkTemplate.recordSize
	}
	chunkRecords := max((p.stream.getChunkSize()-reservedSize)/p.bulkTemplate.recordSize, 1)
	keys, err := p.source.ReadKeys(p.cursor, min(room, chunkRecords))
	if err != nil {
		return err
	}
	p.exhausted = len(keys) == 0
	buffer := chunkBuffers.Get().(*[maxChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	earlierCount := p.open.recordCount
	chunk := p.appendRecords(buffer[:0], keys)
	if earlierCount == 0 && len(chunk) > 0 {
		p.open.startedAt, p.stream.bandwidthWait = time.Now(), 0
		p.open.acknowledgedBefore = p.recordCount
		p.expectedReplies <- struct{}{}
	}
	// Under a low bandwidth limit a full window would leave progress unrecorded for minutes.
	isOverdue := p.open.recordCount >= initialWindow && p.stream.bandwidthWait > cmp.Or(p.network.config.ProgressPeriod, p.stream.timeout)
	isComplete := p.open.recordCount == earlierCount+room || isOverdue || p.exhausted && p.open.recordCount > 0
	if isComplete {
		chunk = append(chunk, p.network.selfQuery...)
	}
	if _, err := p.stream.Write(chunk); err != nil || !isComplete {
		return err
	}
	p.open.last, p.open.bandwidthWait = p.cursor, p.stream.bandwidthWait
	p.sent, p.open = append(p.sent, p.open), window{}
	return nil
}

// appendRecords encodes keys, except those that the peer is known to reject, and adds them to the open window.
func (p *pipeline) appendRecords(chunk []byte, keys [][]byte) []byte {
	template, recordCount, lastSent := p.bulkTemplate, p.open.recordCount, -1
	if recordCount == 0 {
		template = p.template
	}
	for index := 0; index < len(keys); {
		runLength := 0
		for template == p.bulkTemplate && index+runLength < len(keys) && isSHA256Key(keys[index+runLength]) {
			runLength++
		}
		switch key := keys[index]; {
		case runLength > 0:
			chunk = template.appendSHA256Records(chunk, keys[index:index+runLength])
		case isSHA256Key(key) || p.admitOtherHash(key):
			chunk, runLength = template.appendRecord(chunk, key), 1
		default:
			index++
			continue
		}
		index += runLength
		template, recordCount, lastSent = p.bulkTemplate, recordCount+runLength, index-1
	}
	// A key of the source shares its memory with a thousand others, which a window must not retain.
	if p.open.recordCount = recordCount; lastSent == 0 {
		p.open.lastRecordAfter = p.cursor
	} else if lastSent > 0 {
		p.open.lastRecordAfter = bytes.Clone(keys[lastSent-1])
	}
	if len(keys) > 0 {
		p.cursor = bytes.Clone(keys[len(keys)-1])
	}
	return chunk
}

// admitOtherHash reports whether a key that is not sha2-256 is sent, and if so lists its hash function.
func (p *pipeline) admitOtherHash(key []byte) bool {
	code := getHashCode(key)
	if p.profile.rejections[code] >= hashRejectionLimit {
		return false
	}
	if len(p.open.hashCodes) < maxRejectedHashes && !slices.Contains(p.open.hashCodes, code) {
		p.open.hashCodes = append(p.open.hashCodes, code)
	}
	return true
}

func (p *pipeline) waitForReply() error {
	select {
	case replyTime, received := <-p.replyTimes:
		return p.handleReply(replyTime, received)
	case <-time.After(p.stream.timeout):
		return fmt.Errorf("no acknowledgement within %v: %w", p.stream.timeout, os.ErrDeadlineExceeded)
	}
}

// handleReply takes the result of a receive from replyTimes.
func (p *pipeline) handleReply(replyTime time.Time, received bool) error {
	if !received {
		return p.readErr
	}
	if len(p.sent) == 0 {
		return fmt.Errorf("%w: no query is outstanding", errInvalidReply)
	}
	handled := p.sent[0]
	p.sent = slices.Delete(p.sent, 0, 1)
	elapsed := min(subtractRTT(replyTime.Sub(handled.startedAt)-handled.bandwidthWait, p.rtt), replyTime.Sub(p.previousReplyTime))
	p.previousReplyTime = replyTime
	p.profile.pipelines = true
	p.profile.flow.recordAcknowledgement(handled.recordCount, elapsed, p.stream.timeout)
	p.acknowledgeWindow(handled)
	if roundTrip := replyTime.Sub(handled.startedAt); roundTrip > 0 {
		p.profile.recordRate = max(float64(p.recordCount-handled.acknowledgedBefore)/roundTrip.Seconds(), rateDecay*p.profile.recordRate)
		p.updateDemand()
	}
	return nil
}

func (p *pipeline) updateDemand() {
	p.flight.setDemand(p.profile.recordRate*float64(p.bulkTemplate.recordSize), p.rtt)
}
