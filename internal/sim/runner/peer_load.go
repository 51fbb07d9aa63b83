package runner

import (
	"iter"
	"maps"
	"time"

	"github.com/keysweep/keysweep/internal/sim/report"
	"github.com/keysweep/keysweep/internal/sim/scenario"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

// peerLoadRecorder reduces the peers' loads to one report.PeerLoadWindow for each complete grace.
type peerLoadRecorder struct {
	clock                  scenario.Clock
	grace, windowStart     time.Duration
	newcomers, established peakLoads
	windows                []report.PeerLoadWindow
}

type peakLoads map[swarm.PeerIndex]swarm.PeerLoad

func newPeerLoadRecorder(clock scenario.Clock, grace time.Duration) *peerLoadRecorder {
	return &peerLoadRecorder{clock: clock, grace: grace, newcomers: peakLoads{}, established: peakLoads{}}
}

// addLoads takes the loads of the period that ended at observedAt.
func (r *peerLoadRecorder) addLoads(observedAt time.Time, loads []swarm.PeerLoad, getMember func(swarm.PeerIndex) swarm.Member) {
	for _, load := range loads {
		peaks := r.established
		if observedAt.Sub(getMember(load.Peer).JoinedAt) < r.clock.Compress(r.grace) {
			peaks = r.newcomers
		}
		peak := peaks[load.Peer]
		peaks[load.Peer] = swarm.PeerLoad{PeakRecordRate: max(peak.PeakRecordRate, load.PeakRecordRate), PeakConnections: max(peak.PeakConnections, load.PeakConnections)}
	}
	if observedAt.Before(r.clock.ToWall(r.windowStart + r.grace)) {
		return
	}
	end := max(r.windowStart+r.grace, r.clock.ToSimulated(observedAt).Truncate(r.grace))
	r.windows = append(r.windows, report.PeerLoadWindow{
		Start: r.windowStart.Seconds(), End: end.Seconds(), Newcomers: r.newcomers.takeSummary(), Established: r.established.takeSummary(),
	})
	r.windowStart = end
}

func (p peakLoads) takeSummary() report.PeerPeaks {
	defer clear(p)
	return summarizeLoads(maps.Values(p))
}

func summarizeLoads(loads iter.Seq[swarm.PeerLoad]) report.PeerPeaks {
	var recordRates, connections []float64
	for load := range loads {
		recordRates, connections = append(recordRates, float64(load.PeakRecordRate)), append(connections, float64(load.PeakConnections))
	}
	return report.PeerPeaks{RecordRate: report.NewDistribution(recordRates), Connections: report.NewDistribution(connections)}
}
