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
	// The request goes on for maxReportAge, so that the next caller has its answer also if the link is full.
	reportTimeout = 700 * time.Millisecond
	maxReportAge  = 10 * time.Second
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
	// calls has one request at a time for each reportKey.
	calls singleflight.Group
	// latest has a memberReport for each reportKey.
	latest sync.Map
}

type reportKey struct {
	address string
	request reportRequest
}

// collect returns a report for each live member.
func (c *reportCollector) collect(request reportRequest) []memberReport {
	ctx, cancel := context.WithTimeout(context.Background(), reportTimeout)
	defer cancel()
	view := c.member.GetView()
	reports, results := make([]memberReport, len(view)), make([]<-chan singleflight.Result, len(view))
	for index, member := range view {
		results[index] = c.calls.DoChan(fmt.Sprint(reportKey{member.Address, request}), func() (any, error) { return c.fetch(member, request), nil })
	}
	for index, member := range view {
		var result singleflight.Result
		if member.Address == c.member.config.Address || len(results[index]) > 0 {
			result = <-results[index]
		} else {
			select {
			case result = <-results[index]:
			case <-ctx.Done():
				result.Val = c.findRecent(reportKey{member.Address, request})
			}
		}
		reports[index] = result.Val.(memberReport)
		reports[index].Heartbeat = member
	}
	return reports
}

// findRecent returns the last report for key, or one with an error if that is too old.
func (c *reportCollector) findRecent(key reportKey) memberReport {
	if earlier, exists := c.latest.Load(key); exists && time.Since(earlier.(memberReport).receivedAt) < maxReportAge {
		return earlier.(memberReport)
	}
	return memberReport{err: fmt.Errorf("%w from member %s within %v", rpc.ErrNoResponse, key.address, reportTimeout)}
}

func (c *reportCollector) fetch(member membership.Heartbeat, request reportRequest) (report memberReport) {
	if member.Address == c.member.config.Address {
		return memberReport{shards: c.buildOwn(request)}
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxReportAge)
	defer cancel()
	content, err := reportMethod.Call(ctx, c.member.peers.GetPeer(member.Address, member.PublicKey), request)
	if err == nil {
		err = json.Unmarshal(content, &report.shards)
	}
	report.err, report.receivedAt = err, time.Now()
	c.latest.Store(reportKey{member.Address, request}, report)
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
