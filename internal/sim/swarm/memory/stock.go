package memory

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/peer"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keysweep/keysweep/internal/sim/swarm"
	"github.com/keysweep/keysweep/internal/sim/swarm/model"
)

// The field numbers of pb.Message and pb.Message_Peer.
const (
	typeField, closerPeersField, providerPeersField protowire.Number = 1, 8, 9
	peerIDField, peerAddrsField                     protowire.Number = 1, 2
)

var (
	errInvalidRequest = errors.New("invalid request")
	errRateLimited    = errors.New("record rate exceeded")
)

// stockHandler serves the stock protocol on one stream. It reads only a frame's type and key, in the order in which package wire encodes them.
type stockHandler struct {
	end      *pipeEnd
	peer     *model.Peer
	node     peer.ID
	observer *model.Stream
	// pendingKeys is the records that are not stored yet. Their frames have pendingSize bytes.
	pendingKeys [][]byte
	pendingSize int
	// packet is the data that is being handled.
	packet []byte
}

func (h *stockHandler) serveFrames() error {
	for data := h.end.unread; ; {
		h.packet = data
		remainder, err := h.handleFrames(data)
		if err = errors.Join(err, h.storePending()); err != nil {
			return err
		}
		if data, err = h.end.receivePacket(); err != nil {
			return err
		}
		if len(remainder) > 0 {
			data = slices.Concat(remainder, data)
		}
	}
}

// handleFrames handles the complete frames at the start of data.
func (h *stockHandler) handleFrames(data []byte) (remainder []byte, err error) {
	for err == nil {
		body, size := protowire.ConsumeBytes(data)
		if size < 0 {
			break
		}
		const keyOffset = 3 // The type's tag, the type and the key's tag.
		key, keySize := protowire.ConsumeBytes(body[min(keyOffset, len(body)):])
		if data = data[size:]; keySize < 0 {
			return nil, errInvalidRequest
		}
		if messageType := pb.Message_MessageType(body[1]); messageType == pb.Message_ADD_PROVIDER {
			h.pendingKeys, h.pendingSize = append(h.pendingKeys, key), h.pendingSize+size
		} else if err = h.storePending(); err == nil {
			h.observer.CountQuery(size)
			err = h.answerQuery(messageType, key)
		}
	}
	return data, err
}

func (h *stockHandler) storePending() error {
	keys, size := h.pendingKeys, h.pendingSize
	if len(keys) == 0 {
		return nil
	}
	h.pendingKeys, h.pendingSize = keys[:0], 0
	if h.peer.Spec.Class.NeverReads {
		<-h.end.ctx.Done()
	}
	admitted, delay := h.peer.AdmitRecords(len(keys))
	if err := swarm.SleepFor(h.end.ctx, delay+time.Duration(admitted)*model.StockRecordCost); err != nil {
		return err
	}
	h.observer.CountRecords(size*admitted/len(keys), keys[:admitted]...)
	if admitted > 0 {
		h.peer.StoreRecordAddrs(h.node, h.packet)
	}
	if err := h.peer.StoreRecords(h.node, keys[:admitted]); err != nil || admitted == len(keys) {
		return err
	}
	return errRateLimited
}

func (h *stockHandler) answerQuery(messageType pb.Message_MessageType, key []byte) error {
	body := protowire.AppendVarint(protowire.AppendTag(make([]byte, 0, 1536), typeField, protowire.VarintType), uint64(messageType))
	if messageType != pb.Message_FIND_NODE && messageType != pb.Message_GET_PROVIDERS {
		return errInvalidRequest
	}
	for _, closer := range h.peer.FindCloser(key) {
		body = appendPeer(body, closerPeersField, closer)
	}
	if messageType == pb.Message_GET_PROVIDERS {
		addrs, found, err := h.peer.FindProvider(h.node, h.node, key)
		if err != nil {
			return err
		} else if found {
			body = appendPeer(body, providerPeersField, peer.AddrInfo{ID: h.node, Addrs: addrs})
		}
	}
	h.end.sendPacket(packet{data: append(binary.AppendUvarint(nil, uint64(len(body))), body...)})
	return nil
}

func appendPeer(message []byte, number protowire.Number, info peer.AddrInfo) []byte {
	entry := protowire.AppendString(protowire.AppendTag(make([]byte, 0, 128), peerIDField, protowire.BytesType), string(info.ID))
	for _, addr := range info.Addrs {
		entry = protowire.AppendBytes(protowire.AppendTag(entry, peerAddrsField, protowire.BytesType), addr.Bytes())
	}
	return protowire.AppendBytes(protowire.AppendTag(message, number, protowire.BytesType), entry)
}
