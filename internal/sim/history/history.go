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

	// SlotDeadline is the interval plus the grace.
	SlotDeadline time.Duration
	// ClockTolerance bounds the difference between the clocks of clients and peers.
	ClockTolerance time.Duration
	MaxConnections int
	MaxDialRate    float64
	// FormatTime formats the times in descriptions of violations.
	FormatTime func(time.Time) string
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
	// ClaimsIdle is true if the node's stats were read at Time and showed neither a backlog nor a binding limit.
	ClaimsIdle bool
}
