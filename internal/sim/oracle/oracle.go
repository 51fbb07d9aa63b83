// Package oracle decides which keys are findable and which are due. It knows
// only the clients' calls, the true membership and the peers' stores, and
// shares no code with the announcer.
package oracle

import (
	"crypto/sha256"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/sim/history"
)

const (
	// ReplicaCount is the number of closest peers that should hold a key.
	ReplicaCount = 20
	// Quorum is how many of them make it findable. A smaller network needs all of its peers.
	Quorum = 15
)

// Oracle follows the sampled keys of one node.
type Oracle struct {
	// DueAfter is the time from when a key is first findable until it is due. New sets it to the grace.
	DueAfter time.Duration
	// DueBefore makes the keys due that were saved before it.
	DueBefore time.Time

	interval, grace time.Duration
	makeKey         func(history.KeyID) multihash.Multihash
	keys            []*trackedKey
	keysByID        map[history.KeyID]*trackedKey
	unfindable      []UnfindableKey
	timeline        *Timeline
}

type trackedKey struct {
	id     history.KeyID
	key    multihash.Multihash
	target kademliaID
	state  history.KeyState
	// stream is that of the first acknowledged provide.
	stream     int
	deliveries []delivery
	// findableAt is when the key first became findable after it was last saved.
	findableAt time.Time
	// firstProvidedAt and firstFindableAt give its latency.
	firstProvidedAt, firstFindableAt time.Time
}

// delivery is when one peer first and last received a key.
type delivery struct {
	peerIndex       int
	firstAt, lastAt time.Time
	// lastAmongClosestAt is the last receipt at which the peer was one of the key's closest.
	lastAmongClosestAt time.Time
}

// New returns an oracle without keys. interval and grace are wall-clock durations.
func New(interval, grace time.Duration, makeKey func(history.KeyID) multihash.Multihash) *Oracle {
	return &Oracle{DueAfter: grace, interval: interval, grace: grace, makeKey: makeKey, timeline: NewTimeline(nil), keysByID: make(map[history.KeyID]*trackedKey)}
}

// SetTimeline sets the membership by which the next receipts and the next call of Judge are
// evaluated. It must cover those receipts, and the detection window before that call.
func (o *Oracle) SetTimeline(timeline *Timeline) { o.timeline = timeline }

// AddCall accounts for a call. Calls must be added in the order of ReturnedAt.
func (o *Oracle) AddCall(call *history.Call) {
	if !call.MayHaveEffect() {
		return
	}
	for _, id := range call.SampledKeys {
		tracked := o.trackKey(id)
		wasSaved := tracked.state.Status == history.Saved
		tracked.state.Apply(call)
		if tracked.state.Status != history.Saved {
			tracked.findableAt = time.Time{}
		} else if tracked.firstProvidedAt.IsZero() {
			tracked.firstProvidedAt, tracked.stream = call.InvokedAt, call.Stream
		} else if !wasSaved && tracked.firstFindableAt.IsZero() {
			// The key was removed before its announcement, and the node had to leave it out until now.
			tracked.firstProvidedAt = call.InvokedAt
		}
	}
}

// AddReceipt dates a peer's record. It does not make the peer count as a holder: only its store does.
func (o *Oracle) AddReceipt(id history.KeyID, peerIndex int, receivedAt time.Time) {
	tracked := o.trackKey(id)
	known := tracked.findDelivery(peerIndex)
	if known == nil {
		tracked.deliveries = append(tracked.deliveries, delivery{peerIndex: peerIndex, firstAt: receivedAt})
		known = &tracked.deliveries[len(tracked.deliveries)-1]
	}
	known.lastAt = receivedAt
	if o.timeline.wasAmongClosest(peerIndex, &tracked.target, receivedAt) {
		known.lastAmongClosestAt = receivedAt
	}
}

func (o *Oracle) trackKey(id history.KeyID) *trackedKey {
	tracked := o.keysByID[id]
	if tracked == nil {
		key := o.makeKey(id)
		tracked = &trackedKey{id: id, key: key, target: sha256.Sum256(key)}
		o.keys, o.keysByID[id] = append(o.keys, tracked), tracked
	}
	return tracked
}

func (k *trackedKey) findDelivery(peerIndex int) *delivery {
	for index := range k.deliveries {
		if k.deliveries[index].peerIndex == peerIndex {
			return &k.deliveries[index]
		}
	}
	return nil
}

func (o *Oracle) isDue(key *trackedKey, now time.Time) bool {
	isOld := key.state.Since.Before(o.DueBefore) || now.Sub(key.state.Since) >= o.interval+o.grace
	return isOld || !key.findableAt.IsZero() && now.Sub(key.findableAt) >= o.DueAfter
}

// VisitLatencies visits the time from each key's first acknowledged provide
// until it became findable. A saved key that never did counts until end.
// For a key that was removed before that, the time starts at the provide that saved it again.
func (o *Oracle) VisitLatencies(end time.Time, visit func(stream int, providedAt time.Time, latency time.Duration)) {
	for _, key := range o.keys {
		if !key.firstFindableAt.IsZero() {
			visit(key.stream, key.firstProvidedAt, max(0, key.firstFindableAt.Sub(key.firstProvidedAt)))
		} else if key.state.Status == history.Saved {
			visit(key.stream, key.firstProvidedAt, end.Sub(key.firstProvidedAt))
		}
	}
}

// VisitReceipts visits the last receipt of each sampled key at each peer.
func (o *Oracle) VisitReceipts(visit func(key []byte, peerIndex int, receivedAt time.Time)) {
	for _, key := range o.keys {
		for _, received := range key.deliveries {
			visit(key.key, received.peerIndex, received.lastAt)
		}
	}
}
