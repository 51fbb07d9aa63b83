package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestRepairKeepsIdentityAndReadableKeys(t *testing.T) {
	_, dataDirectory := setServeEnvironment(t)
	node, keys := startNode(t), apitest.NewKeys(30)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:10]), "provide", "--api", node.api), 0)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:]), "provide", "--api", node.api), 0)
	requireResult(t, runCommand(t, "", "repair", dataDirectory), exitFailure, "another process may be using")
	node.stop()
	requireResult(t, runCommand(t, "", "repair", t.TempDir()), exitFailure, "no such file or directory")
	require.Equal(t, "readable keys: 30\n", runCommand(t, "", "repair", dataDirectory).stdout)

	// This cuts the second commit.
	segment := filepath.Join(dataDirectory, "keystore", "log", "0000000000000001.wal")
	require.NoError(t, os.Truncate(segment, 600))
	requireResult(t, runCommand(t, "", "serve"), exitFailure, segment, "keysweep repair")
	requireResult(t, runCommand(t, "", "repair", dataDirectory), 0, "readable keys: 10\n", "keystore.damaged-", "00000000-ffffffff", "keysweep sync")

	repaired := startNode(t)
	require.Equal(t, node.peerID, repaired.peerID)
	listing, lastLine, _ := strings.Cut(runCommand(t, "", "keys", "--api", repaired.api).stdout, "error: ")
	require.ElementsMatch(t, strings.Fields(apitest.FormatLines(keys[:10])), strings.Fields(listing))
	require.Regexp(t, `^this list is incomplete: .*lost keys.*\n$`, lastLine)
	require.Contains(t, runCommand(t, "", "stats", "--json", "--api", repaired.api).stdout, "00000000-ffffffff")
	repaired.stop()
	requireResult(t, runCommand(t, "", "repair", "--accept-loss", dataDirectory), 0)
	require.Equal(t, "readable keys: 10\n", runCommand(t, "", "repair", dataDirectory).stdout)
}
