package cli

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/keysweep/keysweep/internal/app/sizing"
	"github.com/keysweep/keysweep/internal/app/units"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/network/wire"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

type planOptions struct {
	keyCount, nodeCount, peerCount units.Count
	memberCount, shardCount        units.Count
	holderCount                    int
	churn                          units.Share
	ingestRate, maxDialRate        units.EventRate
	maxBandwidth                   units.ByteRate
	schedule                       node.BandwidthSchedule
	maxRecordsPerPeer              units.Count
	announceAddrs                  []string
	interval, recordTTL            time.Duration
	asJSON                         bool
}

func newPlanCommand() *cobra.Command {
	defaults := node.DefaultConfig()
	o := planOptions{nodeCount: 1, peerCount: 8000, churn: 0.05, maxRecordsPerPeer: node.DefaultMaxRecordsPerPeer, maxDialRate: units.EventRate(defaults.MaxDialRate)}
	command := &cobra.Command{
		Use:   "plan --keys COUNT",
		Short: "Calculate the bandwidth and hardware for a number of keys",
		Long: `Calculate what each node needs, with the capacity model by which a node admits keys.
It needs no node and sends nothing. It assumes stock peers that are fast enough for
their records, and that any peer may leave, which costs the most.
Exits with 3 if the keys or the ingest do not fit --max-bandwidth.`,
		Example: `  keysweep plan --keys 900M --announce-addr /dns4/gateway.example.org/tcp/443/tls/http
  keysweep plan --keys 12.6G --nodes 14 --peers 60k --max-bandwidth 1Gbit
  keysweep plan --keys 12.6G --members 14 --peers 60k --ingest 5000/s`,
		Args: cobra.NoArgs,
		RunE: o.runCommand,
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Var(&o.keyCount, "keys", "keys of all nodes, such as 900M (required)")
	flags.Var(&o.nodeCount, "nodes", "nodes that share the keys")
	flags.Var(&o.memberCount, "members", "members of a cluster, instead of --nodes")
	flags.Var(&o.shardCount, "shards", "shards of that cluster, a power of two (default: about four for each member)")
	flags.Var(&o.ingestRate, "ingest", "sustained new keys of all nodes, such as 500/s")
	flags.StringSliceVar(&o.announceAddrs, "announce-addr", []string{"/ip4/192.0.2.1/tcp/4001"}, "`multiaddr` that records carry (repeatable)")
	flags.Var(&o.peerCount, "peers", "live DHT servers in the network")
	flags.Var(&o.churn, "churn", "share of the peers that leave per hour")
	flags.DurationVar(&o.interval, "interval", defaults.Interval, "duration of one sweep")
	flags.DurationVar(&o.recordTTL, "record-ttl", defaults.RecordTTL, "how long peers keep a record")
	flags.IntVar(&o.holderCount, "holders", defaults.Holders, "peers that keep each key: 21 or 19")
	flags.Var(&o.maxBandwidth, "max-bandwidth", "each node's limit, such as 500Mbit (default: the recommended one)")
	flags.Var((*units.Schedule)(&o.schedule), "bandwidth-schedule", "lower limit for a part of each day, such as 08:00-20:00=10Mbit (repeatable; needs --max-bandwidth)")
	flags.Var(&o.maxRecordsPerPeer, "max-records-per-peer", "records of the whole fleet on an average peer above which to warn")
	flags.Var(&o.maxDialRate, "max-dial-rate", "each node's cap on dials")
	flags.BoolVar(&o.asJSON, "json", false, "print a JSON object, with bandwidths in bytes per second")
	return command
}

func (o *planOptions) buildFleet() (sizing.Fleet, error) {
	addrs, err := parseMultiaddrs(o.announceAddrs)
	grace := node.Config{Interval: o.interval, RecordTTL: o.recordTTL}.Grace()
	const maxIngestRate, maxShardCount = 1e9, registry.MaxShards
	nodeCount, shardCount := o.nodeCount, int(o.shardCount)
	if o.memberCount > 0 {
		nodeCount, shardCount = o.memberCount, cmp.Or(shardCount, min(sizing.RecommendShardCount(int(min(o.memberCount, maxShardCount))), maxShardCount))
	}
	switch {
	case o.keyCount == 0:
		err = newExitError(exitUsage, "--keys is required")
	case o.memberCount > 0 && o.nodeCount != 1:
		err = newExitError(exitUsage, "--members and --nodes exclude each other")
	case o.memberCount == 0 && shardCount > 0:
		err = newExitError(exitUsage, "--shards needs --members")
	case shardCount&(shardCount-1) != 0 || shardCount > maxShardCount:
		err = newExitError(exitUsage, "--shards is %d, must be a power of two up to %d", shardCount, maxShardCount)
	case o.holderCount != capacity.DefaultHolderCount && o.holderCount != capacity.ReducedHolderCount:
		err = newExitError(exitUsage, "--holders is %d, must be 19 or 21", o.holderCount)
	case err != nil:
		err = newExitError(exitUsage, "--announce-addr: %w", err)
	case len(addrs) == 0:
		err = newExitError(exitUsage, "--announce-addr is empty, expected a multiaddr")
	case o.interval < time.Second:
		err = newExitError(exitUsage, "--interval is %v, must be at least 1s", o.interval)
	case o.recordTTL-grace < o.interval:
		err = newExitError(exitUsage, "--record-ttl is %v, must exceed --interval by the grace of %v", o.recordTTL, grace)
	case o.ingestRate < 0 || o.ingestRate > maxIngestRate:
		err = newExitError(exitUsage, "--ingest is %v, must be between 0 and %g", o.ingestRate, maxIngestRate)
	case o.maxBandwidth < 0:
		err = newExitError(exitUsage, "--max-bandwidth is %v, must not be negative", o.maxBandwidth)
	case len(o.schedule) > 0 && o.maxBandwidth == 0:
		err = newExitError(exitUsage, "--bandwidth-schedule needs --max-bandwidth, which is the rate outside its windows")
	case o.maxDialRate <= 0:
		err = newExitError(exitUsage, "--max-dial-rate is %v, must be positive", o.maxDialRate)
	}
	return sizing.Fleet{
		KeyCount: int64(o.keyCount), IngestRate: float64(o.ingestRate), NodeCount: int(nodeCount), PeerCount: int(o.peerCount),
		ShardCount: shardCount, HolderCount: o.holderCount,
		ChurnPerHour: float64(o.churn), RecordSize: wire.ComputeRecordSize(addrs),
		Interval: o.interval, Grace: grace,
		MaxDialRate: float64(o.maxDialRate), MaxBandwidth: o.schedule.ComputeMean(int64(o.maxBandwidth)),
	}, err
}

func (o *planOptions) runCommand(command *cobra.Command, _ []string) error {
	fleet, err := o.buildFleet()
	if err != nil {
		return err
	}
	unreduced := fleet
	unreduced.HolderCount = capacity.DefaultHolderCount
	report := planReport{sizing.ComputePlan(fleet), fleet, int64(o.maxRecordsPerPeer), sizing.ComputePlan(unreduced).MonthlyEgressBytes}
	if err := printReport(command.OutOrStdout(), report, o.asJSON); err != nil {
		return err
	}
	countFlag := "--nodes"
	if report.Cluster != nil {
		countFlag = "--members"
	}
	switch recommendation := formatBitRate(float64(report.RecommendedBandwidth)); {
	case report.Keys > report.CapacityKeys:
		return newExitError(exitCheckFailed, "the keys exceed the capacity; raise --max-bandwidth to %s, or add %s", recommendation, countFlag)
	case report.IngestRate > report.MaxIngestRate:
		return newExitError(exitCheckFailed, "--ingest exceeds the spare bandwidth; raise --max-bandwidth to %s, or add %s", recommendation, countFlag)
	default:
		return nil
	}
}

type planReport struct {
	sizing.Plan
	fleet             sizing.Fleet
	maxRecordsPerPeer int64
	// unreducedEgressBytes is MonthlyEgressBytes without --holders.
	unreducedEgressBytes int64
}

func (r planReport) String() string {
	usedShare := float64(r.Keys) / float64(max(r.CapacityKeys, 1))
	firstAnnouncement := "never completes"
	if r.FirstAnnouncementSeconds >= 0 {
		firstAnnouncement = formatSeconds(60*math.Ceil(r.FirstAnnouncementSeconds/60)) + " for all keys"
	}
	nodes, clusterRows := formatCount(r.fleet.NodeCount, "node")+", each with", []string(nil)
	if cluster := r.Cluster; cluster != nil {
		nodes, clusterRows = formatCount(r.fleet.NodeCount, "member")+", each with up to", []string{
			fmt.Sprintf("shards\t%d; a member owns up to %d, and %d after the loss of another", cluster.Shards, cluster.ShardsPerMember, cluster.ShardsAfterLoss),
			fmt.Sprintf("cluster capacity\t%s", formatCount(cluster.CapacityKeys, "key")),
			fmt.Sprintf("bucket\tup to %s and %s in 30 days, $%s at the prices of S3", formatCount(cluster.MonthlyBucketWrites, "write"),
				formatCount(cluster.MonthlyBucketReads, "read"), humanize.Commaf(cluster.MonthlyBucketDollars)),
		}
	}
	text := fmt.Sprintf("%s %s; %s, %s churn per hour\n\n", nodes, formatCount(r.Keys, "key"),
		formatCount(r.fleet.PeerCount, "peer"), formatPercent(r.fleet.ChurnPerHour)) + formatTable(append([]string{
		"recommended\t--max-bandwidth " + formatBitRate(float64(r.RecommendedBandwidth)),
		fmt.Sprintf("average traffic\t%s/s of records, %s/s of handshakes and replies", formatBitRate(r.AverageBandwidth), formatBitRate(r.VisitBandwidth)),
		fmt.Sprintf("egress\t%s per node in 30 days", humanize.Bytes(uint64(r.MonthlyEgressBytes))),
		fmt.Sprintf("each key\t%d holders, %.1f records of %d bytes per interval", r.Holders, r.RecordsPerKey, r.RecordSize),
		fmt.Sprintf("capacity\t%s at %s/s, %.0f%% used", formatCount(r.CapacityKeys, "key"), formatBitRate(float64(r.MaxBandwidth)), 100*usedShare),
		"first announcement\t" + firstAnnouncement,
		fmt.Sprintf("ingest\tup to %s per second", formatCount(int64(r.MaxIngestRate), "new key")),
		fmt.Sprintf("hardware\t%s of disk, %s of memory", humanize.IBytes(uint64(r.DiskBytes)), humanize.IBytes(uint64(r.MemoryBytes))),
		fmt.Sprintf("each peer\tkeeps %s of the fleet on %s of disk, receives %s per second, and %.0f visits per node and interval",
			formatCount(int64(r.PeerRecords), "record"), humanize.Bytes(uint64(r.PeerDiskBytes)), humanize.CommafWithDigits(r.PeerRecordRate, 3), r.VisitsPerPeer),
	}, clusterRows...))
	if r.Cluster != nil && r.fleet.NodeCount == 1 {
		text += "\n\nwarning: no other member takes over if this one is lost"
	}
	if r.fleet.HolderCount == capacity.ReducedHolderCount && r.Holders != r.fleet.HolderCount {
		text += "\n\nwarning: --holders 19 has no effect, because the peers are too few, or the dials or the bandwidth too low for the churn"
	} else if r.MonthlyEgressBytes > r.unreducedEgressBytes {
		text += "\n\nwarning: --holders 19 adds more bytes of handshakes than it saves in records"
	}
	if sizing.AlertShare < usedShare && usedShare <= 1 {
		text += "\n\nwarning: the alert KeysweepNearCapacity would fire"
	}
	if r.PeerRecords > float64(r.maxRecordsPerPeer) {
		text += fmt.Sprintf("\n\nwarning: the fleet exceeds %s on each peer, which volunteers run on the public network. Announce fewer keys with --select entities.\n"+
			"A node or a cluster refuses keys beyond --max-records-per-peer; separate nodes cannot add up their records", formatCount(r.maxRecordsPerPeer, "record"))
	}
	if r.NeededDialRate > r.fleet.MaxDialRate {
		text += fmt.Sprintf("\n\nwarning: repair lags behind churn below --max-dial-rate %.0f", math.Ceil(r.NeededDialRate))
	}
	return text
}

// formatBitRate returns three significant digits in the syntax of --max-bandwidth, such as "560Mbit".
func formatBitRate(bytesPerSecond float64) string {
	value, prefix := humanize.ComputeSI(max(8*bytesPerSecond, 1))
	return strings.Replace(fmt.Sprintf("%.3g%sbit", value, prefix), "1e+03", "1000", 1)
}
