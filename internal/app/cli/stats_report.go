package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/keysweep/keysweep/internal/node"
)

var limitDescriptions = map[node.Limit]string{
	node.LimitOffline:      "offline, no peer answers (check --bootstrap and --protocol)",
	node.LimitAddress:      "no address to announce (set --announce-addr)",
	node.LimitDisk:         "the disk is full or returns errors",
	node.LimitBandwidth:    "limited by --max-bandwidth",
	node.LimitDialRate:     "limited by --max-dial-rate",
	node.LimitConnections:  "limited by --max-connections",
	node.LimitThroughput:   "limited by the throughput of the CPU, the link or the peers",
	node.LimitPeerRecords:  "each peer has --max-records-per-peer records (announce fewer keys with --select entities, or raise it)",
	node.LimitRecordLoss:   "servers expire records before --record-ttl (lower it, and --interval, to the network's TTL)",
	node.LimitUnverified:   "unverified, too few peers have answered to tell whether its disk is the current one (check the network and --bootstrap)",
	node.LimitMissingShard: `a shard has no reachable owner (see "keysweep cluster status")`,
	// Only the Kubo plugin reports these limits.
	"first-sync":   `nothing is announced until the first sync has removed keys (if that lasts, read "Last sync" in "ipfs provide stat")`,
	"unsaved-keys": `keys that were refused earlier wait for a sync (run "ipfs routing reprovide")`,
}

// nodeReport is a node's stats or, if Stats is nil, the error of the request.
type nodeReport struct {
	Node  string `json:"node"`
	Error string `json:"error,omitempty"`
	// SharesPeerIDWith lists the other nodes of the same command that have this node's peer ID.
	SharesPeerIDWith []string `json:"shares_peer_id_with,omitempty"`
	*node.Stats
}

func (r nodeReport) formatVerdict() string {
	if r.Stats == nil {
		return "unavailable: " + r.Error
	}
	if r.BindingLimit == node.LimitStandby && r.Replication != nil {
		return describeStandby(r.Replication)
	}
	if r.Stale != nil {
		return "stale: " + r.Stale.Message
	}
	if r.KeepingUp {
		return "keeping up"
	}
	estimate := ""
	switch {
	case r.CapacityKeys >= 0 && r.Keys > r.CapacityKeys:
		estimate = "; cannot catch up, because the capacity is " + formatCount(r.CapacityKeys, "key")
	case r.CatchUpSeconds > 0:
		estimate = "; catches up in " + formatSeconds(r.CatchUpSeconds)
	case r.CatchUpSeconds < 0:
		estimate = "; not catching up"
	}
	return "not keeping up: " + r.describeLimit() + estimate
}

func (r nodeReport) describeLimit() string {
	switch {
	case r.BindingLimit == node.LimitDisk && len(r.Damage) > 0:
		return `the disk has lost data (run "keysweep sync" with the complete list of keys)`
	case r.BindingLimit == node.LimitOffline && r.Network.Online:
		return "most peers are unreachable (check the uplink and the firewall)"
	case r.BindingLimit == node.LimitConnections && r.Network.MaxConnectionsSource == "open-files":
		return "connections are limited by the open-file limit (raise ulimit -n)"
	case r.BindingLimit == node.LimitConnections && r.Network.MaxConnectionsSource == "host-resource-manager":
		return "connections are limited by the resource manager of the shared host"
	}
	return cmp.Or(limitDescriptions[r.BindingLimit], string(r.BindingLimit))
}

// formatConditionRows returns the rows for the conditions that a node is usually not in.
func (r nodeReport) formatConditionRows() (rows []string) {
	if r.Sync.Phase != "" {
		rows = append(rows, fmt.Sprintf("sync\t%s, %s of this phase, %s read, started %s",
			r.Sync.Phase, formatPercent(r.Sync.PhaseProgress), formatCount(r.Sync.ListedKeys, "key"), formatTime(r.Sync.StartedAt)))
	}
	for _, damage := range r.Damage {
		rows = append(rows, fmt.Sprintf("damage\t%s: %s", damage.Positions, damage.Cause))
	}
	if r.Network.UnroutablePeers > 0 {
		rows = append(rows, fmt.Sprintf("unroutable\t%s get no records, because the node has no route to them", formatCount(r.Network.UnroutablePeers, "peer")))
	}
	return rows
}

