package localcluster_test

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/replication/bucket"
	"github.com/keysweep/keysweep/internal/replication/bucket/s3"
	"github.com/keysweep/keysweep/internal/sim/localcluster"
)

// The members are paused during the copy, as if the store had kept the versions of that moment. It is not parallel, because it sets variables.
func TestCopyOfTheBucketAtOneMomentIsABackup(t *testing.T) {
	original, keys := startBucket(t), apitest.NewKeys(300)
	arguments := []string{startLookupPeer(t), "--lease=3s", "--providers=" + localcluster.FormatProviders(t.TempDir(), 2, nil, "main")}
	c := startCluster(t, original, 1, arguments...)
	c.runCommand(0, apitest.FormatLines(keys[:100]), "provide")
	c.runCommand(0, apitest.FormatLines(keys[100:]), "dataset", "add", "a", "-")
	c.runCommand(0, "", "deny", keyinput.FormatKey(keys[0]))
	require.NoError(t, c.Members[0].Signal(syscall.SIGSTOP))

	copied := original
	copied.URL += "-restored"
	for _, variable := range original.ListVariables() {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
	source, err := s3.New(original.URL)
	require.NoError(t, err)
	target, err := s3.New(copied.URL)
	require.NoError(t, err)
	names, err := source.List(t.Context(), "", "", bucket.MaxBatchSize)
	require.NoError(t, err)
	for _, name := range names {
		content, err := source.Get(t.Context(), name)
		if errors.Is(err, bucket.ErrNotFound) {
			continue // The member had sent its deletion before the pause.
		}
		require.NoError(t, err)
		require.NoError(t, target.Create(t.Context(), name, content))
	}

	restored := startCluster(t, copied, 1, arguments...)
	require.Equal(t, formatListing(keys[1:]), restored.runCommand(0, "", "keys"))
	require.Contains(t, restored.runCommand(0, "", "denials"), keyinput.FormatKey(keys[0]))
	restored.runCommand(0, "", "dataset", "remove", "a")
	require.Equal(t, formatListing(keys[1:100]), restored.runCommand(0, "", "keys"))
}
