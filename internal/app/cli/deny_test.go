package cli

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
)

func TestDenyAppliesTheRulesOfADenylist(t *testing.T) {
	f, keys := newDirectoryFixture(t), apitest.NewKeys(5)
	require.NoError(t, f.Provide(t.Context(), keys...))
	rules := fmt.Sprintf("version: 1\n---\n/ipfs/%s/*\n//%x\n/ipfs/%s\n!/ipfs/%[3]s\n/ipfs/%s/a.txt\n",
		keyinput.FormatKey(keys[0]), sha256.Sum256([]byte(keyinput.FormatKey(keys[1])+"/")), keyinput.FormatKey(keys[2]), keyinput.FormatKey(keys[3]))

	requireResult(t, runCommand(t, "", "deny", writeFile(t, "invalid.deny", rules+"/ipfs/bafy")), exitUsage, `invalid denylist rule "/ipfs/bafy"`)
	requireResult(t, runCommand(t, "!/ipfs/"+keyinput.FormatKey(keys[2])+"\n", "deny"), exitUsage, "excludes its CID")
	requireSavedKeys(t, keys)

	requireResult(t, runCommand(t, "", "deny", writeFile(t, "rules.deny", rules)), 0, "denied 2 keys (2 removed, 0 already denied)", "ignored 1 rule for a path")
	requireSavedKeys(t, keys[2:])
}

func TestEveryWriteSkipsTheKeysOfAFollowedDenylist(t *testing.T) {
	setServeEnvironment(t)
	keys, rules := apitest.NewKeys(4), ""
	for _, key := range keys[:3] {
		rules += fmt.Sprintf("//%x\n", sha256.Sum256([]byte(keyinput.FormatKey(key)+"/")))
	}
	requireResult(t, runCommand(t, "", "serve", "--denylist", writeFile(t, "invalid.deny", "<html>")), exitFailure, "invalid denylist rule")
	t.Setenv("KEYSWEEP_API", startNode(t, "--denylist", writeFile(t, "rules.deny", rules)).api)
	for index, arguments := range [][]string{{"provide"}, {"sync"}, {"dataset", "replace", "a"}} {
		requireResult(t, runCommand(t, apitest.FormatLines([]multihash.Multihash{keys[index], keys[3]}), arguments...), 0, "skipped 1 denied key")
	}
	requireResult(t, runCommand(t, apitest.FormatLines(keys[2:3]), "allow"), exitUsage, "a denylist of the node denies")
	requireSavedKeys(t, keys[3:])
}
