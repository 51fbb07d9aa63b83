package connpool

import (
	"math"
	"syscall"

	"github.com/libp2p/go-libp2p/core/network"
	rcmgr "github.com/libp2p/go-libp2p/p2p/host/resource-manager"
)

// minReservedFiles is the fewest descriptors that are left to the keystore, the API and the listeners.
const minReservedFiles = 48

// getOpenFileBudget returns how many sockets the pool may open under
// RLIMIT_NOFILE, which the Go runtime has already raised to the hard limit.
func getOpenFileBudget() (int, error) {
	var limit syscall.Rlimit
	err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	fileCount := int(min(limit.Cur, math.MaxInt32))
	return max(min(fileCount/2, fileCount-minReservedFiles), 1), err
}

// scopeBudget describes one scope of a shared host's resource manager.
type scopeBudget struct {
	// outboundLimit is how many outbound connections the scope holds without displacing an inbound one.
	outboundLimit int
	outboundCount int
}

// readScopeBudget reads the scope that view exposes, such as ResourceManager.ViewSystem.
func readScopeBudget(view func(func(network.ResourceScope) error) error) scopeBudget {
	budget := scopeBudget{outboundLimit: math.MaxInt32}
	_ = view(func(scope network.ResourceScope) error { // view returns only this function's error.
		budget.outboundCount = scope.Stat().NumConnsOutbound
		if limiter, hasLimit := scope.(rcmgr.ResourceScopeLimiter); hasLimit {
			limit := limiter.Limit()
			total := min(limit.GetConnTotalLimit(), limit.GetFDLimit())
			inbound := min(limit.GetConnLimit(network.DirInbound), total/4*3)
			budget.outboundLimit = min(budget.outboundLimit, limit.GetConnLimit(network.DirOutbound), total-inbound)
		}
		return nil
	})
	return budget
}

// getPoolShare returns the pool's part of outboundLimit. The rest is for the host's own dials.
func (b scopeBudget) getPoolShare() int { return max(b.outboundLimit/3*2, 1) }
