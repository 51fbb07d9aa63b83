package keysweep_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestCompleteSyncEndsStalenessOfBackupWithDenial(t *testing.T) {
	_, config := startServer(t)
	original, keys := startAnnouncer(t, startHost(t), config), generateKeys(t, 0, 2)
	_, err := original.Deny(t.Context(), keys[:1])
	require.NoError(t, err)
	config.DataDir = t.TempDir()
	require.NoError(t, original.Backup(t.Context(), config.DataDir))
	restored := startAnnouncer(t, startHost(t), config)
	_, err = restored.Sync(t.Context(), streamKeys(keys[1:], nil))
	require.NoError(t, err)
	expectfail.Check(t, "KUBO-10", restored.Provide(t.Context(), keys[1]))
}
