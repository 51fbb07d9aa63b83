package ownership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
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
		restored.requireCause(CauseBackup)
		restored.RecordSync(t.Context())
		require.NoError(t, restored.Check(ActionConfirm))
	})
}

func TestOfflineSyncCoversTheEarlierCallsOfAnIdleOwner(t *testing.T) {
	runWithOwner(t, "backup", func(t *testing.T, owner *machine) {
		restored := owner.copyDisk(true)
		owner.commit.Add(1)
		time.Sleep(time.Minute)
		restored.isOffline.Store(true)
		restored.start().RecordSync(t.Context())
		time.Sleep(30 * time.Second)
		owner.Close()
		restored.isOffline.Store(false)
		time.Sleep(10 * time.Minute)
		require.NoError(t, restored.Check(ActionConfirm))
	})
}
