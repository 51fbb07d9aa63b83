package member

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/membership"
	"github.com/keysweep/keysweep/internal/cluster/placement"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/rpc"
	"github.com/keysweep/keysweep/internal/node"
)

// ErrCannotForce is wrapped by the errors of ForceAnnouncing.
var ErrCannotForce = errors.New("cannot announce without the bucket")

// outageReport is a member's state during an outage of the bucket.
type outageReport struct {
	// Members is the addresses in its last view, and Copies its copies that were caught up then.
	Members []string
	Copies  map[registry.ShardID]outageCopy
}

type outageCopy struct {
	Member string
	Commit uint64
	State  placement.State
}

// outageOrder tells which copy of each shard announces.
type outageOrder struct {
	// ID is random, and Members is all members.
	ID      string
	Members membership.View
	Copies  map[registry.ShardID]outageCopy
}

var (
	outageReportMethod = rpc.Method[bool, outageReport]{Name: "outage-report"}
	outageOrderMethod  = rpc.Method[outageOrder, bool]{Name: "outage-order"}
	// holdMethod makes a member that has the order with the given ID start no term for a third of the lease.
	holdMethod = rpc.Method[string, bool]{Name: "outage-hold"}
)

// outageAnnouncer announces shards while the bucket is down, on an operator's order. It is safe for concurrent use.
//
// A removed key must not be announced after the removal is confirmed. So a member announces only while
// it has a current hold from every member, and a member gives holds only while it owns no shard.
type outageAnnouncer struct {
	member *Member
	orders chan outageOrder
	// permittedUntil is when the earliest of the holds that the member has got ends.
	permittedUntil atomic.Pointer[time.Time]

	mutex sync.Mutex
	// activeAt is when the member last exchanged heartbeats or started a term, and heldUntil when its last hold ends.
	activeAt, heldUntil time.Time
	// orderID is empty while there is no order. endOrder is then nil.
	orderID  string
	endOrder context.CancelFunc
}

func newOutageAnnouncer(m *Member) *outageAnnouncer {
	a := &outageAnnouncer{member: m, orders: make(chan outageOrder), activeAt: time.Now()}
	a.permittedUntil.Store(&time.Time{})
	outageReportMethod.Handle(m.server, a.buildReport)
	outageOrderMethod.Handle(m.server, a.acceptOrder)
	holdMethod.Handle(m.server, a.grantHold)
	return a
}

// callAll calls method at each of members, and returns the responses in their order. handleOwn stands for the call of the member itself.
func callAll[Request, Response any](ctx context.Context, m *Member, members membership.View, method rpc.Method[Request, Response],
	request Request, handleOwn func(context.Context, Request) (Response, error),
) ([]Response, error) {
	ctx, cancel := context.WithTimeout(ctx, m.config.Lease/3)
	defer cancel()
	responses := make([]Response, len(members))
	var calls errgroup.Group
	for index, other := range members {
		calls.Go(func() (err error) {
			if other.Address == m.config.Address {
				responses[index], err = handleOwn(ctx, request)
			} else {
				responses[index], err = method.Call(ctx, m.peers.GetPeer(other.Address, other.PublicKey), request)
			}
			return err
		})
	}
	return responses, calls.Wait()
}

// ForceAnnouncing makes the members announce each shard from its latest copy until they reach the bucket again, and
// returns the number of shards. They confirm no call meanwhile. Every member must answer, and have been without the bucket for a lease.
func (m *Member) ForceAnnouncing(ctx context.Context) (shardCount int, err error) {
	order := outageOrder{ID: rand.Text(), Copies: map[registry.ShardID]outageCopy{}}
	order.Members = slices.DeleteFunc(slices.Clone(m.GetView()), func(other membership.Heartbeat) bool { return other.Phase == membership.Leaving })
	reports, err := callAll(ctx, m, order.Members, outageReportMethod, true, m.outage.buildReport)
	if err != nil {
		return 0, fmt.Errorf("%w: %s", ErrCannotForce, err.Error())
	}
	for _, report := range reports {
		for _, address := range report.Members {
			if _, isKnown := m.GetView().Find(address); !isKnown {
				return 0, fmt.Errorf("%w: member %s has not seen member %s; ask that one", ErrCannotForce, m.config.Address, address)
			}
		}
		// Of equal copies, the last owner's has the latest ledger.
		for id, found := range report.Copies {
			if best := order.Copies[id]; cmp.Or(cmp.Compare(found.Commit, best.Commit), cmp.Compare(found.State, best.State)) > 0 {
				order.Copies[id] = found
			}
		}
	}
	// A member may not have learned of a split before the outage.
	for id := range order.Copies {
		for other := range order.Copies {
			if other != id && id.Contains(other) {
				delete(order.Copies, id)
			}
		}
	}
	if _, err := callAll(ctx, m, order.Members, outageOrderMethod, order, m.outage.acceptOrder); err != nil {
		return 0, fmt.Errorf("%w: %s", ErrCannotForce, err.Error())
	}
	return len(order.Copies), nil
}