func (r nodeReport) String() string {
	if r.Stats == nil {
		return r.formatVerdict()
	}
	if r.BindingLimit == node.LimitStandby {
		return r.formatVerdict() + "\n\n" + formatTable(append(formatReplication(r.Replication), "keys\t"+formatNumber(r.Keys)+" on disk", "peer ID\t"+r.PeerID))
	}
	network, totals := r.Network, r.Totals
	capacity := "no limit is set or measured"
	if r.CapacityKeys >= 0 {
		capacity = formatCount(r.CapacityKeys, "key") + " within the limits and the measured throughput"
	}
	coverage := formatCoverage(r.EstimatedCoverage)
	if r.EstimatedCoverage >= 0 {
		coverage += " according to the ledger"
	}
	return r.formatVerdict() + "\n\n" + formatTable(slices.Concat([]string{
		fmt.Sprintf("keys\t%s saved, %s on disk", formatNumber(r.Keys), humanize.IBytes(uint64(r.DiskBytes))),
		"coverage\t" + coverage,
		"capacity\t" + capacity,
		fmt.Sprintf("backlog\t%s for %s, oldest %s",
			formatCount(r.Backlog.Records, "record"), formatCount(r.Backlog.Peers, "peer"), formatSeconds(r.Backlog.AgeSeconds)),
		fmt.Sprintf("sweep\tat %s of the keyspace, interval %s, %s, %d overdue",
			formatPercent(r.Sweep.Position), formatSeconds(r.IntervalSeconds), formatCount(r.Sweep.Regions, "region"), r.Sweep.OverdueRegions),
		fmt.Sprintf("peers\t%s live, %s failed, network size about %s",
			formatNumber(network.LivePeers), formatNumber(network.FailedPeers), formatNumber(network.EstimatedSize)),
		fmt.Sprintf("churn\t%s per hour, probe period %s, %d holders a key", formatPercent(network.ChurnPerHour), formatSeconds(network.ProbePeriodSeconds), network.Holders),
		fmt.Sprintf("connections\t%d of %d, peak %d", network.Connections, network.MaxConnections, network.PeakConnections),
		fmt.Sprintf("records\t%s per second, %s acknowledged, %s sent",
			formatNumber(network.RecordsPerSecond), formatNumber(totals.Records), humanize.IBytes(totals.BytesSent)),
		fmt.Sprintf("overhead\t%s of replies, about %s of handshakes and framing", humanize.IBytes(totals.BytesReceived), humanize.IBytes(totals.OverheadBytes)),
		fmt.Sprintf("requests\t%s keys to provide, %s to remove, %s refused, counting every retry; %s", formatNumber(totals.ProvidedKeys),
			formatNumber(totals.RemovedKeys), formatNumber(totals.RefusedKeys), formatCount(totals.DiskErrors, "disk error")),
		"peer ID\t" + r.PeerID,
		"addresses\t" + cmp.Or(strings.Join(r.Addrs, "\n\t"), "none"),
		"started\t" + formatTime(r.StartedAt),
	}, r.formatConditionRows(), formatClusterRows(r.Cluster), formatReplication(r.Replication), formatRetrievalRows(r.Retrieval)))
}

// fleetReport is the reports of several nodes.
type fleetReport []nodeReport

// isAnnouncer is false for a node that did not answer, and for a standby.
func (r nodeReport) isAnnouncer() bool {
	return r.Stats != nil && r.BindingLimit != node.LimitStandby
}

// isReadyStandby reports whether r follows its bucket without an error, in a fleet that has an announcer.
func (f fleetReport) isReadyStandby(r nodeReport) bool {
	return r.Stats != nil && r.Replication != nil && r.Replication.Role == "standby" && r.Replication.Error == "" && slices.ContainsFunc(f, nodeReport.isAnnouncer)
}

// markSharedPeerIDs sets SharesPeerIDWith. Two addresses of one process have the same start time, and share nothing.
func (f fleetReport) markSharedPeerIDs() {
	for index, r := range f {
		for _, other := range f {
			if r.isAnnouncer() && other.isAnnouncer() && r.PeerID == other.PeerID && (r.Cluster == nil || other.Cluster == nil) && !r.StartedAt.Equal(other.StartedAt) {
				f[index].SharesPeerIDWith = append(f[index].SharesPeerIDWith, other.Node)
			}
		}
	}
}

func (f fleetReport) String() string {
	rows := []string{"NODE\tKEYS\tCOVERAGE\tBACKLOG\tRECORDS/S\tCONNECTIONS\tSTATE"}
	var failing fleetReport
	standbyCount := 0
	nodesByPeerID := map[string][]string{}
	for _, r := range f {
		columns := "-\t-\t-\t-\t-"
		if r.Stats != nil {
			columns = fmt.Sprintf("%s\t%s\t%s\t%s\t%d/%d", formatNumber(r.Keys), formatCoverage(r.EstimatedCoverage),
				formatNumber(r.Backlog.Records), formatNumber(r.Network.RecordsPerSecond), r.Network.Connections, r.Network.MaxConnections)
		}
		rows = append(rows, r.Node+"\t"+columns+"\t"+r.formatVerdict())
		if len(r.SharesPeerIDWith) > 0 {
			nodesByPeerID[r.PeerID] = append(nodesByPeerID[r.PeerID], r.Node)
		}
		if f.isReadyStandby(r) {
			standbyCount++
		} else if r.Stats == nil || !r.KeepingUp {
			failing = append(failing, r)
		}
	}
	verdict := fmt.Sprintf("%d of %d nodes keeping up", len(f)-standbyCount-len(failing), len(f)-standbyCount)
	if standbyCount > 0 {
		verdict += fmt.Sprintf(", and %d on standby", standbyCount)
	}
	if len(failing) > 0 {
		verdict += fmt.Sprintf("; %s is %s", failing[0].Node, failing[0].formatVerdict())
	}
	for _, peerID := range slices.Sorted(maps.Keys(nodesByPeerID)) {
		verdict += fmt.Sprintf("\nwarning: %s share the peer ID %s; at most one of them may announce", english.WordSeries(nodesByPeerID[peerID], "and"), peerID)
	}
	return verdict + "\n\n" + formatTable(rows)
}

// formatTable aligns the tab-separated columns of rows.
func formatTable(rows []string) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprint(table, strings.Join(rows, "\n"))
	_ = table.Flush() // A strings.Builder does not fail.
	return text.String()
}
