package history

import "time"

// History is everything that was observed about one node.
type History struct {
	// Calls is in the order of ReturnedAt.
	Calls    []Call
	Receipts []Receipt
	Samples  []Sample
	// Listing is the node's saved keys after the last call returned.
	Listing Listing
	// Outages is the periods in which the node was killed, paused or cut off, and DiskFaults those in which its disk returned errors.
	Outages, DiskFaults Windows
	// Failovers is the periods in which a shard of a cluster may have lacked a reachable owner.
	Failovers Windows

	// SlotDeadline is the interval plus the grace.
	SlotDeadline time.Duration
	// ClockTolerance bounds the difference between the clocks of clients and peers.
	ClockTolerance time.Duration
	MaxConnections int
	MaxDialRate    float64
	// MaxMemberConnections is the cap of each member of a cluster, where MaxConnections is their sum.
	MaxMemberConnections int
	// FormatTime formats the times in descriptions of violations.
	FormatTime func(time.Time) string
}

// OverlapsFault reports whether a fault during call allows it to fail or to be refused.
func (h *History) OverlapsFault(call *Call) bool {
	start, end := call.InvokedAt, call.ReturnedAt
	return h.Outages.Overlaps(start, end) || h.DiskFaults.Overlaps(start, end) || h.Failovers.Overlaps(start, end)
}

// Receipt is one announcement or renewal of a sampled key, as a peer saw it.
type Receipt struct {
	Key                        KeyID
	StreamOpenedAt, ReceivedAt time.Time
}

// Sample describes the period since the previous sample.
type Sample struct {
	Time time.Time
	// PeakConnections and PeakDialRate are measured by the simulator. PeakDialRate is the most dials in one second.
	PeakConnections int
	PeakDialRate    float64
	// PeakMemberSockets is the most sockets to peers of one member of a cluster.
	PeakMemberSockets int
	// ClaimsIdle is true if the node's stats were read at Time and showed neither a backlog nor a binding limit.
	ClaimsIdle bool
}
