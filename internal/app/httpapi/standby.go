package httpapi

import (
	"fmt"
	"net/http"

	"github.com/keysweep/keysweep/internal/node"
)

// NewStandbyHandler is NewHandler for a daemon that does not hold its bucket's lease. It
// serves stats, metrics and the status page, and answers every other call with node.ErrNotOwner.
func NewStandbyHandler(getStats func() node.Stats, config Config) http.Handler {
	return NewHandler(standbyNode{getStats: getStats}, config)
}

// standbyNode embeds nil interfaces, which refuseOnStandby keeps requests from reaching.
type standbyNode struct {
	Node
	CatalogNode
	getStats func() node.Stats
}

func (n standbyNode) Stats() node.Stats         { return n.getStats() }
func (standbyNode) Regions() []node.RegionStats { return []node.RegionStats{} }

func (s *server) refuseOnStandby(pattern string, handle handlerFunc) handlerFunc {
	if _, isStandby := s.node.(standbyNode); !isStandby || pattern == "GET /v1/stats" || pattern == "GET /v1/regions" {
		return handle
	}
	return func(http.ResponseWriter, *http.Request) error {
		return fmt.Errorf("%w: its role is %q", node.ErrNotOwner, s.node.Stats().Replication.Role)
	}
}
