// Package node runs the announcer under test and applies faults to it. Process
// runs the keysweep program, and Virtual runs the library in virtual time.
package node

import (
	"errors"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/sim/cputime"
	"github.com/keysweep/keysweep/internal/sim/scenario"
)

var errNotRunning = errors.New("the node is not running")

// Config is the request to start a node.
type Config struct {
	Scenario *scenario.Scenario
	Index    int
	// Bootstrap is the multiaddrs of the bootstrap peers, with their IDs.
	Bootstrap []string
	APIToken  string
	// Previous is the result of the node's previous start, whose ports are reused. It is zero at the first start.
	Previous Endpoint
	// Member is nil unless the daemon is a member of a cluster.
	Member *Membership
	// Ledger is applied before the start.
	Ledger scenario.LedgerEdit
}

// Endpoint identifies a running node.
type Endpoint struct {
	PeerID              peer.ID
	Host                string
	APIPort, ListenPort int
	// MemberPort is 0 outside a cluster.
	MemberPort int
}

// Fault applies or undoes the action of an event. Start undoes those that end the daemon.
type Fault struct {
	Event  scenario.Event
	Active bool
	// UnreachableMembers is the addresses from which an isolation cuts this member off.
	UnreachableMembers []string
}

// KillFault kills a node.
var KillFault = Fault{Event: scenario.Event{Action: scenario.ActionKill}, Active: true}

func (f Fault) getDiskFault() DiskFault {
	if !f.Active {
		return DiskFault{}
	}
	return DiskFault{FailsWrites: f.Event.Action == scenario.ActionDiskErrors, SyncLatency: f.Event.Latency}
}

// Measurement is the state of a node.
type Measurement struct {
	// Crash describes an exit that no fault caused.
	Crash string
	// PeakSockets is the most sockets to peers seen since the previous measurement.
	PeakSockets int
	RSSBytes    int64
	// Cores is the number of cores that the daemon may use, or 0.
	Cores int
	// CPUTime is the total over all of the node's processes.
	CPUTime time.Duration
	// CoreTimes is how the daemon's cores have spent their time since the previous measurement.
	CoreTimes cputime.Times
	// Stats is nil if the node did not answer. The oracle never reads it.
	Stats *keysweep.Stats
	// Cluster is nil unless a member answered.
	Cluster *member.ClusterStatus
}
