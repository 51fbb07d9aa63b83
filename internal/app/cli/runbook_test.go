package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// fleetStub is a shell function that answers for the node named in --api, and records each denial in the file denied.
const fleetStub = `keysweep() {
  case "$1 $3" in
    *down) return 4 ;;
    "stats standby") echo '{"peer_id":"pair","replication":{"role":"standby"}}' ;;
    "stats ownerless-standby") echo '{"peer_id":"other-pair","replication":{"role":"standby"}}' ;;
    "stats first") echo '{"peer_id":"pair","replication":{"role":"owner"}}' ;;
    "stats last") echo '{"peer_id":"single"}' ;;
    *standby) return 4 ;;
    deny*) echo "$3" >> denied ;;
    denials*) echo "CID denied" ;;
  esac
}
`

func TestTakeDownRunbookReachesEveryRunningNode(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("the runbook needs bash")
	}
	page, err := os.ReadFile("../../../docs/runbooks.md")
	require.NoError(t, err)
	block := regexp.MustCompile("(?s)## A take-down.*?```sh\n(.*?)```").FindSubmatch(page)
	require.NotNil(t, block)
	for fleet, expectedExitCode := range map[string]int{"standby,first,last": 0, "first,down,last": 1, "first,ownerless-standby,last": 1} {
		script := exec.CommandContext(t.Context(), "bash", "-e", "-c", fleetStub+string(block[1]))
		script.Dir, script.Env = t.TempDir(), append(os.Environ(), "FLEET="+fleet)
		output, _ := script.CombinedOutput() // The exit code is checked.
		require.Equal(t, expectedExitCode, script.ProcessState.ExitCode(), "%s", output)
		for name, expected := range map[string]string{"denied": "first\nlast\n", "takedowns.txt": "CID denied\n"} {
			content, err := os.ReadFile(filepath.Join(script.Dir, name))
			require.NoError(t, err)
			require.Equal(t, expected, string(content), fleet)
		}
	}
}
