package daemon

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

func TestFoldedAllowsOmitTheKeysOfADenylist(t *testing.T) {
	keys, listPath, deniedAt := apitest.NewKeys(3), filepath.Join(t.TempDir(), "list.deny"), time.Unix(1, 0)
	require.NoError(t, os.WriteFile(listPath, []byte("/ipfs/"+keyinput.FormatKey(keys[0])+"\n/ipfs/"+keyinput.FormatKey(keys[1])+"\n"), 0o600))
	enforcer, err := denylist.NewEnforcer(t.Context(), []string{listPath}, durable.Directory{FS: vfs.Default, Path: t.TempDir()}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)

	screened := omitListedAllows(enforcer, map[string]catalog.DenialChange{
		string(keys[0]): {IsAllowed: true}, string(keys[1]): {DeniedAt: deniedAt, IsAllowed: true}, string(keys[2]): {IsAllowed: true},
	})

	require.Equal(t, map[string]catalog.DenialChange{string(keys[1]): {DeniedAt: deniedAt}, string(keys[2]): {IsAllowed: true}}, screened)
}
