package cli

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

// startDefaultNode starts a real node, which the test's further commands call.
func startDefaultNode(t *testing.T) runningNode {
	setServeEnvironment(t)
	node := startNode(t)
	t.Setenv("KEYSWEEP_API", node.api)
	return node
}

func requireSavedKeys(t *testing.T, expected []multihash.Multihash) {
	t.Helper()
	actual := runCommand(t, "", "keys").stdout
	require.Equal(t, len(expected), strings.Count(actual, "\n"))
	for line := range strings.Lines(apitest.FormatLines(expected[:min(len(expected), 100)])) {
		require.Contains(t, actual, line)
	}
}

func TestDatasetCommandsKeepSharedKeys(t *testing.T) {
	startDefaultNode(t)
	keys, tree := apitest.NewKeys(30), filepath.Join(t.TempDir(), "tree.car")
	const name = "maps/../2026 & more?"
	apitest.WriteCAR(t, tree, keys[:20], 1, true)
	requireResult(t, runCommand(t, "", "dataset", "replace", "tree", tree), 0, "tree has 20 keys; added 20 keys, removed 0")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[10:25]), "dataset", "add", name), 0, "has 15 keys; added 5 keys")
	require.Equal(t, "15\t"+name+"\n20\ttree\n", runCommand(t, "", "dataset", "list").stdout)
	require.Equal(t, `{"name":"tree","keys":20}`+"\n", runCommand(t, "", "dataset", "list", "--json", "tr").stdout)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[24:]), "provide"), 0)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[29:]), "sync"), 0, "removed 4", "datasets still hold 1 key")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[24:]), "remove"), 0, "removed 1 key", "datasets still hold 1 key")

	requireResult(t, runCommand(t, "", "dataset", "replace", "tree"), exitUsage, "--allow-empty")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:1])+"bafkreibroken\n", "dataset", "replace", "tree"), exitUsage, "line 2")
	requireResult(t, runCommand(t, "", "dataset", "add", "a\nb", tree), exitUsage, "invalid dataset name")
	requireResult(t, runCommand(t, "", "dataset", "remov", "tree"), exitUsage, "unknown command")
	requireSavedKeys(t, keys[:25])
	requireResult(t, runCommand(t, "", "dataset", "replace", "--roots-only", "tree", tree), 0, "has 1 key; added 0 keys, removed 9")
	requireResult(t, runCommand(t, "", "dataset", "remove", "other", "tree"), exitCheckFailed, "removed tree and 1 key", `no such dataset: ["other"]`)
	requireSavedKeys(t, keys[10:25])
}

func TestDirectorySyncReadsOnlyChangedFiles(t *testing.T) {
	startDefaultNode(t)
	keys, directory := apitest.NewKeys(1200), t.TempDir()
	first, second, large := filepath.Join(directory, "a\n.car"), filepath.Join(directory, "sub", "b.CAR"), filepath.Join(directory, "large.car")
	require.NoError(t, os.Mkdir(filepath.Dir(second), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "README"), nil, 0o600))
	syncDirectory := func(flags ...string) commandResult {
		return runCommand(t, "", append([]string{"dataset", "sync", directory}, flags...)...)
	}
	requireResult(t, syncDirectory(), exitUsage, "has no CAR file", "--allow-empty")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:1]), "dataset", "add", directory+"-other/a.car"), 0)
	apitest.WriteCAR(t, first, keys[:20], 1, true)
	apitest.WriteCAR(t, second, keys[10:30], 1, false)
	apitest.WriteCAR(t, large, keys[30:], 1, false)
	requireResult(t, syncDirectory(), 0, "3 written, 0 removed, 0 unchanged; added 1,199 keys", "ignored 1 file")

	// With the same size and time, even garbage is not read.
	info, err := os.Stat(first)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(first, make([]byte, info.Size()), 0o600))
	require.NoError(t, os.Chtimes(first, info.ModTime(), info.ModTime()))
	require.NoError(t, os.Remove(large))
	requireResult(t, syncDirectory("--dry-run"), exitUsage, "--allow-shrink", "remove "+large+"\n", "would write 0 datasets, remove 1, leave unchanged 2")
	requireResult(t, syncDirectory(), exitUsage, "1,170 keys, and the others 40", "--allow-shrink")
	require.NoError(t, os.Truncate(second, 200))
	requireResult(t, syncDirectory("--allow-shrink"), exitUsage, "error: "+second, "1 file could not be read, so no dataset was removed")
	requireSavedKeys(t, keys)

	apitest.WriteCAR(t, second, keys[15:25], 1, true)
	requireResult(t, syncDirectory("--allow-shrink"), 0, "1 written, 1 removed, 1 unchanged; added 0 keys, removed 1,175")
	requireSavedKeys(t, keys[:25])
	require.NoError(t, os.Remove(first))
	requireResult(t, syncDirectory("--roots-only"), 0, "1 written, 1 removed")
	requireSavedKeys(t, []multihash.Multihash{keys[0], keys[15]})
}

