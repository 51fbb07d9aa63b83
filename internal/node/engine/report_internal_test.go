package engine

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFirstReportIsAwaitedWhileThePlannerIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{ctx: t.Context(), reportRequests: make(chan struct{}, 1)}
		go func() {
			<-e.reportRequests
			time.Sleep(2 * maxOutdatedReportWait)
			e.report.mutex.Lock()
			defer e.report.mutex.Unlock()
			e.report.value.Online = true
			close(e.report.built)
		}()
		require.True(t, e.GetReport().Online)
	})
}
