package report

import (
	"fmt"
	"strings"
)

// Violation is a due key that was not findable in one snapshot.
type Violation struct {
	Time   float64 `json:"time"`
	Node   int     `json:"node"`
	Stream string  `json:"stream"`
	// KademliaID is the first 64 bits, in hexadecimal.
	KademliaID string  `json:"kademlia_id"`
	SavedAt    float64 `json:"saved_at"`
	// FindableAt is when the key first became findable, or nil if it had not.
	FindableAt   *float64      `json:"findable_at"`
	Holders      int           `json:"holders"`
	MissingPeers []MissingPeer `json:"missing_peers"`
}

// MissingPeer is one of a key's closest peers that lacked it.
type MissingPeer struct {
	KademliaID     string  `json:"kademlia_id"`
	Address        string  `json:"address"`
	RTTRealSeconds float64 `json:"rtt_real_seconds"`
	// JoinedAt is nil for a peer of the initial network.
	JoinedAt *float64 `json:"joined_at"`
	// ReceivedAt is the peer's first receipt of the key in the whole run, or nil if there was none.
	ReceivedAt *float64 `json:"received_at"`
}

// String returns the violation as one line.
func (v Violation) String() string {
	ages := formatRows(v.MissingPeers, func(missing MissingPeer) string {
		if missing.JoinedAt == nil {
			return "initial"
		}
		return formatTime(v.Time - *missing.JoinedAt)
	})
	return fmt.Sprintf("%9s  node %d: %s key %s, saved at %s, has %d holders; ages of the peers that lack it: %s",
		formatTime(v.Time), v.Node, v.Stream, v.KademliaID, formatTime(v.SavedAt), v.Holders, strings.Join(ages, " "))
}
