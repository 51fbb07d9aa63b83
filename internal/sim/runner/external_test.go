package runner

import (
	"context"
	"fmt"
	"io"
	"log"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/sim/scenario"
)

// partitionedProber loses the second swarm role from 10 s to 20 s, and both from 30 s to 40 s.
type partitionedProber struct{ start time.Time }

func (p partitionedProber) ProbeSwarms(context.Context, []string) ([]bool, error) {
	period := time.Since(p.start) / (10 * time.Second)
	return []bool{period != 3, period%2 == 0}, nil
}

func TestPartitionsAreDetected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &coordinator{progress: log.New(io.Discard, "", 0), clock: scenario.Clock{Start: time.Now(), Compression: 1}}
		watcher := &nodeWatcher{c, &managedNode{}, partitionedProber{start: c.clock.Start}, []string{"127.0.0.2:7000", "127.0.0.3:7000"}}
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second)
		defer cancel()
		unreachableHosts := make(chan []string, 1)
		time.AfterFunc(15*time.Second, func() {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			unreachableHosts <- watcher.node.unreachableHosts
		})
		require.NoError(t, watcher.watchReachability(ctx))

		require.Equal(t, []string{"127.0.0.3"}, <-unreachableHosts)
		var faults []string
		for _, f := range c.faults {
			faults = append(faults, fmt.Sprintf("%s from %s to %s", f.description, c.clock.Format(f.Start), c.clock.Format(f.End)))
		}
		require.Equal(t, []string{
			"external: peer machines unreachable from 9s to 10s",
			"external: peer machines back from 19s to 20s",
			"external: node offline [0] from 29s to 40s",
		}, faults)
	})
}
