package wire

import (
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
)

// recordConnections updates the peer's profile from a reply, and returns transport.Reply.Disconnected.
//
// Only the loss of a connection is evidence: some implementations never report one, and two running peers may have none.
// A full reply gives no evidence, because in a larger network peers close most of their connections.
func (s *session) recordConnections(reply *replyBuilder) (disconnected []peer.ID) {
	previous, now := s.profile.connectionLostAt, time.Now()
	if s.profile.answeredAt, s.profile.connectionLostAt = now, nil; reply.parsedCount >= maxCloserPeers {
		return nil
	}
	s.profile.connectionLostAt = map[peer.ID]time.Time{}
	for _, info := range reply.Closer {
		lostAt, wasConnected := previous[info.ID]
		if lostAt.IsZero() {
			lostAt = now
		}
		if slices.Contains(reply.connected, info.ID) {
			s.profile.connectionLostAt[info.ID] = time.Time{}
		} else if named, _ := s.network.profiles.Peek(info.ID); wasConnected && named.answeredAt.Before(lostAt) {
			s.profile.connectionLostAt[info.ID], disconnected = lostAt, append(disconnected, info.ID)
		}
	}
	return disconnected
}
