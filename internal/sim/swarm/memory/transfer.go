package memory

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/keysweep/keysweep/internal/batch"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
	"github.com/keysweep/keysweep/internal/transport"
)

const (
	// maxWindow is the most unacknowledged records.
	maxWindow = 32768
	// minLimitedWindow is the fewest records to which the bandwidth limit cuts a window.
	minLimitedWindow = 128
)

var errReset = errors.New("stream reset")

// transfer is a transport.KeySource that resumes after the last acknowledged key on each connection.
type transfer struct {
	*session
	*transport.ResumableSource
	// window is the most records before the next acknowledgement.
	window int
}

func (s *session) Announce(ctx context.Context, source transport.KeySource) error {
	return s.runTransfer(ctx, source, func(t *transfer) error {
		if s.CanRenew() {
			return s.runBatchClient(ctx, func(client *batch.Client) error { return client.Announce(ctx, t) })
		}
		return t.sendRecords(ctx)
	})
}

func (s *session) Renew(ctx context.Context, renewal transport.Renewal) error {
	return s.runTransfer(ctx, renewal.Changes, func(t *transfer) error {
		renewal.Changes = t
		return s.runBatchClient(ctx, func(client *batch.Client) error { return client.Renew(ctx, renewal) })
	})
}

func (s *session) runTransfer(ctx context.Context, source transport.KeySource, send func(*transfer) error) error {
	t := &transfer{session: s, ResumableSource: transport.NewResumableSource(source, func() { s.mayRedial = true }), window: maxWindow}
	return s.runWithRedial(ctx, func() error {
		t.Resume()
		return send(t)
	})
}

// sendRecords models the stock sender: one window at a time, sized so that the
// peer handles it in a quarter of the RPC timeout, and smaller after a failure.
func (t *transfer) sendRecords(ctx context.Context) error {
	timeout, class := t.network.config.RPCTimeout, &t.connection.Peer.Spec.Class
	recordRate := 1 / t.connection.Peer.GetRecordCost().Seconds()
	if class.RecordRate > 0 {
		recordRate = min(recordRate, class.RecordRate)
	}
	for progressAt := time.Now(); ; {
		if t.stream == nil {
			if err := t.runRoundTrip(ctx); err != nil {
				return err
			}
		}
		t.window = max(1, min(t.window, maxWindow, int(recordRate*timeout.Seconds()/4)))
		keys, size, isLast, err := t.writeWindow(ctx)
		if err == nil && len(keys) > 0 {
			err = t.deliverWindow(ctx, keys, size)
		}
		if err == nil {
			if isLast {
				return nil
			}
			t.window, progressAt = t.window+t.window/8+1, time.Now()
			continue
		}
		t.window, t.stream = len(keys)/4, nil
		if !errors.Is(err, errReset) || len(keys) == 1 && time.Since(progressAt) > timeout {
			return err
		}
		if err := t.waitForPeer(ctx, timeout/32); err != nil {
			return err
		}
	}
}

// writeWindow reads the next window and passes it through the bandwidth limit. A window that has waited for the RPC timeout ends early.
func (t *transfer) writeWindow(ctx context.Context) (keys [][]byte, size int, isLast bool, err error) {
	pageLimit := max(minLimitedWindow, t.network.limiter.MaxWriteSize()/(recordSize+typicalKeySize))
	for after, startedAt := t.LastAcknowledged(), time.Now(); len(keys) < t.window && time.Since(startedAt) <= t.network.config.RPCTimeout; after = keys[len(keys)-1] {
		page, err := t.ReadKeys(after, min(pageLimit, t.window-len(keys)))
		if err != nil || len(page) == 0 {
			return keys, size, true, err
		}
		pageSize := len(page) * recordSize
		for _, key := range page {
			pageSize += len(key)
		}
		if err := t.waitForBandwidth(ctx, pageSize); err != nil {
			return nil, 0, false, err
		}
		keys, size = append(keys, page...), size+pageSize
	}
	return keys, size, false, nil
}

// deliverWindow lets the peer handle keys, and waits for its acknowledgement.
func (t *transfer) deliverWindow(ctx context.Context, keys [][]byte, size int) error {
	remote := t.connection.Peer
	if remote.Spec.Class.NeverReads {
		return t.waitForPeer(ctx, math.MaxInt64)
	}
	if err := t.waitForBandwidth(ctx, querySize+len(t.network.self)); err != nil {
		return err
	}
	admitted, delay := remote.AdmitRecords(len(keys))
	if err := t.waitForPeer(ctx, remote.GetRTT()/2+delay+time.Duration(admitted)*model.StockRecordCost); err != nil {
		return err
	}
	t.countBytes(size)
	t.stream.CountRecords(size*admitted/len(keys), keys[:admitted]...)
	if err := remote.StoreRecords(t.network.self, keys[:admitted]); err != nil {
		return err
	}
	if admitted > 0 {
		remote.StoreRecordAddrs(t.network.self)
	}
	if admitted < len(keys) {
		return errReset
	}
	t.countQuery([]byte(t.network.self))
	err := t.waitForPeer(ctx, remote.GetRTT()/2)
	if err == nil {
		t.Acknowledge(keys[len(keys)-1], len(keys))
	}
	return err
}
