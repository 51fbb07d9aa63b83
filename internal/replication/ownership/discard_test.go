package ownership

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// countDiscards counts the calls of Config.DiscardLedger, which return err. Each must precede the end of the staleness on disk.
func (m *machine) countDiscards(err error) (count *int) {
	count = new(int)
	require.NoError(m.t, m.runLocked(m.t.Context(), func() error {
		expectedCause := m.state.Cause
		m.config.DiscardLedger = func() error {
			saved, readErr := readState(m.config.Directory, m.config.PeerID)
			require.NoError(m.t, readErr)
			require.Equal(m.t, expectedCause, saved.Cause)
			*count++
			return err
		}
		return nil
	}))
	return count
}

func TestLedgerIsDiscardedBeforeStalenessEnds(t *testing.T) {
	for name, endStaleness := range map[string]func(*machine){
		"resume":    func(m *machine) { _, _ = m.Resume(m.t.Context(), false) },
		"take-over": func(m *machine) { _, _ = m.Resume(m.t.Context(), true) },
		"sync":      func(m *machine) { m.RecordSync(m.t.Context()) },
		"round after a sync": func(m *machine) {
			m.isOffline.Store(true)
			m.RecordSync(m.t.Context())
			m.isOffline.Store(false)
			time.Sleep(10 * time.Minute)
		},
	} {
		runWithOwner(t, name, func(t *testing.T, owner *machine) {
			restored := owner.copyDisk(true)
			owner.Close()
			restored.start().countDiscards(syscall.ENOSPC)
			endStaleness(restored)
			restored.requireCause(CauseBackup)

			restored.crash()
			discardCount := restored.start().countDiscards(nil)
			endStaleness(restored)
			restored.requireCause("")
			endStaleness(restored)
			require.NoError(t, restored.runLocked(t.Context(), func() error { require.Equal(t, 1, *discardCount); return nil }))
		})
	}
}

func TestFailoverKeepsLedger(t *testing.T) {
	runWithOwner(t, "standby", func(t *testing.T, seeder *machine) {
		seeder.Close()
		standby := newMachine(t, seeder.peers)
		standby.lease = Lease{History: "first", SeedVersion: seeder.state.Version}
		standby.isOffline.Store(true)
		discardCount := standby.start().countDiscards(nil)
		standby.isOffline.Store(false)
		time.Sleep(time.Minute)
		standby.Close()
		require.Greater(t, standby.state.Version, seeder.state.Version)
		require.Zero(t, *discardCount)
	})
}

func TestLedgerIsDiscardedAgainAfterTakeOverOfRunningMachine(t *testing.T) {
	for name, hasCrash := range map[string]bool{"without a crash": false, "after a crash": true} {
		runWithOwner(t, name, func(t *testing.T, owner *machine) {
			successor := owner.copyDisk(true).start()
			_, err := successor.Resume(t.Context(), true)
			require.NoError(t, err)
			if hasCrash {
				successor.crash()
				successor.start()
			}
			discardCount := successor.countDiscards(nil)
			requireDiscardCount := func(expected int) {
				require.NoError(t, successor.runLocked(t.Context(), func() error { require.Equal(t, expected, *discardCount); return nil }))
			}
			time.Sleep(15 * time.Second)
			owner.requireCause(CauseSuperseded)
			requireDiscardCount(0)
			time.Sleep(45 * time.Second)
			requireDiscardCount(1)
			time.Sleep(10 * time.Minute)
			requireDiscardCount(1)
		})
	}
}

func TestTakeOverConfirmsNothingWhileThePreviousOwnerSends(t *testing.T) {
	runWithOwner(t, "running owner", func(t *testing.T, owner *machine) {
		successor := owner.copyDisk(true).start()
		_, err := successor.Resume(t.Context(), true)
		require.NoError(t, err)
		var violation error
		if successor.Check(ActionConfirm) == nil && owner.Check(ActionConfirm) == nil {
			violation = errors.New("the successor reports keys as findable while the previous owner may delete their records")
		}
		expectfail.Check(t, "OWNER-41", violation)
	})
}