func TestDirectorySyncStreamsLargeFile(t *testing.T) {
	startDefaultNode(t)
	directory := t.TempDir()
	apitest.WriteCAR(t, filepath.Join(directory, "large.car"), apitest.NewKeys(maxBufferedKeys+2), 0, true)
	requireResult(t, runCommand(t, "", "dataset", "sync", "--prefix", "cars/", directory), 0)
	require.Equal(t, "50002\tcars/large.car\n", runCommand(t, "", "dataset", "list").stdout)
}

func TestDeniedKeyIsSkippedByEveryCommand(t *testing.T) {
	node := startDefaultNode(t)
	keys := apitest.NewKeys(3)
	lines, denied := apitest.FormatLines(keys), keyinput.FormatKey(keys[0])
	requireResult(t, runCommand(t, lines, "provide"), 0)
	requireResult(t, runCommand(t, "", "deny", denied), 0, "denied 1 key (1 removed, 0 already denied)")
	for _, args := range [][]string{{"provide"}, {"sync"}, {"sync", "--dry-run"}, {"dataset", "add", "a"}} {
		requireResult(t, runCommand(t, lines, args...), 0, "skipped 1 denied key")
	}
	requireSavedKeys(t, keys[1:])
	requireResult(t, runCommand(t, "", "status", denied), exitCheckFailed, denied+": denied", "records expire by", "2 days from now")
	requireResult(t, runCommand(t, "", "denials"), 0, denied+" denied ")
	requireResult(t, runCommand(t, "", "denials", "--json"), 0, `{"cid":"`+denied+`","denied_at":`)
	requireResult(t, runCommand(t, lines, "resend"), 0, "resending 2 keys (1 not saved)")
	requireResult(t, runCommand(t, "", "resend", "--all"), 0, "resending all keys")
	requireResult(t, runCommand(t, "", "resend", "--all", denied), exitUsage, "--all cannot be combined")
	requireResult(t, runCommand(t, lines, "allow"), 0, "allowed 1 key (1 announced again")
	requireSavedKeys(t, keys)
	requireResult(t, node.stop(), 0, `msg="keys denied"`, denied)
}

func TestDatasetRoutesRefuseUnknownParameters(t *testing.T) {
	node := startDefaultNode(t)
	for _, path := range []string{"/v1/dataset", "/v1/dataset?name=a&name=b", "/v1/dataset?name=a&dry_run=true", "/v1/deny?dry_run=true"} {
		response, err := http.Post(node.api+path, "text/plain", strings.NewReader(apitest.FormatLines(apitest.NewKeys(1))))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusBadRequest, response.StatusCode, path)
	}
	require.Empty(t, runCommand(t, "", "keys").stdout+runCommand(t, "", "denials").stdout)
}
