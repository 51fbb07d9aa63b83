package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

func TestEarlyExpiryIsNamedBeforeTheLimitThatItsResendsReach(t *testing.T) {
	stats := Stats{Addrs: []string{"/ip4/127.0.0.1/tcp/4001"}}
	stats.Network.Online = true
	usage := transport.Usage{BandwidthWaiters: 1}
	for auditFailureRate, expected := range map[float64]Limit{0.01: LimitBandwidth, 0.3: LimitRecordLoss} {
		report := planner.Report{AuditFailureRate: auditFailureRate}
		require.Equal(t, expected, findBindingLimit(stats, nil, report, keystore.Usage{}, usage))
	}
}
