package wire

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keysweep/keysweep/internal/network/transport"
)

// The field numbers of a value record in pb.Message, and of its own fields.
const (
	valueRecordField protowire.Number = 3
	recordKeyField   protowire.Number = 1
	recordValueField protowire.Number = 2
)

// GetValue returns the peers closest to key that target knows, and the value that it holds, if any. The value is not validated.
func (n *Network) GetValue(ctx context.Context, target peer.AddrInfo, key []byte) (reply transport.Reply, value []byte, err error) {
	err = n.runValueCall(ctx, target, "get value from", func(s *session) error {
		builder := replyBuilder{self: n.host.ID(), policy: n.policy, source: getScope(s.conn.RemoteMultiaddr())}
		err := s.exchangeValueFrame(encodeQuery(pb.Message_GET_VALUE, key), pb.Message_GET_VALUE, func(number protowire.Number, field []byte) {
			if number == valueRecordField {
				value = parseRecordValue(field)
			} else {
				builder.visitField(number, field)
			}
		})
		if reply = builder.Reply; s.isRefusal(err) {
			// A peer without a value store still routes.
			reply, err = s.sendQuery(findNode, key)
		}
		return err
	})
	return reply, value, err
}

// PutValue offers value to target. A peer may ignore a value that is older than its own, without an error.
func (n *Network) PutValue(ctx context.Context, target peer.AddrInfo, key, value []byte) error {
	trailer := appendBytesField(nil, valueRecordField, appendBytesField(appendBytesField(nil, recordKeyField, key), recordValueField, value))
	// PUT_VALUE is 0, which appendHeader encodes explicitly.
	frame := slices.Concat(appendHeader(nil, pb.Message_PUT_VALUE, len(key), len(trailer)), key, trailer)
	return n.runValueCall(ctx, target, "put value on", func(s *session) error {
		return s.exchangeValueFrame(frame, pb.Message_PUT_VALUE, ignoreField)
	})
}

// RetainValueHolders replaces the set of peers whose connections no session can displace.
func (n *Network) RetainValueHolders(peers []peer.ID) {
	n.pool.replacePeers(n.pool.pinned, n, peers, n.pool.Pin)
}

// GetMaxValueHolders returns how many peers of RetainValueHolders the connection cap allows, which may be none.
func (n *Network) GetMaxValueHolders() int { return n.pool.GetMaxPinned() }

// runValueCall runs work in a session of its own, to which Config.CheckWrite does not apply.
func (n *Network) runValueCall(ctx context.Context, target peer.AddrInfo, operation string, work func(*session) error) error {
	opened, err := n.Open(ctx, target, transport.Hooks{})
	if err != nil {
		return err
	}
	defer opened.Close()
	s := opened.(*session)
	s.isValueSession = true
	return s.runCall(ctx, operation, func() error { return work(s) })
}

func (s *session) exchangeValueFrame(frame []byte, replyType pb.Message_MessageType, visit fieldVisitor) error {
	opened, err := s.openStream(s.network.config.Protocol)
	if err != nil {
		return err
	}
	err = opened.exchangeFrames(frame, replyType, visit)
	opened.closeWithError(err)
	return err
}

// checkWrite returns the error of Config.CheckWrite as a local failure.
func (s *session) checkWrite() error {
	if check := s.network.config.CheckWrite; check != nil && !s.isValueSession {
		if err := check(); err != nil {
			return fmt.Errorf("%w: %w", transport.ErrLocal, err)
		}
	}
	return nil
}

// parseRecordValue returns a copy of the value of an encoded record, or nil.
func parseRecordValue(record []byte) []byte {
	for {
		field, valid := parseFieldHeader(record, len(record))
		if !valid {
			return nil
		}
		if field.number == recordValueField {
			return bytes.Clone(record[field.headerSize:field.size])
		}
		record = record[field.size:]
	}
}
