package kubo

import (
	"fmt"
	"io"
	"reflect"
	"strings"
	"sync"
	"time"

	"github.com/ipfs/boxo/provider"
	cmds "github.com/ipfs/go-ipfs-cmds"
	"github.com/ipfs/kubo/core/commands"
	"github.com/ipfs/kubo/core/commands/cmdenv"
	"github.com/libp2p/go-libp2p-kad-dht/amino"
	sweepstats "github.com/libp2p/go-libp2p-kad-dht/provider/stats"
	"github.com/libp2p/go-libp2p/core/protocol"

	"github.com/keysweep/keysweep/adapter"
	"github.com/keysweep/keysweep/internal/node"
)

// stockReply has the fields of Kubo's unexported reply type, to which it is convertible.
type stockReply struct {
	Sweep  *sweepstats.Stats
	Legacy *provider.ReproviderStats
	FullRT bool
}

// statReply is the reply of `ipfs provide stat`. Clients of stock Kubo read its Sweep field.
type statReply struct {
	stockReply
	Keysweep *pluginStats `json:",omitempty"`
}

type pluginStats struct {
	Protocol protocol.ID `json:"protocol"`
	node.Stats
	StrategySync adapter.SyncStatus `json:"strategy_sync"`
}

// limitUnsavedKeys is the binding limit of a node that would keep up, but lacks keys that it refused earlier.
const limitUnsavedKeys node.Limit = "unsaved-keys"

// limitFirstSync is the binding limit of a node that announces nothing until a sync has removed keys.
const limitFirstSync node.Limit = "first-sync"

// daemonSyncAdvice is the part of a stale node's message that names a command which the plugin refuses.
const daemonSyncAdvice = `"keysweep sync" with the complete list of keys`

func (p *dhtProvider) getStats() *pluginStats {
	stats := &pluginStats{p.announcer.Protocol(), p.announcer.Stats(), p.SyncStatus()}
	if stats.KeepingUp && stats.StrategySync.UnsavedKeys > 0 {
		stats.KeepingUp, stats.BindingLimit = false, limitUnsavedKeys
	}
	if stats.Stale != nil {
		stats.Stale.Message = strings.ReplaceAll(stats.Stale.Message, daemonSyncAdvice, `"ipfs routing reprovide"`)
	}
	if p.announcer.isWaitingForSync.Load() && stats.Stale == nil {
		stats.KeepingUp, stats.BindingLimit, stats.EstimatedCoverage = false, limitFirstSync, -1
	}
	return stats
}

// extendStatCommands makes `ipfs provide stat` and its aliases report keysweep's stats.
var extendStatCommands = sync.OnceFunc(func() {
	root := commands.Root.Subcommands
	extendStatCommand(root["provide"].Subcommands["stat"])
	extendStatCommand(root["stats"].Subcommands["provide"])
	extendStatCommand(root["stats"].Subcommands["reprovide"])
})

func extendStatCommand(command *cmds.Command) {
	stock := *command
	command.Type = statReply{}
	command.Run = func(request *cmds.Request, emitter cmds.ResponseEmitter, environment cmds.Environment) error {
		node, err := cmdenv.GetNode(environment)
		if err != nil {
			return err
		}
		active, ok := node.Provider.(*dhtProvider)
		if !ok {
			return stock.Run(request, emitter, environment)
		}
		stats := active.getStats()
		return emitter.Emit(&statReply{stockReply{Sweep: stats.convertToSweepStats()}, stats})
	}
	command.Encoders = cmds.EncoderMap{cmds.Text: cmds.MakeEncoder(func(request *cmds.Request, output io.Writer, value any) error {
		if reply, ok := value.(*statReply); ok {
			if reply.Keysweep != nil {
				return reply.Keysweep.writeText(output)
			}
			value = reflect.ValueOf(reply.stockReply).Convert(reflect.TypeOf(stock.Type)).Interface()
		}
		return stock.Encoders[cmds.Text](request)(output).Encode(value)
	})}
}

const statFormat = `Status:          %s
Provider:        keysweep on %s
CIDs scheduled:  %d
Findable:        %s
Backlog:         %d records for %d peers, oldest %v
Sweep:           %d regions, %d overdue, interval %v
Peers:           %d live, %d failed
Connections:     %d of %d, peak %d
Records sent:    %d
CIDs not saved:  %d
Last sync:       %s
`

func (s *pluginStats) writeText(output io.Writer) error {
	status := "keeping up"
	if !s.KeepingUp {
		status = fmt.Sprintf("not keeping up (%s)", s.BindingLimit)
	}
	_, err := fmt.Fprintf(output, statFormat, status, s.Protocol, s.Keys, describeCoverage(s.EstimatedCoverage),
		s.Backlog.Records, s.Backlog.Peers, convertSeconds(s.Backlog.AgeSeconds),
		s.Sweep.Regions, s.Sweep.OverdueRegions, convertSeconds(s.IntervalSeconds),
		s.Network.LivePeers, s.Network.FailedPeers,
		s.Network.Connections, s.Network.MaxConnections, s.Network.PeakConnections, s.Totals.Records,
		s.StrategySync.UnsavedKeys, describeLastSync(s.StrategySync))
	return err
}

func describeCoverage(coverage float64) string {
	if coverage < 0 {
		return "unknown"
	}
	return fmt.Sprintf("%.2f%%", 100*coverage)
}

func describeLastSync(status adapter.SyncStatus) string {
	switch {
	case status.Error != "":
		return fmt.Sprintf("failed: %q", status.Error)
	case status.CompletedAt.IsZero():
		return "none since the start"
	default:
		return status.CompletedAt.Format(time.RFC3339)
	}
}

// convertToSweepStats fills those of Kubo's fields that have an equivalent. The others are zero.
func (s *pluginStats) convertToSweepStats() *sweepstats.Stats {
	connectivity := "offline"
	if s.Network.Online {
		connectivity = "online"
	}
	return &sweepstats.Stats{
		Connectivity: sweepstats.Connectivity{Status: connectivity},
		Queues: sweepstats.Queues{
			PendingKeyProvides:      (s.Backlog.Records + amino.DefaultBucketSize - 1) / amino.DefaultBucketSize,
			PendingRegionReprovides: int64(s.Sweep.OverdueRegions),
		},
		Schedule: sweepstats.Schedule{Keys: s.Keys, Regions: int64(s.Sweep.Regions)},
		Workers:  sweepstats.Workers{Max: s.Network.MaxConnections, Active: s.Network.Connections, MaxProvideConnsPerWorker: 1},
		Timing:   sweepstats.Timing{Uptime: time.Since(s.StartedAt), ReprovidesInterval: convertSeconds(s.IntervalSeconds)},
		Operations: sweepstats.Operations{
			Past: sweepstats.PastOperations{KeysProvided: int64(s.Totals.ProvidedKeys), RecordsProvided: int64(s.Totals.Records)},
		},
		Network: sweepstats.Network{
			Peers:             s.Network.LivePeers + s.Network.FailedPeers,
			Reachable:         s.Network.LivePeers,
			ReplicationFactor: amino.DefaultBucketSize,
		},
	}
}

func convertSeconds(seconds float64) time.Duration { return time.Duration(seconds) * time.Second }
