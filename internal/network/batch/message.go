// Package batch owns the batch protocol's messages, their encoding, the digests
// and the announcer's side of a stream. docs/batch-protocol.md is the
// specification, and package batchserver is the peer's side.
package batch

import (
	"fmt"
	"time"

	"github.com/libp2p/go-libp2p/core/protocol"
	"github.com/multiformats/go-multiaddr"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// ProtocolID identifies the protocol in libp2p's negotiation.
const ProtocolID protocol.ID = "/keysweep/batch/1.0.0"

// The protocol's limits.
const (
	MaxMessageSize  = 256 << 10 // bytes, without the length prefix
	MaxKeyLength    = 80        // bytes
	MaxKeys         = 2048      // in one Update
	MaxRanges       = 4096      // in one Update or Compare
	MaxPrefixes     = 256       // in one Renew
	MaxAddrs        = 64        // in Begin
	MaxAddrBytes    = 8 << 10   // of all addresses in Begin
	MaxDetailLength = 256       // bytes of Refusal.Detail
	MaxInFlight     = 4         // requests without a reply

	// IdleTimeout is how long a peer waits for the next message.
	IdleTimeout = time.Minute
	// MinKeepAlive and MaxKeepAlive bound Begin.KeepAlive.
	MinKeepAlive = 10 * time.Millisecond
	MaxKeepAlive = IdleTimeout / 4
)

type messageType byte

const (
	typeProgress messageType = 0x00
	typeBegin    messageType = 0x01
	typeUpdate   messageType = 0x02
	typeRenew    messageType = 0x03
	typeCompare  messageType = 0x04
	typeReady    messageType = 0x81
	typeUpdated  messageType = 0x82
	typeRenewed  messageType = 0x83
	typeCompared messageType = 0x84
	typeRefusal  messageType = 0xff
)

// Message is one of this file's message structs.
type Message interface {
	// appendTo appends the type byte and the body.
	appendTo(buffer []byte) []byte
}

// Progress tells the other side that the sender is still working. It has no reply.
type Progress struct{}

// Ready is the peer's first message: it accepted the stream.
type Ready struct{}

// Begin is the announcer's first message. It has no reply. The provider is the
// stream's authenticated remote peer, so no message can name another.
type Begin struct {
	// KeepAlive is the period of Progress messages in both directions.
	KeepAlive time.Duration
	Addrs     []multiaddr.Multiaddr
}

// Update stores a record for each of Keys, and deletes the provider's other records inside Ranges.
type Update struct {
	// Ranges are sorted and disjoint.
	Ranges []keyspace.Range
	// Keys are distinct and in keyspace order. They may be outside Ranges.
	Keys [][]byte
}

// Updated is the reply to an Update that is complete and synced to disk.
type Updated struct {
	StoredCount int
}

// Renew extends the provider's records inside Prefixes if their digest is Digest.
type Renew struct {
	// Prefixes are sorted and disjoint.
	Prefixes []keyspace.Prefix
	Digest   Digest
}

// Ranges returns the positions of each prefix.
func (m Renew) Ranges() []keyspace.Range {
	ranges := make([]keyspace.Range, len(m.Prefixes))
	for index, prefix := range m.Prefixes {
		ranges[index] = prefix.Range()
	}
	return ranges
}

// Renewed is the reply to Renew. If Matched is false, no record was extended.
type Renewed struct {
	Matched bool
}

// Compare asks which of Ranges hold other keys on the peer than on the announcer.
type Compare struct {
	Salt Salt
	// Ranges are sorted and disjoint.
	Ranges []keyspace.Range
	// Fingerprints has one element for each range.
	Fingerprints []Fingerprint
}

// Compared is the reply to Compare, with one verdict for each range.
type Compared struct {
	Verdicts []Verdict
}

// Verdict is the result of comparing one range.
type Verdict byte

// The values of Verdict.
const (
	VerdictEqual     Verdict = 0
	VerdictDifferent Verdict = 1
	VerdictEmpty     Verdict = 2 // different, and the peer has no key in the range
)

// Refusal replaces Ready or a reply, and is the peer's last message. It is also
// the error that Client returns for it.
type Refusal struct {
	Reason Reason
	// StoredCount is how many leading keys of a refused Update were stored.
	StoredCount int
	// Detail is untrusted text for logs.
	Detail string
}

func (m Refusal) Error() string {
	return fmt.Sprintf("batch request refused (%v): %q", m.Reason, m.Detail)
}

// Reason is the cause of a Refusal.
type Reason byte

// The values of Reason.
const (
	ReasonMalformed     Reason = 1
	ReasonTooLarge      Reason = 2
	ReasonProviderQuota Reason = 3
	ReasonTotalQuota    Reason = 4
	ReasonRetryLater    Reason = 5
)

func (r Reason) String() string {
	switch r {
	case ReasonMalformed:
		return "malformed"
	case ReasonTooLarge:
		return "too large"
	case ReasonProviderQuota:
		return "provider quota"
	case ReasonTotalQuota:
		return "total quota"
	case ReasonRetryLater:
		return "retry later"
	}
	return fmt.Sprintf("reason %d", byte(r))
}
