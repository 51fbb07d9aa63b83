//go:build !race

package runner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestCoverageIsNotFarBelowTheFindableShareWithScarceDials(t *testing.T) {
	s := loadScenario(t, "open/scarce-dials-churn", "duration=16h", "network.peers=100", "network.churn=0.02",
		"nodes.max_dial_rate=0.005", "traffic.0.keys=200")
	var violation error
	findableCount := 0
	for _, point := range runScenario(t, s, Options{}).Series {
		if node := point.Nodes[0]; node.Claims != nil && node.Coverage.Holders.CountKeys() > 0 && node.Coverage.GetFindableShare() >= 0.75 {
			findableCount++
			if estimate := node.Claims.EstimatedCoverage; estimate >= 0 && estimate < node.Coverage.GetFindableShare()-0.25 {
				violation = fmt.Errorf("estimated_coverage is %.2f, and the findable share %.2f", estimate, node.Coverage.GetFindableShare())
			}
		}
	}
	require.Positive(t, findableCount)
	expectfail.Check(t, "KB12", violation)
}
