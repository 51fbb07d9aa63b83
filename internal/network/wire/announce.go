package wire

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multistream"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/batch"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// maxBatchIdleTime is how long after its last write a batch stream is reused.
// The next message must arrive whole within the rest of batch.IdleTimeout.
const maxBatchIdleTime = batch.IdleTimeout / 4

var errNoAddress = fmt.Errorf("%w: the node has no address to announce", transport.ErrLocal)

func (s *session) Announce(ctx context.Context, keys transport.KeySource) error {
	// The batch protocol needs keyspace order, so a transfer does not change to it after a redial.
	isStock := false
	return s.runTransfer(ctx, keys, func(template *recordTemplate, source *transport.ResumableSource) error {
		if s.CanRenew() && !isStock {
			err := s.runBatchClient(template, func(client *batch.Client) error { return client.Announce(ctx, source) })
			if !s.profile.refusesBatch {
				return err
			}
		}
		isStock = true
		if reorderable, isReorderable := keys.(transport.ReorderableSource); isReorderable {
			reorderable.AllowAnyOrder()
		}
		return (&transfer{session: s, template: template, source: source}).sendAll()
	})
}

func (s *session) CanRenew() bool {
	s.profile.hasBatch = !s.profile.refusesBatch && s.conn.SupportsProtocol(batch.ProtocolID)
	return s.profile.hasBatch
}

func (s *session) Renew(ctx context.Context, renewal transport.Renewal) error {
	return s.runTransfer(ctx, renewal.Changes, func(template *recordTemplate, source *transport.ResumableSource) error {
		renewal.Changes = source
		return s.runBatchClient(template, func(client *batch.Client) error { return client.Renew(ctx, renewal) })
	})
}

// Prune implements transport.Pruner.
func (s *session) Prune(ctx context.Context, prefixes []keyspace.Prefix, openSnapshot func() (transport.Snapshot, error)) error {
	template := s.network.getTemplate()
	if len(template.addrs) == 0 {
		return errNoAddress
	}
	return s.runCall(ctx, "prune", func() error {
		return s.runBatchClient(template, func(client *batch.Client) error { return client.PrunePrefixes(ctx, prefixes, openSnapshot) })
	})
}

// runTransfer calls send once per connection, each time with the keys that are not acknowledged yet.
func (s *session) runTransfer(ctx context.Context, keys transport.KeySource, send func(*recordTemplate, *transport.ResumableSource) error) error {
	template := s.network.getTemplate()
	if len(template.addrs) == 0 {
		return errNoAddress
	}
	s.predicted = nil
	source := transport.NewResumableSource(keys, func() { s.mayRedial = true })
	connectionCount := 0
	return s.runCall(ctx, "transfer to", func() error {
		connectionCount++
		if observer, isObserver := keys.(transport.RedialObserver); isObserver && connectionCount > 1 {
			observer.RecordRedial()
		}
		source.Resume()
		if err := send(template, source); !batch.IsQuotaRefusal(err) || s.network.config.SavedKeys == nil {
			return err
		} else if isPruned, pruneErr := s.pruneRecords(ctx, template); !isPruned {
			return cmp.Or(pruneErr, err)
		}
		source.Resume()
		return send(template, source)
	})
}

// pruneRecords has a batch peer delete the records of removed keys, which may be what fills
// its quota. It scans the saved keys only if some were removed since it last did so for this peer.
func (s *session) pruneRecords(ctx context.Context, template *recordTemplate) (isPruned bool, err error) {
	savedKeys := s.network.config.SavedKeys
	removedCount := savedKeys.CountRemovedKeys()
	if s.profile.isPruned && s.profile.prunedAtCount == removedCount {
		return false, nil
	}
	if err := s.runBatchClient(template, func(client *batch.Client) error {
		return client.Prune(ctx, s.network.config.Scope, savedKeys.OpenSnapshot)
	}); err != nil {
		return false, err
	}
	s.profile.isPruned, s.profile.prunedAtCount = true, removedCount
	return true, nil
}

// prepareBatchStream negotiates a known batch peer's stream beside the opening query, which saves a round trip.
func (s *session) prepareBatchStream() {
	if !s.profile.hasBatch || s.batchStream != nil {
		return
	}
	// runBatchClient reports any failure, if the session gets that far.
	if s.batchStream, _ = s.openStream(batch.ProtocolID); s.batchStream != nil {
		_ = s.batchStream.startNegotiation()
	}
}

// runBatchClient passes the session's batch client to use, and resets its stream after an error.
func (s *session) runBatchClient(template *recordTemplate, use func(*batch.Client) error) error {
	err := s.prepareBatchClient(template.addrs)
	if err == nil {
		err = use(s.batchClient)
		if s.profile.updateSize = s.batchClient.UpdateSize(); isTimeout(err) {
			s.profile.updateSize = 0
		}
	}
	if err != nil {
		s.closeBatchStream(err)
	}
	return err
}

// prepareBatchClient sets batchClient to a client for addrs on a stream that the peer has accepted.
func (s *session) prepareBatchClient(addrs []multiaddr.Multiaddr) (err error) {
	isIdle := s.batchStream != nil && time.Since(s.batchStream.writtenAt) > maxBatchIdleTime
	hasOtherAddrs := s.batchClient != nil && !slices.EqualFunc(s.batchAddrs, addrs, multiaddr.Multiaddr.Equal)
	if isIdle || hasOtherAddrs {
		s.closeBatchStream(nil)
	}
	if s.batchClient != nil {
		return nil
	}
	if s.batchStream == nil {
		if s.batchStream, err = s.openStream(batch.ProtocolID); err != nil {
			return err
		}
	}
	if err := s.batchStream.waitUntilAccepted(); err != nil {
		if isUnsupportedProtocol(err) {
			s.profile.hasBatch, s.profile.refusesBatch = false, true
			return fmt.Errorf("%w: %w", transport.ErrLocal, err) // The peer is live, and the next session uses the stock protocol.
		}
		return err
	}
	s.batchAddrs = addrs
	s.batchClient = batch.NewClient(s.batchStream, batch.ClientConfig{
		Addrs: addrs, RPCTimeout: s.network.config.RPCTimeout, ProgressPeriod: s.network.config.ProgressPeriod,
		// The previous session may have had a larger share of MaxBandwidth.
		UpdateSize: min(s.profile.updateSize, s.batchStream.limiter.MaxWriteSize()/sha256KeyLength),
	})
	return nil
}

// closeBatchStream closes the batch stream, if any, or resets it if err is not nil.
func (s *session) closeBatchStream(err error) {
	s.batchStream.closeWithError(err)
	s.batchStream, s.batchClient = nil, nil
}

func isUnsupportedProtocol(err error) bool {
	return errors.Is(err, multistream.ErrNotSupported[protocol.ID]{})
}