// checkInactive requires the mutex.
func (a *outageAnnouncer) checkInactive() error {
	isOwner := func(held *heldShard) bool { return held.GetStatus().Role == node.RoleOwner }
	if lease := a.member.config.Lease; time.Since(a.activeAt) < lease || slices.ContainsFunc(slices.Collect(maps.Values(a.member.shards.list())), isOwner) {
		return fmt.Errorf("member %s has used the bucket in the last %v", a.member.config.Address, lease)
	}
	return nil
}

func (a *outageAnnouncer) buildReport(context.Context, bool) (outageReport, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	m, report := a.member, outageReport{Copies: map[registry.ShardID]outageCopy{}}
	for _, other := range m.GetView() {
		if other.Phase != membership.Leaving {
			report.Members = append(report.Members, other.Address)
		}
	}
	own, _ := m.GetView().Find(m.config.Address)
	for id, held := range m.shards.list() {
		if state := own.Shards[id].State; state >= placement.CaughtUp {
			report.Copies[id] = outageCopy{m.config.Address, held.GetStatus().Commit, state}
		}
	}
	return report, a.checkInactive()
}

func (a *outageAnnouncer) acceptOrder(ctx context.Context, order outageOrder) (bool, error) {
	a.mutex.Lock()
	err := a.checkInactive()
	if err == nil {
		a.cancelOrder()
	}
	a.mutex.Unlock()
	if err != nil {
		return false, err
	}
	select {
	case a.orders <- order:
		return true, nil
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// cancelOrder requires the mutex.
func (a *outageAnnouncer) cancelOrder() {
	if a.endOrder != nil {
		a.endOrder()
	}
	a.orderID, a.endOrder = "", nil
}

func (a *outageAnnouncer) grantHold(_ context.Context, orderID string) (bool, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if orderID != a.orderID {
		return false, fmt.Errorf("member %s has reached the bucket, or has another order", a.member.config.Address)
	} else if err := a.checkInactive(); err != nil {
		return false, err
	}
	a.heldUntil = time.Now().Add(a.member.config.Lease / 3)
	return true, nil
}

// markActive ends the order, and returns when the member may start a term.
func (a *outageAnnouncer) markActive() (heldUntil time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.cancelOrder()
	a.activeAt = time.Now()
	return a.heldUntil
}

func (a *outageAnnouncer) checkPermit() error {
	// The monotonic clock stops while the machine is suspended.
	if now, until := time.Now(), *a.permittedUntil.Load(); now.After(until) || now.Round(0).After(until) {
		return errors.New("a member may have reached the bucket")
	}
	return nil
}

// run carries out the orders, one at a time, until ctx ends.
func (a *outageAnnouncer) run(ctx context.Context) {
	for {
		select {
		case order := <-a.orders:
			a.runOrder(ctx, order)
		case <-ctx.Done():
			return
		}
	}
}

func (a *outageAnnouncer) runOrder(ctx context.Context, order outageOrder) {
	m := a.member
	var announcers sync.WaitGroup
	defer announcers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a.mutex.Lock()
	if a.orderID, a.endOrder = order.ID, cancel; a.checkInactive() != nil {
		a.cancelOrder()
	}
	a.mutex.Unlock()
	a.permittedUntil.Store(&time.Time{})
	m.config.Logger.Warn("announcing without the bucket, while every member answers")
	for id, held := range m.shards.list() {
		if chosen := order.Copies[id]; chosen.Member == m.config.Address {
			announcers.Go(func() {
				repeatTask(ctx, m.getPollPeriod(), m.config.Logger.With("shard", id), "has stopped announcing without the bucket", func(ctx context.Context) error {
					if a.checkPermit() != nil {
						return nil //nolint:nilerr // The loop below logs the cause.
					}
					return held.AnnounceOffline(ctx, chosen.Commit, a.checkPermit)
				})
			})
		}
	}
	for hadFailed := false; deadline.Wait(ctx, time.Now().Add(m.getPollPeriod())) == nil; {
		// The margin is that of a lease, for clocks that run at different rates.
		until := time.Now().Add(m.config.Lease / 3 * 9 / 10)
		_, err := callAll(ctx, m, order.Members, holdMethod, order.ID, a.grantHold)
		if err == nil {
			a.permittedUntil.Store(&until)
		} else if !hadFailed && ctx.Err() == nil {
			m.config.Logger.Error("cannot announce without the bucket", "error", err)
		}
		hadFailed = err != nil
		// The copy that announces has the latest ledger, so it claims first once the bucket is back.
		for id, held := range m.shards.list() {
			if order.Copies[id].Member != m.config.Address {
				held.pinPolicy(node.ClaimNever, m.config.Lease/2)
			}
		}
	}
}
