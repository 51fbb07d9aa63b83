package wire

import (
	"context"
	"errors"
	"fmt"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multistream"

	"github.com/keysweep/keysweep/internal/batch"
	"github.com/keysweep/keysweep/internal/transport"
)

var errNoAddress = fmt.Errorf("%w: the node has no address to announce", transport.ErrLocal)

func (s *session) Announce(ctx context.Context, source transport.KeySource) error {
	return s.runTransfer(ctx, source, func(template *recordTemplate, source *transport.ResumableSource) error {
		if s.CanRenew() {
			err := s.runBatchClient(template, func(client *batch.Client) error { return client.Announce(ctx, source) })
			if !s.profile.refusesBatch {
				return err
			}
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

// runTransfer calls send once per connection, each time with the keys that are not acknowledged yet.
func (s *session) runTransfer(ctx context.Context, keys transport.KeySource, send func(*recordTemplate, *transport.ResumableSource) error) error {
	template := s.network.getTemplate()
	if len(template.addrs) == 0 {
		return errNoAddress
	}
	source := transport.NewResumableSource(keys, func() { s.mayRedial = true })
	return s.runCall(ctx, "transfer to", func() error {
		source.Resume()
		return send(template, source)
	})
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

func (s *session) runBatchClient(template *recordTemplate, use func(*batch.Client) error) (err error) {
	opened := s.batchStream
	s.batchStream = nil
	if opened == nil {
		if opened, err = s.openStream(batch.ProtocolID); err != nil {
			return err
		}
	}
	defer func() { opened.closeWithError(err) }()
	if err := opened.waitUntilAccepted(); err != nil {
		if isUnsupportedProtocol(err) {
			s.profile.hasBatch, s.profile.refusesBatch = false, true
			return fmt.Errorf("%w: %w", transport.ErrLocal, err) // The peer is live, and the next session uses the stock protocol.
		}
		return err
	}
	client := batch.NewClient(opened, batch.ClientConfig{
		Addrs: template.addrs, RPCTimeout: s.network.config.RPCTimeout, ProgressPeriod: s.network.config.ProgressPeriod,
		// The previous session may have had a larger share of MaxBandwidth.
		UpdateSize: min(s.profile.updateSize, opened.limiter.MaxWriteSize()/sha256KeyLength),
	})
	err = use(client)
	if s.profile.updateSize = client.UpdateSize(); isTimeout(err) {
		s.profile.updateSize = 0
	}
	return err
}

func isUnsupportedProtocol(err error) bool {
	return errors.Is(err, multistream.ErrNotSupported[protocol.ID]{})
}
