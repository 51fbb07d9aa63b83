package member

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// reportTimeout bounds the wait for another member's report. An earlier one of up to maxReportAge then stands in.
	reportTimeout = 700 * time.Millisecond
	maxReportAge  = 5 * time.Second
)

// reportRequest asks a member for the state of its shards.
type reportRequest struct {
	// Provider, unless empty, selects the shards of one provider and adds their stats.
	Provider    string
	WithRegions bool
}

// reportMethod returns a []shardReport as JSON, which unlike gob keeps empty lists apart from absent ones.
var reportMethod = rpc.Method[reportRequest, []byte]{Name: "report"}

type shardReport struct {
	ID     registry.ShardID
	Status node.ShardStatus
	// Stats is nil unless the member owns the shard.
	Stats   *node.Stats
	Regions []node.RegionStats
	// IsSplitting tells that the member is splitting the shard, and SplitError why its last attempt has failed.
	IsSplitting bool
	SplitError  string
}

// memberReport is one member's answer, or the error in its place.
type memberReport struct {
	membership.Heartbeat
	shards     []shardReport
	err        error
	receivedAt time.Time
}

// reportCollector asks all members for their reports. Concurrent callers share the requests.
type reportCollector struct {
	member *Member
	calls  singleflight.Group
	// latest has a memberReport for each reportKey.
	latest sync.Map
}

type reportKey struct {
	address string
	request reportRequest
}

// collect returns a report for each live member.
func (c *reportCollector) collect(request reportRequest) []memberReport {
	result, _, _ := c.calls.Do(fmt.Sprint(request), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
		defer cancel()
		view := c.member.GetView()
		reports := make([]memberReport, len(view))
		var calls sync.WaitGroup
		for index, member := range view {
			calls.Go(func() { reports[index] = c.fetch(ctx, member, request) })
		}
		calls.Wait()
		return reports, nil
	})
	return result.([]memberReport)
}

func (c *reportCollector) fetch(ctx context.Context, member membership.Heartbeat, request reportRequest) memberReport {
	report, key := memberReport{Heartbeat: member, receivedAt: time.Now()}, reportKey{member.Address, request}
	if member.Address == c.member.config.Address {
		report.shards = c.buildOwn(request)
		return report
	}
	content, err := reportMethod.Call(ctx, c.member.peers.GetPeer(member.Address, member.PublicKey), request)
	if err == nil {
		err = json.Unmarshal(content, &report.shards)
	}
	if report.err = err; err == nil {
		c.latest.Store(key, report)
	} else if earlier, exists := c.latest.Load(key); exists && ctx.Err() != nil && time.Since(earlier.(memberReport).receivedAt) < maxReportAge {
		return earlier.(memberReport)
	}
	return report
}

func (c *reportCollector) buildOwn(request reportRequest) (reports []shardReport) {
	for id, held := range c.member.shards.list() {
		if request.Provider != "" && request.Provider != id.GetProvider() {
			continue
		}
		report := shardReport{ID: id, Status: held.GetStatus()}
		if split := c.member.splitter.current.Load(); split != nil && split.id == id {
			if report.IsSplitting = split.err == nil; split.err != nil {
				report.SplitError = split.err.Error()
			}
		}
		if owned, err := held.GetNode(); err == nil && request.WithRegions {
			report.Regions = owned.Regions()
		} else if err == nil && request.Provider != "" {
			report.Stats = new(owned.Stats())
		}
		reports = append(reports, report)
	}
	return reports
}

func (c *reportCollector) encodeOwn(request reportRequest) ([]byte, error) {
	return json.Marshal(c.buildOwn(request))
}
