package node

import (
	"context"
	"errors"

	"github.com/keysweep/keysweep/internal/network/connpool"
	"github.com/keysweep/keysweep/internal/network/wire"
)

// Limits is the fields of Config that can change while a Node runs.
type Limits struct {
	MaxConnections int
	MaxDialRate    float64
	MaxBandwidth   int64
}

// SetLimits replaces all three limits, or none if Config.Validate would refuse one.
func (n *Node) SetLimits(limits Limits) error {
	config := n.config
	config.MaxConnections, config.MaxDialRate, config.MaxBandwidth = limits.MaxConnections, limits.MaxDialRate, limits.MaxBandwidth
	if err := config.Validate(); err != nil {
		return err
	}
	return n.runCall(context.Background(), func(ctx context.Context) error {
		// The first network owns the connection pool, which the others share.
		network, ok := n.overlays[0].network.(*wire.Network)
		if !ok {
			return errors.New("set limits: the node has no libp2p host")
		}
		apply := func() {
			network.SetLimits(connpool.Limits{MaxConnections: limits.MaxConnections, MaxDialRate: limits.MaxDialRate, MaxBandwidth: limits.MaxBandwidth})
		}
		if limits.MaxConnections < network.Usage().MaxConnections {
			n.guard.LowerConnectionCap(ctx, apply)
		} else {
			apply()
		}
		return nil
	})
}
