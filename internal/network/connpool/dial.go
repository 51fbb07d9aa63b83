package connpool

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"
)

// staggerDivisor divides DialTimeout into the delay after which a peer's next address is tried in parallel.
const staggerDivisor = 5

// attempt is the dial of one address.
type attempt struct {
	id   peer.ID
	addr multiaddr.Multiaddr
	// recordCount is about how many records the connection will carry.
	recordCount int
	// socketCount is how many sockets the host may open at once for this attempt.
	socketCount int
	// isFirst marks the one attempt on a peer that counts against the dial rate.
	isFirst bool
	// commit returns true for the first of a peer's parallel attempts that calls it.
	commit func() bool
	// start waits for the dial rate, then calls dial under the dial timeout.
	start func(dial func(context.Context) (network.Conn, error)) (network.Conn, error)
}

// outcome is the result of an attempt.
type outcome struct {
	addr multiaddr.Multiaddr
	conn network.Conn
	err  error
}

// connectPeer sets conn.Conn to a borrowed or a dialled connection that holds one permit.
func (p *Pool) connectPeer(ctx context.Context, conn *Conn, target peer.AddrInfo, recordCount int, resolveAddrs ResolveFunc, admitted func(dialing bool)) error {
	if err := p.waitUntilClosed(ctx, target.ID); err != nil {
		return err
	}
	if borrowed := p.findBorrowable(target.ID); borrowed != nil {
		if err := p.reservePermits(ctx, 1); err != nil {
			return err
		}
		conn.Conn = borrowed
		conn.dialStartedAt, conn.dialed = p.findAbandonedDial(borrowed)
		conn.markIdentified()
		admitted(false)
		return nil
	}
	isAdmitted := false
	admitOnce := sync.OnceFunc(func() {
		isAdmitted = true
		admitted(true)
	})
	addrs, err := resolveAddrs(ctx, target)
	if err != nil {
		admitOnce()
		return fmt.Errorf("dial %s: %w", target.ID, err)
	}
	conn.dialStartedAt = time.Now()
	attempts := p.planAttempts(target.ID, addrs, recordCount)
	winner, failures := p.raceAttempts(ctx, attempts, admitOnce)
	if winner.conn == nil {
		p.driver.restoreAddrs(target.ID, addrs)
		p.recordAbandonedDial(conn, failures)
	}
	switch {
	case winner.conn != nil:
		conn.Conn, conn.dialed = winner.conn, true
		p.CountOverhead(estimateHandshakeSize(winner.conn))
		p.unroutable.Remove(target.ID)
		if len(failures) > 0 {
			p.preferredAddrs.Add(target.ID, winner.addr)
		}
		return nil
	case ctx.Err() != nil:
		if isAdmitted && len(attempts) > 1 {
			// Otherwise an address that drops packets would hide the later ones from every dial that is cancelled as late.
			p.preferredAddrs.Add(target.ID, attempts[min(len(failures), len(attempts)-1)].addr)
		}
		return ctx.Err()
	default:
		return fmt.Errorf("dial %s: %w", target.ID, p.recordFailures(target.ID, failures))
	}
}

func (p *Pool) findBorrowable(id peer.ID) network.Conn {
	for _, conn := range p.host.Network().ConnsToPeer(id) {
		if !conn.IsClosed() && !conn.Stat().Limited {
			return conn
		}
	}
	return nil
}

// planAttempts returns attempts that cover addrs, starting with the address that worked last, or that a cancelled dial did not finish.
func (p *Pool) planAttempts(id peer.ID, addrs []multiaddr.Multiaddr, recordCount int) []attempt {
	if preferred, found := p.preferredAddrs.Get(id); found {
		if index := slices.IndexFunc(addrs, preferred.Equal); index > 0 {
			addrs = slices.Concat(addrs[index:], addrs[:index])
		}
	}
	var committed atomic.Bool
	commit := func() bool { return !committed.Swap(true) }
	implicitAddrs := p.driver.listImplicitAddrs(id)
	var attempts []attempt
	for index, addr := range addrs {
		socketCount := len(implicitAddrs)
		if !multiaddr.Contains(implicitAddrs, addr) {
			socketCount++
		} else if index > 0 {
			continue // The first attempt covers it.
		}
		attempts = append(attempts, attempt{
			id: id, addr: addr, recordCount: recordCount,
			socketCount: min(socketCount, swarm.DefaultPerPeerRateLimit), isFirst: index == 0, commit: commit,
		})
	}
	return attempts
}

// raceAttempts starts each attempt when all earlier ones have failed, or beside
// them once they are late. It returns when no attempt is running.
func (p *Pool) raceAttempts(ctx context.Context, attempts []attempt, admitted func()) (winner outcome, failures []outcome) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes, started := make(chan outcome), make(chan struct{})
	runningCount := 0
	var late <-chan time.Time
	startNext := func() {
		next := attempts[0]
		attempts, late = attempts[1:], nil
		runningCount++
		go func() {
			conn, err := p.runAttempt(ctx, next, func() { started <- struct{}{} })
			outcomes <- outcome{next.addr, conn, err}
		}()
	}
	for startNext(); runningCount > 0; {
		select {
		case <-started:
			admitted()
			late = time.After(p.config.DialTimeout / staggerDivisor)
		case <-late:
			if len(attempts) > 0 && ctx.Err() == nil && p.parallelAttempts.TryAcquire() {
				startNext()
			}
		case result := <-outcomes:
			if result.err == nil {
				winner = result
				cancel()
			} else {
				failures = append(failures, result)
			}
			if runningCount--; runningCount > 0 {
				p.parallelAttempts.Release(1)
				late = time.After(0)
			} else if len(attempts) > 0 && ctx.Err() == nil {
				startNext()
			}
		}
	}
	return winner, failures
}

// runAttempt dials under the cap and the dial rate. A returned connection holds one permit.
func (p *Pool) runAttempt(ctx context.Context, attempt attempt, started func()) (network.Conn, error) {
	permitCount := min(attempt.socketCount, p.getLimits().MaxConnections)
	if err := p.reservePermits(ctx, permitCount); err != nil {
		return nil, err
	}
	attempt.start = func(dial func(context.Context) (network.Conn, error)) (network.Conn, error) {
		if attempt.isFirst {
			if err := p.WaitForDial(ctx); err != nil {
				return nil, err
			}
		}
		started()
		ctx, cancel := context.WithTimeout(ctx, p.config.DialTimeout)
		defer cancel()
		return dial(ctx)
	}
	conn, err := p.driver.dialAddr(ctx, attempt)
	if err == nil {
		permitCount--
	}
	p.addDemand(-permitCount)
	p.permits.Release(permitCount)
	return conn, err
}

// reservePermits takes count permits, evicting idle connections if necessary.
func (p *Pool) reservePermits(ctx context.Context, count int) error {
	p.addDemand(count)
	err := p.permits.Acquire(ctx, count)
	if err != nil {
		p.addDemand(-count)
	}
	return err
}

func containsAll(addrs, subset []multiaddr.Multiaddr) bool {
	return !slices.ContainsFunc(subset, func(addr multiaddr.Multiaddr) bool { return !multiaddr.Contains(addrs, addr) })
}
