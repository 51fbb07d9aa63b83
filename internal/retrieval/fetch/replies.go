package fetch

import (
	"context"
	"sync"

	"github.com/ipfs/boxo/bitswap/message"
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
)

type reply struct {
	size int
	err  error
}

// replyRouter is a Bitswap receiver that passes each reply to the callers that wait for its key.
type replyRouter struct {
	// subscriptions maps a chan reply to its cid.Cid.
	subscriptions sync.Map
}

func (r *replyRouter) subscribe(key cid.Cid) (replies chan reply, unsubscribe func()) {
	replies = make(chan reply, 1)
	r.subscriptions.Store(replies, key)
	return replies, func() { r.subscriptions.Delete(replies) }
}

// publishReply sends result to the subscribers of key, or to all if key is cid.Undef.
func (r *replyRouter) publishReply(key cid.Cid, result reply) {
	for replies, subscribedKey := range r.subscriptions.Range {
		if !key.Defined() || subscribedKey == key {
			select {
			case replies.(chan reply) <- result:
			default:
			}
		}
	}
}

// ReceiveMessage relies on boxo to derive each block's CID from its content, which is the hash check.
func (r *replyRouter) ReceiveMessage(_ context.Context, _ peer.ID, received message.BitSwapMessage) {
	for _, block := range received.Blocks() {
		r.publishReply(block.Cid(), reply{size: len(block.RawData())})
	}
	for _, key := range received.DontHaves() {
		r.publishReply(key, reply{err: ErrBlockMissing})
	}
}

func (r *replyRouter) ReceiveError(err error) { r.publishReply(cid.Undef, reply{err: err}) }
func (*replyRouter) PeerConnected(peer.ID)    {}
func (*replyRouter) PeerDisconnected(peer.ID) {}
