package bitswapserver

import (
	"github.com/ipfs/boxo/bitswap/message"
	pb "github.com/ipfs/boxo/bitswap/message/pb"
	"github.com/libp2p/go-libp2p/core/peer"
)

// takeWantHaves removes the want-have entries from request. The engine must not queue one: it would merge
// a later want-block into it as a block of size 0, which counts against neither the message size nor maxBlocksPerPeer.
func takeWantHaves(request message.BitSwapMessage) (wants []message.Entry) {
	for _, entry := range request.Wantlist() {
		if entry.WantType != pb.Message_Wantlist_Block && !entry.Cancel {
			wants = append(wants, entry)
			request.Remove(entry.Cid)
		}
	}
	return wants
}

// answerWantHaves replies to wants from the keystore alone.
func (s *Server) answerWantHaves(id peer.ID, wants []message.Entry) {
	reply := message.New(false)
	for _, entry := range wants {
		s.presenceReads <- struct{}{}
		isSaved, _ := s.store.Has(s.lifetime, entry.Cid)
		<-s.presenceReads
		if isSaved {
			reply.AddHave(entry.Cid)
		} else if entry.SendDontHave {
			reply.AddDontHave(entry.Cid)
		}
	}
	if !reply.Empty() {
		_ = s.network.SendMessage(s.lifetime, id, reply) // A client repeats an unanswered want.
	}
}
