package kubo

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/boxo/ipld/unixfs"
	pin "github.com/ipfs/boxo/pinning/pinner"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/expectfail"
)

// loadDenylists returns a snapshot of a file that had loadedRules when Kubo read it, and has currentRules.
func loadDenylists(t *testing.T, loadedRules, currentRules string) denylists {
	path := filepath.Join(t.TempDir(), "rules.deny")
	require.NoError(t, os.WriteFile(path, []byte(loadedRules), 0o600))
	loaded, err := nopfs.NewDenylist(path, false)
	require.NoError(t, err)
	defer loaded.Close()
	require.NoError(t, os.WriteFile(path, []byte(currentRules), 0o600))
	return denylists{blocker: &nopfs.Blocker{Denylists: map[string]*nopfs.Denylist{path: loaded}}}.loadSnapshot()
}

func TestDenylistBlocksDuringARewriteAndAfterABlankLine(t *testing.T) {
	block := blocks.NewBlock(nil).Cid()
	rule := "/ipfs/" + block.String() + "\n"
	t.Run("rewrite", func(t *testing.T) { require.True(t, loadDenylists(t, rule, "").isKeyBlocked(block.Hash())) })
	t.Run("blank line", func(t *testing.T) {
		require.True(t, loadDenylists(t, "", " \n\r\n\u00a0\n"+rule).isKeyBlocked(block.Hash()))
	})
}

func writeDenylist(t *testing.T, repoPath string, blocked cid.Cid) {
	require.NoError(t, os.Mkdir(filepath.Join(repoPath, "denylists"), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(repoPath, "denylists", "rules.deny"), []byte("/ipfs/"+blocked.String()+"\n"), 0o600))
}

func TestDenylistAppliesBeforeKuboHasLoadedIt(t *testing.T) {
	repoPath, block := t.TempDir(), blocks.NewBlock(nil).Cid()
	writeDenylist(t, repoPath, block)
	announcer := startPlugin(t, repoPath)
	require.NoError(t, announcer.Provide(t.Context(), block.Hash()))
	requireSavedKeys(t, announcer)
}

func TestDenylistOfTheLastListingAppliesToLaterProvides(t *testing.T) {
	repoPath, block := t.TempDir(), blocks.NewBlock(nil).Cid()
	announcer := startPlugin(t, repoPath)
	writeDenylist(t, repoPath, block)
	f := newRepositoryFixture(t, "roots")
	f.Denylists = announcer.denylists
	_, err := f.collectKeys(nil)
	require.NoError(t, err)

	require.NoError(t, announcer.Provide(t.Context(), block.Hash()))

	requireSavedKeys(t, announcer)
	require.ErrorContains(t, announcer.checkAllowed(t.Context(), block), "on a denylist")
}

func TestSyncRemovesKeyThatIsProvidedAndThenBlockedBeforeItsListing(t *testing.T) {
	repoPath, f := t.TempDir(), newRepositoryFixture(t, "all")
	announcer, blocked := startPlugin(t, repoPath), f.addDirectory().Cid()
	f.Denylists = announcer.denylists

	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		assert.NoError(t, announcer.Provide(t.Context(), f.expected...))
		writeDenylist(t, repoPath, blocked)
		announcer.newKeySource(f.strategyLister)(t.Context())(yield)
	})

	require.NoError(t, err)
	requireSavedKeys(t, announcer, f.expected[1], unixfs.EmptyDirNode().Cid().Hash())
}

func TestAllowRuleThatKuboHasLoadedOverridesAnEarlierSnapshot(t *testing.T) {
	block := blocks.NewBlock(nil).Cid()
	rule := "/ipfs/" + block.String() + "\n"
	listed := loadDenylists(t, rule+"!"+rule, rule)
	later := denylists{blocker: listed.blocker, latestSnapshot: new(atomic.Pointer[nopfs.Blocker])}
	later.latestSnapshot.Store(listed.snapshot)
	require.True(t, later.isKeyBlocked(block.Hash()), "the allow rule was deleted from the file")
	for path := range listed.blocker.Denylists {
		require.NoError(t, os.WriteFile(path, []byte(rule+"!"+rule), 0o600))
	}
	require.False(t, later.isKeyBlocked(block.Hash()))
	require.True(t, listed.isKeyBlocked(block.Hash()), "a listing applies the file that it has just read")
}

