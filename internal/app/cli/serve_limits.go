package cli

import (
	"context"
	"sync"

	"github.com/keysweep/keysweep/internal/node"
)

// reloadedLimits passes the limits of the last reload to the node. With a bucket, a daemon has one node
// for each period of ownership, and none as a standby. It is safe for concurrent use.
type reloadedLimits struct {
	mutex sync.Mutex
	// limits is nil before the first reload, and announcer while no node runs.
	limits    *node.Limits
	announcer *node.Node
}

// setLimits fails, and changes nothing, if limits are invalid in config.
func (r *reloadedLimits) setLimits(config node.Config, limits node.Limits) error {
	copyLimits(&config, limits)
	if err := config.Validate(); err != nil {
		return err
	}
	r.update(func() { r.limits = &limits })
	return nil
}

func copyLimits(config *node.Config, limits node.Limits) {
	config.MaxConnections, config.MaxDialRate, config.MaxBandwidth = limits.MaxConnections, limits.MaxDialRate, limits.MaxBandwidth
}

// applyToConfig gives a node the limits before its start, because it dials at once.
func (r *reloadedLimits) applyToConfig(config *node.Config) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.limits != nil {
		copyLimits(config, *r.limits)
	}
}

// applyToNode applies the limits to announcer until ctx ends.
func (r *reloadedLimits) applyToNode(ctx context.Context, announcer *node.Node) {
	r.update(func() { r.announcer = announcer })
	<-ctx.Done()
	r.update(func() { r.announcer = nil })
}

func (r *reloadedLimits) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if change(); r.limits != nil && r.announcer != nil {
		_ = r.announcer.SetLimits(*r.limits) // They are valid, so only the end of the ownership can fail this.
	}
}
