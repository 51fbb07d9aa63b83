package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const (
	observationPeriod = 100 * time.Millisecond
	// firstRecordTimeout is how long after its last provide an announcer may still have sent nothing.
	firstRecordTimeout = time.Minute
)

// Result describes one announcer from its ready line until the peers received its last record.
type Result struct {
	Announcer   string  `json:"announcer"`
	Keys        int     `json:"keys"`
	WallSeconds float64 `json:"wall_seconds"`
	// CPUSeconds includes the start of the process.
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakRSSBytes    uint64  `json:"peak_rss_bytes"`
	Records         int64   `json:"records"`
	Bytes           int64   `json:"bytes"`
	Dials           int64   `json:"dials"`
	PeakConnections int     `json:"peak_connections"`
	// RecordsPerSecond is the rate between the first and the last tenth of the records.
	RecordsPerSecond float64 `json:"records_per_second"`
	// PeerCPUSeconds is the CPU time of the peers and the load generator.
	PeerCPUSeconds float64 `json:"peer_cpu_seconds"`
	Verdict        Verdict `json:"verdict"`
}

// progressPoint is an observation at which the record count had grown.
type progressPoint struct {
	elapsed time.Duration
	records int64
}

// watchDelivery runs provide and fills result with what the peers and the kernel report.
func (c *comparison) watchDelivery(ctx context.Context, process *announcer, result *Result, provide func(context.Context) error) error {
	startCPUSeconds, _, err := measureProcess(os.Getpid())
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	start, points := time.Now(), []progressPoint{{}}
	var providedAfter atomic.Int64
	group.Go(func() error {
		defer func() { providedAfter.Store(int64(max(time.Since(start), 1))) }()
		return provide(ctx)
	})
	isFinished := func() bool {
		provided, timeout := time.Duration(providedAfter.Load()), c.options.QuietPeriod
		if result.Records == 0 {
			timeout = firstRecordTimeout
		}
		return provided > 0 && time.Since(start) > max(provided, points[len(points)-1].elapsed)+timeout
	}
	group.Go(func() error {
		for ; ctx.Err() == nil; time.Sleep(observationPeriod) {
			observation, err := c.swarm.Observe(ctx)
			traffic := observation.Nodes[process.id]
			result.PeakConnections = max(result.PeakConnections, traffic.PeakConnections)
			if err == nil && traffic.Records > result.Records {
				points = append(points, progressPoint{time.Since(start), traffic.Records})
				err = result.recordProgress(process, traffic)
			}
			if process.HasExited() {
				return fmt.Errorf("the announcer exited: %s", process.DescribeExit())
			}
			if err != nil || isFinished() {
				return err
			}
		}
		return context.Cause(ctx)
	})
	err = group.Wait()
	result.PeerCPUSeconds = max(result.PeerCPUSeconds-startCPUSeconds, 0)
	result.WallSeconds, result.RecordsPerSecond = points[len(points)-1].elapsed.Seconds(), measureSustainedRate(points)
	return err
}

func (r *Result) recordProgress(process *announcer, traffic swarm.NodeTraffic) error {
	var announcerErr, peerErr error
	r.Records, r.Bytes, r.Dials = traffic.Records, traffic.Bytes, traffic.Dials
	r.CPUSeconds, r.PeakRSSBytes, announcerErr = measureProcess(process.Pid)
	r.PeerCPUSeconds, _, peerErr = measureProcess(os.Getpid())
	return errors.Join(announcerErr, peerErr)
}

func measureProcess(pid int) (cpuSeconds float64, peakRSSBytes uint64, err error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0, 0, fmt.Errorf("measure a process, which needs Linux: %w", err)
	}
	stat, statErr := process.Stat()
	status, statusErr := process.NewStatus()
	return stat.CPUTime(), status.VmHWM, errors.Join(statErr, statusErr)
}

// measureSustainedRate returns Result.RecordsPerSecond. points starts with the zero point.
func measureSustainedRate(points []progressPoint) float64 {
	total := points[len(points)-1].records
	if total == 0 {
		return 0
	}
	first := points[slices.IndexFunc(points, func(point progressPoint) bool { return point.records > total/10 })-1]
	last := points[slices.IndexFunc(points, func(point progressPoint) bool { return point.records >= total-total/10 })]
	return float64(last.records-first.records) / (last.elapsed - first.elapsed).Seconds()
}
