package interop

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/config"
	serialize "github.com/ipfs/kubo/config/serialize"
	"github.com/libp2p/go-libp2p-kad-dht/provider/stats"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// kuboNode is a Kubo repository and, after start, its daemon.
type kuboNode struct {
	t        testing.TB
	binary   string
	repoPath string
	id       peer.ID
	// extraEnv is added to the environment of every command.
	extraEnv []string
	daemon   *process
}

// newKuboNode creates, with stock Kubo, a repository whose daemon uses only loopback. The test
// profile disables bootstrap, AutoConf, AutoTLS, mDNS, delegated routers and port mapping.
func newKuboNode(t testing.TB, binary string, extraProfiles ...string) *kuboNode {
	node := &kuboNode{t: t, binary: stockBinary, repoPath: t.TempDir()}
	node.run("init", "--profile="+strings.Join(append(extraProfiles, "test"), ","))
	node.run("pin", "rm", node.run("pin", "ls", "--quiet")) // init pins an empty directory.
	node.binary = binary
	node.editConfig(func(c *config.Config) {
		c.Version.SwarmCheckEnabled = config.False
		// Kubo would otherwise announce the root of an import through its own DHT client.
		c.Import.FastProvideRoot = config.False
		require.NoError(t, node.id.UnmarshalText([]byte(c.Identity.PeerID)))
	})
	return node
}

func (n *kuboNode) editConfig(edit func(*config.Config)) {
	path := filepath.Join(n.repoPath, config.DefaultConfigFile)
	loaded, err := serialize.Load(path)
	require.NoError(n.t, err)
	edit(loaded)
	require.NoError(n.t, serialize.WriteConfigFile(path, loaded))
}

func (n *kuboNode) newCommand(args ...string) *exec.Cmd {
	command := newCommand(n.t.Context(), n.binary, args...)
	command.Env = append(append(command.Env, "IPFS_PATH="+n.repoPath, "IPFS_TELEMETRY=off"), n.extraEnv...)
	return command
}

func (n *kuboNode) run(args ...string) string { return n.runWithInput("", args...) }

func (n *kuboNode) runWithInput(input string, args ...string) string {
	return runCommand(n.t, n.newCommand(args...), input)
}

// requireFailure requires that the command fails and prints message.
func (n *kuboNode) requireFailure(message string, args ...string) {
	output, err := n.newCommand(args...).CombinedOutput()
	require.Error(n.t, err)
	require.Contains(n.t, string(output), message)
}

func (n *kuboNode) start(flags ...string) *kuboNode {
	n.daemon, _ = startProcess(n.t, n.newCommand(append([]string{"daemon"}, flags...)...), "Daemon is ready")
	return n
}

// getAddr returns the daemon's multiaddr, with its peer ID.
func (n *kuboNode) getAddr() string { return strings.Fields(n.run("id", "--format=<addrs>"))[0] }

func (n *kuboNode) connectTo(addr string) { n.run("swarm", "connect", addr) }

// addedFile is a file of fileBlockCount blocks.
type addedFile struct {
	content    string
	root, leaf cid.Cid
}

const (
	chunkSize      = 26 // the length of rand.Text
	fileBlockCount = 4
)

func (n *kuboNode) addFile(flags ...string) addedFile {
	content := rand.Text() + rand.Text() + rand.Text()
	root := n.runWithInput(content, append([]string{"add", "-Q", "--cid-version=1", fmt.Sprint("--chunker=size-", chunkSize)}, flags...)...)
	return addedFile{content, cid.MustParse(root), cid.MustParse(strings.Fields(n.run("refs", root))[0])}
}

// providerStats is the reply of `ipfs provide stat`. Keysweep is nil if Kubo's own provider runs.
type providerStats struct {
	Sweep    stats.Stats
	Keysweep *daemonStats
}

func (n *kuboNode) getProviderStats(t require.TestingT) (reply providerStats) {
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, n.newCommand("provide", "stat", "--enc=json"), "")), &reply))
	return reply
}

func (n *kuboNode) waitForKeyCount(expected int) {
	n.t.Helper()
	waitUntil(n.t, func(c *assert.CollectT) { require.EqualValues(c, expected, n.getProviderStats(c).Sweep.Schedule.Keys) })
}

// waitForStat waits until the output of `ipfs provide stat` matches pattern.
func (n *kuboNode) waitForStat(pattern string) {
	n.t.Helper()
	waitUntil(n.t, func(c *assert.CollectT) {
		require.Regexp(c, pattern, runCommand(c, n.newCommand("provide", "stat"), ""))
	})
}

func (n *kuboNode) countBlocks() int { return len(strings.Fields(n.run("refs", "local"))) }
