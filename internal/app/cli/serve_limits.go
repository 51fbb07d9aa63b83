package cli

import (
	"sync"

	"github.com/keysweep/keysweep/internal/node"
)

// currentLimits passes the limits of the last reload or API call to the daemon, also if that starts later.
// It implements httpapi.LimitStore.
type currentLimits struct {
	mutex sync.Mutex
	// config is the configuration of the start, with the current limits. It is set before the first call.
	config node.Config
	// hasChanged is set by the first update, and resources by attachResources.
	hasChanged bool
	resources  *node.Resources
}

func copyLimits(config *node.Config, limits node.Limits) {
	config.MaxConnections, config.MaxDialRate, config.MaxBandwidth = limits.MaxConnections, limits.MaxDialRate, limits.MaxBandwidth
}

func (c *currentLimits) GetLimits() node.Limits {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.config.GetLimits()
}

func (c *currentLimits) UpdateLimits(change func(*node.Limits) error) (limits node.Limits, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limits, config := c.config.GetLimits(), c.config
	if err := change(&limits); err != nil {
		return limits, err
	}
	copyLimits(&config, limits)
	if err := config.Validate(); err != nil {
		return limits, err
	}
	c.config, c.hasChanged = config, true
	c.applyLimits()
	return limits, nil
}

// attachResources applies the current limits and all later ones to resources.
func (c *currentLimits) attachResources(resources *node.Resources) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.resources = resources
	c.applyLimits()
}

// applyLimits requires the mutex.
func (c *currentLimits) applyLimits() {
	if c.hasChanged && c.resources != nil {
		_ = c.resources.SetLimits(c.config.GetLimits()) // They are valid.
	}
}
