package member

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
)

const (
	pingTimeout = 3 * time.Second
	// A member is unreachable once every ping has failed while it wrote minMissedHeartbeats further heartbeats. One that has stopped writes none.
	minMissedHeartbeats = 2
	// minFailedPings excludes a single ping that a pause of either process has failed.
	minFailedPings = 2
)

var pingMethod = rpc.Method[bool, bool]{Name: "ping"}

// failedLink is the pings that one process has not answered since the last that it has.
type failedLink struct {
	// last is its latest heartbeat at the start of one of them.
	last                      membership.Heartbeat
	pingCount, heartbeatCount int
}

// prober finds the live members that the member cannot call.
type prober struct {
	member *Member
	// unreachable is Heartbeat.Unreachable.
	unreachable atomic.Pointer[[]string]
}

func (p *prober) listUnreachable() []string {
	if addresses := p.unreachable.Load(); addresses != nil {
		return *addresses
	}
	return nil
}

// run pings all other members after each poll period, until ctx ends.
func (p *prober) run(ctx context.Context) {
	m := p.member
	for links := map[string]failedLink{}; deadline.Wait(ctx, time.Now().Add(m.getPollPeriod())) == nil; {
		previous, unreachable, isCutOff := links, []string(nil), false
		links = map[string]failedLink{}
		for _, failed := range p.pingAll(ctx, m.GetView()) {
			link := previous[failed.Address]
			if !bytes.Equal(link.last.PublicKey, failed.PublicKey) {
				link = failedLink{last: failed}
			}
			// A heartbeat that the member sees during the first ping may precede the failure.
			if latest, isLive := m.GetView().Find(failed.Address); isLive && latest.Uptime > link.last.Uptime {
				link.last, link.heartbeatCount = latest, link.heartbeatCount+1
			}
			if link.pingCount++; link.pingCount >= minFailedPings {
				unreachable, isCutOff = append(unreachable, failed.Address), isCutOff || link.heartbeatCount >= minMissedHeartbeats
			}
			links[failed.Address] = link
		}
		// The failed links are published together, because the first alone would blame its other end.
		if !isCutOff {
			unreachable = nil
		}
		if earlier := p.listUnreachable(); !slices.Equal(earlier, unreachable) {
			m.config.Logger.Warn("the set of live members that do not answer has changed", "members", unreachable)
			p.unreachable.Store(&unreachable)
			m.notifyChange()
		}
	}
}

// pingAll returns the members of view that have not answered.
func (p *prober) pingAll(ctx context.Context, view membership.View) (failed []membership.Heartbeat) {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	errs := make([]error, len(view))
	var pings sync.WaitGroup
	for index, other := range view {
		if other.Address != p.member.config.Address {
			pings.Go(func() {
				_, errs[index] = pingMethod.Call(ctx, p.member.peers.GetPeer(other.Address, other.PublicKey), true)
			})
		}
	}
	pings.Wait()
	for index, err := range errs {
		if errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrNoResponse) {
			failed = append(failed, view[index])
		}
	}
	return failed
}
