package cli

import (
	"context"
	"sync"

	"github.com/keysweep/keysweep/internal/node"
)

// currentLimits passes the limits of the last reload or API call to the node. With a bucket, a daemon has one node
// for each period of ownership, and none as a standby. It implements httpapi.LimitStore.
type currentLimits struct {
	mutex sync.Mutex
	// config is the configuration of the start, with the current limits. It is set before the first call.
	config node.Config
	// hasChanged is set by the first update, and announcer is nil while no node runs.
	hasChanged bool
	announcer  *node.Node
}

func extractLimits(config node.Config) node.Limits {
	return node.Limits{MaxConnections: config.MaxConnections, MaxDialRate: config.MaxDialRate, MaxBandwidth: config.MaxBandwidth}
}

func copyLimits(config *node.Config, limits node.Limits) {
	config.MaxConnections, config.MaxDialRate, config.MaxBandwidth = limits.MaxConnections, limits.MaxDialRate, limits.MaxBandwidth
}

func (c *currentLimits) GetLimits() node.Limits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return extractLimits(c.config)
}

func (c *currentLimits) UpdateLimits(change func(*node.Limits) error) (limits node.Limits, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limits, config := extractLimits(c.config), c.config
	if err := change(&limits); err != nil {
		return limits, err
	}
	copyLimits(&config, limits)
	if err := config.Validate(); err != nil {
		return limits, err
	}
	c.config, c.hasChanged = config, true
	c.updateNode()
	return limits, nil
}

// applyToConfig gives a node the limits before its start, because it dials at once.
func (c *currentLimits) applyToConfig(config *node.Config) { copyLimits(config, c.GetLimits()) }

// applyToNode applies the limits to announcer until ctx ends.
func (c *currentLimits) applyToNode(ctx context.Context, announcer *node.Node) {
	c.setNode(announcer)
	<-ctx.Done()
	c.setNode(nil)
}

func (c *currentLimits) setNode(announcer *node.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.announcer = announcer
	c.updateNode()
}

// updateNode requires the mutex.
func (c *currentLimits) updateNode() {
	if c.hasChanged && c.announcer != nil {
		_ = c.announcer.SetLimits(extractLimits(c.config)) // They are valid, so only the end of the ownership can fail this.
	}
}
