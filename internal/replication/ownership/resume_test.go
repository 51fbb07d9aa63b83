package ownership

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestOfflineSyncDoesNotCoverLaterCallsOfTheOwner(t *testing.T) {
	runWithOwner(t, "backup", func(t *testing.T, owner *machine) {
		restored := owner.copyDisk(true)
		restored.isOffline.Store(true)
		restored.start().RecordSync(t.Context())
		time.Sleep(5 * time.Minute)
		owner.commit.Add(1)
		owner.Close()
		restored.isOffline.Store(false)
		time.Sleep(10 * time.Minute)
		restored.requireCause(CauseBackup)
		restored.RecordSync(t.Context())
		require.NoError(t, restored.Check(ActionConfirm))
	})
}

func TestOfflineSyncDoesNotCoverCallsBeforeAnEarlyReconnection(t *testing.T) {
	runWithOwner(t, "backup", func(t *testing.T, owner *machine) {
		restored := owner.copyDisk(true)
		restored.isOffline.Store(true)
		restored.start().RecordSync(t.Context())
		time.Sleep(10 * time.Second)
		owner.commit.Add(1)
		owner.Close()
		restored.isOffline.Store(false)
		time.Sleep(10 * time.Minute)
		var violation error
		if restored.Check(ActionConfirm) == nil {
			violation = errors.New("a backup took the identity without a commit that the owner made after the sync")
		}
		expectfail.Check(t, "OWNER-45", violation)
	})
}
