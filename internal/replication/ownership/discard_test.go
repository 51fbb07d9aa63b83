package ownership

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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

// Without a record in its ledger, the successor reports no key as findable.
func TestTakeOverSendsNothingWhileThePreviousOwnerMaySend(t *testing.T) {
	for name, hasCrash := range map[string]bool{"without a crash": false, "after a crash": true} {
		runWithOwner(t, name, func(t *testing.T, owner *machine) {
			successor := owner.copyDisk(true).start()
			discardCount := successor.countDiscards(nil)
			_, err := successor.Resume(t.Context(), true)
			require.NoError(t, err)
			require.Equal(t, 1, *discardCount)
			if hasCrash {
				successor.crash()
				successor.start()
			}
			require.NoError(t, successor.Check(ActionConfirm))
			for range 25 {
				require.Error(t, successor.Check(ActionSend))
				time.Sleep(time.Second)
			}
			owner.requireCause(CauseSuperseded)
			time.Sleep(35 * time.Second)
			require.NoError(t, successor.Check(ActionSend))
			successor.crash()
			require.NoError(t, successor.start().Check(ActionSend))
		})
	}
}
