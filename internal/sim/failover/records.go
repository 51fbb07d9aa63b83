package failover

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/multiformats/go-multihash"
)

// RecordLog is what the nodes' lookup peers have received. It is safe for concurrent use.
type RecordLog struct {
	// AnnounceTimeout bounds the wait for the records of all saved keys after the load.
	AnnounceTimeout time.Duration
	// MaxStreamDuration is how long after a remove a stream that was open at that time may deliver the key.
	MaxStreamDuration time.Duration

	// receivedAt maps a key to the time of its last record.
	receivedAt sync.Map
}

// ObserveRequest is the dht.OnRequestHook of a lookup peer.
func (l *RecordLog) ObserveRequest(_ context.Context, _ network.Stream, request *pb.Message) {
	if request.GetType() == pb.Message_ADD_PROVIDER {
		l.receivedAt.Store(string(request.GetKey()), time.Now())
	}
}

// countReceived counts the keys that have a record from after since.
func (l *RecordLog) countReceived(keys []multihash.Multihash, since time.Time) (count int) {
	for _, key := range keys {
		if receivedAt, exists := l.receivedAt.Load(string(key)); exists && receivedAt.(time.Time).After(since) {
			count++
		}
	}
	return count
}

// checkRecords records a violation for each saved batch that no peer has received, and each removed one that is still announced.
func (r *run) checkRecords(ctx context.Context, batches []batch) error {
	r.waitForRecords(batches, time.Time{})
	// A removed key that has returned would otherwise show only at its next slot.
	resentAt := time.Now()
	if err := r.Client.ResendAll(ctx); err != nil {
		return err
	}
	r.waitForRecords(batches, resentAt)
	for _, b := range batches {
		if b.state == stateRemoved && r.Records.countReceived(r.listKeys(b, r.KeysPerCall), b.acknowledgedAt.Add(r.Records.MaxStreamDuration)) > 0 {
			r.addViolation(b, "its remove was acknowledged, and a peer received its keys afterwards")
		}
	}
	return nil
}

// waitForRecords records a violation for each saved batch with a key that has no record from after since.
func (r *run) waitForRecords(batches []batch, since time.Time) {
	isSettled := func(b batch) bool {
		return b.state != stateSaved || r.Records.countReceived(r.listKeys(b, r.KeysPerCall), since) == r.KeysPerCall
	}
	pending := slices.DeleteFunc(slices.Clone(batches), isSettled)
	for deadline := time.Now().Add(r.Records.AnnounceTimeout); len(pending) > 0 && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
		pending = slices.DeleteFunc(pending, isSettled)
	}
	for _, b := range pending {
		r.addViolation(b, "its provide was acknowledged, and no peer received one of its keys")
	}
}