func TestRuleThatFollowsAnAllowRuleBlocksLaterProvides(t *testing.T) {
	block := blocks.NewBlock(nil).Cid()
	rule := "/ipfs/" + block.String() + "\n"
	listed := loadDenylists(t, rule+"!"+rule, rule+"!"+rule+rule)
	later := denylists{blocker: listed.blocker, latestSnapshot: new(atomic.Pointer[nopfs.Blocker])}
	later.latestSnapshot.Store(listed.snapshot)
	require.True(t, later.isKeyBlocked(block.Hash()))
}

func TestAllowRuleOfAnotherFileDoesNotOverrideABlockingRule(t *testing.T) {
	block := blocks.NewBlock(nil).Cid()
	rule := "/ipfs/" + block.String() + "\n"
	rules := loadDenylists(t, rule, rule)
	maps.Copy(rules.blocker.Denylists, loadDenylists(t, "!"+rule, "!"+rule).blocker.Denylists)
	rules = rules.loadSnapshot()
	// The order of a map differs between iterations.
	for range 10_000 {
		require.True(t, rules.isBlocked(block))
	}
}

func TestSyncKeepsKeyThatIsAllowedAndProvidedDuringItsListing(t *testing.T) {
	announcer, f := startAnnouncer(t, t.TempDir()), newRepositoryFixture(t, "all")
	allowed := f.addDirectory().Cid()
	// Only the listing still has the rule.
	f.Denylists = loadDenylists(t, "", "/ipfs/"+allowed.String()+"\n")

	_, err := announcer.Sync(t.Context(), func(yield func(multihash.Multihash, error) bool) {
		assert.NoError(t, announcer.Provide(t.Context(), allowed.Hash()))
		announcer.newKeySource(f.strategyLister)(t.Context())(yield)
	})

	require.NoError(t, err)
	requireSavedKeys(t, announcer, append(f.expected, unixfs.EmptyDirNode().Cid().Hash())...)
}

func formatLegacyRule(block cid.Cid) string {
	return fmt.Sprintf("//%x\n", sha256.Sum256([]byte(block.String()+"/")))
}

func checkLegacyRule(t *testing.T, codec uint64) error {
	key := blocks.NewBlock(nil).Multihash()
	if !loadDenylists(t, "", formatLegacyRule(cid.NewCidV1(codec, key))).isKeyBlocked(key) {
		return errors.New("the key is not blocked")
	}
	return nil
}

func TestLegacyRuleBlocksCommonCodecs(t *testing.T) {
	for _, codec := range []uint64{cid.Raw, cid.DagProtobuf, cid.DagCBOR, cid.DagJSON} {
		require.NoError(t, checkLegacyRule(t, codec), codec)
	}
}

// privateCodec is in the range that the multicodec table reserves for applications.
const privateCodec = 0x300001

func TestLegacyRuleBlocksEveryIPLDCodec(t *testing.T) {
	for _, codec := range []uint64{cid.EthBlock, cid.BitcoinTx, cid.ZcashBlock, cid.Libp2pKey} {
		require.NoError(t, checkLegacyRule(t, codec), codec)
	}
}

func TestLegacyRuleBlocksPinOfAnyCodec(t *testing.T) {
	f, block := newRepositoryFixture(t, "roots"), cid.NewCidV1(privateCodec, blocks.NewBlock(nil).Multihash())
	f.Denylists = loadDenylists(t, "", formatLegacyRule(block))
	require.NoError(t, f.Blocks.Put(t.Context(), blocks.NewBlock(nil)))
	require.NoError(t, f.pinner.PinWithMode(t.Context(), block, pin.Direct, ""))
	keys, err := f.collectKeys(nil)
	require.NoError(t, err)
	require.Empty(t, keys)
}

func TestLegacyRuleBlocksKeyOfUnregisteredCodec(t *testing.T) {
	expectfail.Check(t, "KUBO-6", checkLegacyRule(t, privateCodec))
}
