package denylist

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func formatPlainRule(key multihash.Multihash) string { return "/ipfs/" + keyinput.FormatKey(key) }

func formatLegacyRule(codec uint64, key multihash.Multihash) string {
	return fmt.Sprintf("//%x", sha256.Sum256([]byte(cid.NewCidV1(codec, key).String()+"/")))
}

func formatHashedRule(code uint64, key multihash.Multihash) string {
	digest, _ := multihash.Sum([]byte(key.B58String()), code, -1)
	return "//" + digest.B58String()
}

func parseRules(t testing.TB, rules ...string) *List {
	list, err := Parse([]byte(strings.Join(rules, "\n")))
	require.NoError(t, err)
	return list
}

func TestEachFormOfRuleDeniesOnlyItsKey(t *testing.T) {
	keys := apitest.NewKeys(2)
	for _, rule := range []string{
		formatPlainRule(keys[0]), formatPlainRule(keys[0]) + "/*", "/ipld/" + keys[0].B58String() + "/", "  " + formatPlainRule(keys[0]) + "\treason:spam",
		formatLegacyRule(cid.Raw, keys[0]), formatLegacyRule(cid.DagProtobuf, keys[0]), formatLegacyRule(cid.DagCBOR, keys[0]),
		formatHashedRule(multihash.SHA2_256, keys[0]), formatHashedRule(multihash.BLAKE3, keys[0]),
	} {
		for _, header := range []string{"", "\ufeffversion: 1\r\nname: a\r\nhints:\r\n  gateway_status: 410\r\n---\r", "---", "# a comment\n \n"} {
			list := parseRules(t, header, rule, formatPlainRule(keys[1])+"/a.txt", "/ipns/example.org")
			require.True(t, Lists{list}.IsDenied(keys[0]), rule)
			require.False(t, Lists{list}.IsDenied(keys[1]), rule)
			require.Equal(t, 2, list.PathRuleCount)
		}
	}
}

func TestLastMatchingRuleDecides(t *testing.T) {
	key := apitest.NewKeys(1)[0]
	forms := []string{formatPlainRule(key), formatLegacyRule(cid.Raw, key), formatHashedRule(multihash.SHA2_256, key)}
	for _, deny := range forms {
		for _, allow := range forms {
			require.False(t, Lists{parseRules(t, deny, "!"+allow)}.IsDenied(key))
			require.True(t, Lists{parseRules(t, "+"+allow, deny)}.IsDenied(key))
			require.False(t, Lists{parseRules(t, deny), parseRules(t, "!"+allow), parseRules(t)}.IsDenied(key))
		}
	}
}

func TestInvalidLinesAreReportedBesideTheValidRules(t *testing.T) {
	key := apitest.NewKeys(1)[0]
	for _, line := range []string{"<html>", "!", "//", "//abcd", "/ipfs/bafy", formatPlainRule(key)[:40], "version: 2\n---", "[\n---"} {
		list, err := Parse([]byte(line + "\n" + formatPlainRule(key)))
		require.Error(t, err, line)
		require.True(t, Lists{list}.IsDenied(key), line)
	}
}

func TestBase58EqualsThatOfTheLibrary(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for index := range 100 * node.MaxKeyLength {
		key := make(multihash.Multihash, 1+index%node.MaxKeyLength)
		_, _ = random.Read(key)
		key[0] = max(key[0], 1)
		require.Equal(t, key.B58String(), string(encodeBase58(key, new([maxBase58Length]byte))))
	}
}

func BenchmarkIsDenied(b *testing.B) {
	keys := apitest.NewKeys(1_500_000)
	for name, formatRule := range map[string]func(multihash.Multihash) string{
		"plain":  formatPlainRule,
		"legacy": func(key multihash.Multihash) string { return formatLegacyRule(cid.Raw, key) },
		"hashed": func(key multihash.Multihash) string { return formatHashedRule(multihash.SHA2_256, key) },
	} {
		var rules []string
		for _, key := range keys[:500_000] {
			rules = append(rules, formatRule(key))
		}
		lists := Lists{parseRules(b, rules...)}
		b.Run(name, func(b *testing.B) {
			for index := 0; b.Loop(); index++ {
				if lists.IsDenied(keys[500_000+index%1_000_000]) {
					b.Fatal("a key without a rule is denied")
				}
			}
		})
	}
}
