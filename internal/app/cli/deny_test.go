package cli

import (
	"crypto/sha256"
	"fmt"
	"testing"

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
