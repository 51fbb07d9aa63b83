package cli

import (
	"cmp"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/keysweep/keysweep"
)

var limitDescriptions = map[keysweep.Limit]string{
	keysweep.LimitOffline:     "offline, no peer answers (check --bootstrap and --protocol)",
	keysweep.LimitAddress:     "no address to announce (set --announce-addr)",
	keysweep.LimitDisk:        "the disk is full or returns errors",
	keysweep.LimitBandwidth:   "limited by --max-bandwidth",
	keysweep.LimitDialRate:    "limited by --max-dial-rate",
	keysweep.LimitConnections: "limited by --max-connections",
	keysweep.LimitThroughput:  "limited by the throughput of the CPU, the link or the peers",
}

// nodeReport is a node's stats or, if Stats is nil, the error of the request.
type nodeReport struct {
	Node  string `json:"node"`
	Error string `json:"error,omitempty"`
	*keysweep.Stats
}

func (r nodeReport) formatVerdict() string {
	if r.Stats == nil {
		return "unavailable: " + r.Error
	}
	if r.Stale != nil {
		return "stale: " + r.Stale.Message
	}
	if r.KeepingUp {
		return "keeping up"
	}
	estimate := "catch-up time unknown"
	switch {
	case r.CapacityKeys >= 0 && r.Keys > r.CapacityKeys:
		estimate = "cannot catch up, because the capacity is " + formatCount(r.CapacityKeys, "key")
	case r.CatchUpSeconds > 0:
		estimate = "catches up in " + formatSeconds(r.CatchUpSeconds)
	}
	return fmt.Sprintf("not keeping up: %s; %s", cmp.Or(limitDescriptions[r.BindingLimit], string(r.BindingLimit)), estimate)
}

func (r nodeReport) String() string {
	if r.Stats == nil {
		return r.formatVerdict()
	}
	network, totals := r.Network, r.Totals
	capacity := "no bandwidth limit"
	if r.CapacityKeys >= 0 {
		capacity = formatCount(r.CapacityKeys, "key") + " at the bandwidth limit"
	}
	return r.formatVerdict() + "\n\n" + formatTable(append([]string{
		fmt.Sprintf("keys\t%s saved, %s on disk", formatNumber(r.Keys), humanize.IBytes(uint64(r.DiskBytes))),
		fmt.Sprintf("coverage\t%s according to the ledger", formatCoverage(r.EstimatedCoverage)),
		"capacity\t" + capacity,
		fmt.Sprintf("backlog\t%s for %s, oldest %s",
			formatCount(r.Backlog.Records, "record"), formatCount(r.Backlog.Peers, "peer"), formatSeconds(r.Backlog.AgeSeconds)),
		fmt.Sprintf("sweep\tat %s of the keyspace, interval %s, %s, %d overdue",
			formatPercent(r.Sweep.Position), formatSeconds(r.IntervalSeconds), formatCount(r.Sweep.Regions, "region"), r.Sweep.OverdueRegions),
		fmt.Sprintf("peers\t%s live, %s failed, network size about %s",
			formatNumber(network.LivePeers), formatNumber(network.FailedPeers), formatNumber(network.EstimatedSize)),
		fmt.Sprintf("churn\t%s per hour, probe period %s", formatPercent(network.ChurnPerHour), formatSeconds(network.ProbePeriodSeconds)),
		fmt.Sprintf("connections\t%d of %d, peak %d", network.Connections, network.MaxConnections, network.PeakConnections),
		fmt.Sprintf("records\t%s per second, %s acknowledged, %s sent",
			formatNumber(network.RecordsPerSecond), formatNumber(totals.Records), humanize.IBytes(totals.BytesSent)),
		fmt.Sprintf("ingest\t%s provided, %s removed, %s refused, %s", formatNumber(totals.ProvidedKeys),
			formatNumber(totals.RemovedKeys), formatNumber(totals.RefusedKeys), formatCount(totals.DiskErrors, "disk error")),
		"peer ID\t" + r.PeerID,
		"addresses\t" + cmp.Or(strings.Join(r.Addrs, "\n\t"), "none"),
		"started\t" + formatTime(r.StartedAt),
	}, formatRetrievalRows(r.Retrieval)...))
}

// fleetReport is the reports of several nodes.
type fleetReport []nodeReport

func (f fleetReport) String() string {
	rows := []string{"NODE\tKEYS\tCOVERAGE\tBACKLOG\tRECORDS/S\tCONNECTIONS\tSTATE"}
	var failing fleetReport
	for _, r := range f {
		columns := "-\t-\t-\t-\t-"
		if r.Stats != nil {
			columns = fmt.Sprintf("%s\t%s\t%s\t%s\t%d/%d", formatNumber(r.Keys), formatCoverage(r.EstimatedCoverage),
				formatNumber(r.Backlog.Records), formatNumber(r.Network.RecordsPerSecond), r.Network.Connections, r.Network.MaxConnections)
		}
		rows = append(rows, r.Node+"\t"+columns+"\t"+r.formatVerdict())
		if r.Stats == nil || !r.KeepingUp {
			failing = append(failing, r)
		}
	}
	verdict := fmt.Sprintf("%d of %d nodes keeping up", len(f)-len(failing), len(f))
	if len(failing) > 0 {
		verdict += fmt.Sprintf("; %s is %s", failing[0].Node, failing[0].formatVerdict())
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
