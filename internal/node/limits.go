package node

import (
	"errors"
	"fmt"
)

// Limits is the fields of Config that can change while a Node runs.
type Limits struct {
	MaxConnections int
	MaxDialRate    float64
	MaxBandwidth   int64
}

// GetLimits returns the limits of c.
func (c Config) GetLimits() Limits {
	return Limits{MaxConnections: c.MaxConnections, MaxDialRate: c.MaxDialRate, MaxBandwidth: c.MaxBandwidth}
}

func (l Limits) validate() error {
	switch {
	case l.MaxConnections < 1:
		return fmt.Errorf("invalid config: MaxConnections is %v, must be at least 1", l.MaxConnections)
	case !(l.MaxDialRate > 0):
		return fmt.Errorf("invalid config: MaxDialRate is %v, must be positive", l.MaxDialRate)
	case l.MaxBandwidth < 0:
		return fmt.Errorf("invalid config: MaxBandwidth is %v, must not be negative", l.MaxBandwidth)
	}
	return nil
}

// SetLimits is that of the node's Resources.
func (n *Node) SetLimits(limits Limits) error {
	if n.lifetime.Err() != nil {
		return ErrClosed
	} else if n.ownsResources && n.scheduler == nil {
		return errors.New("set limits: the node has no libp2p host")
	}
	return n.resources.SetLimits(limits)
}
