package connpool

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"

	"github.com/keysweep/keysweep/internal/network/transport"
)

var (
	// resourceErrors show that the node lacked a resource, so that a later dial may succeed.
	resourceErrors = []error{
		network.ErrResourceLimitExceeded, swarm.ErrDialBackoff, swarm.ErrSwarmClosed,
		syscall.EMFILE, syscall.ENFILE, syscall.ENOBUFS, syscall.ENOMEM, syscall.EADDRINUSE,
	}
	// routeErrors come from a remote router, or from an IP family that the node lacks. They
	// count against the peer. If they affect every peer, the planner detects an outage.
	routeErrors = []error{syscall.ENETUNREACH, syscall.ENETDOWN, syscall.EADDRNOTAVAIL, syscall.EAFNOSUPPORT, swarm.ErrDialRefusedBlackHole}
)

// recordFailures counts a failed dial and joins its errors. The result wraps transport.ErrLocal if an address could not be tried.
func (p *Pool) recordFailures(id peer.ID, failures []outcome) error {
	var joined error
	isLocal, isUnroutable := false, true
	for _, failure := range failures {
		joined = errors.Join(joined, fmt.Errorf("%s: %w", failure.addr, failure.err))
		cause := failure.getCause()
		isLocal = isLocal || isResourceError(cause)
		isUnroutable = isUnroutable && matchesAny(cause, routeErrors)
	}
	if isUnroutable {
		p.unroutable.Add(id, struct{}{})
	} else {
		p.unroutable.Remove(id)
	}
	if isLocal {
		p.refusedDials.Add(1)
		return fmt.Errorf("%w: %w", transport.ErrLocal, joined)
	}
	return joined
}

// IsUnroutable reports whether the last dial of id found no route to any address.
func (p *Pool) IsUnroutable(id peer.ID) bool { return p.unroutable.Contains(id) }

// getCause returns the error for o.addr. On a shared host, o.err also covers the implicit addresses.
func (o outcome) getCause() error {
	if dialErr, isDialErr := errors.AsType[*swarm.DialError](o.err); isDialErr {
		for _, failure := range dialErr.DialErrors {
			if failure.Address.Equal(o.addr) {
				return failure.Cause
			}
		}
	}
	return o.err
}

func isResourceError(err error) bool {
	// The resource manager's per-IP refusals have no sentinel error.
	return matchesAny(err, resourceErrors) || err.Error() == "rate limit exceeded" || strings.HasPrefix(err.Error(), "connections per ip limit exceeded")
}

func matchesAny(err error, targets []error) bool {
	return slices.ContainsFunc(targets, func(target error) bool { return errors.Is(err, target) })
}
