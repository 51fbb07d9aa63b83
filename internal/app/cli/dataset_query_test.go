package cli

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func TestDatasetQueriesCoverDeniedAndSharedKeys(t *testing.T) {
	setServeEnvironment(t)
	t.Setenv("KEYSWEEP_API", startNode(t).api)
	keys := apitest.NewKeys(20)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:1]), "deny"), 0)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:10]), "dataset", "add", "a&b", "--wait", "1m"), 0)
	requireResult(t, runCommand(t, "", "dataset", "status", "a&b"), 0, "a&b: 9 keys findable, 0 not yet, 1 denied")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[9:]), "dataset", "replace", "c"), 0)
	requireResult(t, runCommand(t, "", "status", keyinput.FormatKey(keys[9])), 0, "  dataset    a&b\n  dataset    c")

	listed, err := keyinput.CollectKeys(keyinput.ReadLines(strings.NewReader(runCommand(t, "", "dataset", "keys", "a&b").stdout)))
	require.NoError(t, err)
	require.ElementsMatch(t, keys[:10], listed)
	for _, arguments := range [][]string{{"keys"}, {"status"}, {"status", "--wait", "1m"}} {
		requireResult(t, runCommand(t, "", append([]string{"dataset"}, append(arguments, "absent")...)...), exitCheckFailed, `"absent"`)
	}
}

func TestWaitFailsForADatasetThatNoPeerHolds(t *testing.T) {
	newDirectoryFixture(t)
	requireResult(t, runCommand(t, apitest.FormatLines(apitest.NewKeys(3)), "dataset", "add", "a", "--wait", "300ms"), exitCheckFailed, "not confirmed as findable")
	requireResult(t, runCommand(t, "", "dataset", "status", "--json", "a"), 0, `"findable":0`, `"pending":3`)
}
