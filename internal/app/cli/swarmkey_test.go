package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/pnet"
	"github.com/multiformats/go-multiaddr"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/apitest"
)

var swarmKeyText = "/key/swarm/psk/1.0.0/\n/base16/\n" + strings.Repeat("ab", 32) + "\n"

func writeSwarmKey(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "swarm.key")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestNodeAnnouncesOnAPrivateNetwork(t *testing.T) {
	keyPath := writeSwarmKey(t, swarmKeyText)
	server := startPeer(t, t.TempDir(), loopbackMultiaddr, "--swarm-key", keyPath)
	node := startNode(t, "--data-dir", t.TempDir(), "--api", "127.0.0.1:0", "--listen", loopbackMultiaddr,
		"--bootstrap", server.getBootstrapAddr(), "--swarm-key", keyPath)

	requireResult(t, runCommand(t, apitest.FormatLines(apitest.NewKeys(1)), "provide", "--api", node.api), 0)

	client, err := apiclient.New(node.api, "")
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		verification, err := client.Verify(t.Context(), apitest.NewKeys(1)[0])
		require.NoError(collector, err)
		require.Equal(collector, 1, verification.Holders)
	}, time.Minute, 50*time.Millisecond)
	key, err := pnet.DecodeV1PSK(strings.NewReader(swarmKeyText))
	require.NoError(t, err)
	member, err := libp2p.New(libp2p.NoListenAddrs, libp2p.PrivateNetwork(key))
	require.NoError(t, err)
	defer member.Close()
	serverInfo, err := peer.AddrInfoFromString(server.getBootstrapAddr())
	require.NoError(t, err)
	require.NoError(t, member.Connect(t.Context(), *serverInfo), "a stock host with the key is a member")
}

func TestUnusableSwarmKeySettingsAreRefused(t *testing.T) {
	t.Setenv("KEYSWEEP_DATA_DIR", t.TempDir())
	t.Setenv("KEYSWEEP_LISTEN", loopbackMultiaddr)
	requireResult(t, runCommand(t, "", "peer", "--swarm-key", filepath.Join(t.TempDir(), "absent")), exitUsage, "--swarm-key", "no such file")
	result := runCommand(t, "", "peer", "--swarm-key", writeSwarmKey(t, "secret\n"))
	requireResult(t, result, exitUsage, "64 hexadecimal digits")
	require.NotContains(t, result.stderr, "secret")

	keyPath := writeSwarmKey(t, swarmKeyText)
	requireResult(t, runCommand(t, "", "peer", "--swarm-key", keyPath, "--listen", "/ip4/127.0.0.1/udp/0/quic-v1"), exitUsage, "expected a TCP address")

	flags := newPeerCommand(nil).Flags()
	require.NoError(t, flags.Set(swarmKeyFlag, keyPath))
	_, _, err := configurePrivateNetwork(flags, []string{aminoNetwork}, nil)
	require.ErrorContains(t, err, "the public network has no swarm key")
	defaultAddrs := []multiaddr.Multiaddr{multiaddr.StringCast("/ip4/0.0.0.0/tcp/1"), multiaddr.StringCast("/ip4/0.0.0.0/udp/1/quic-v1")}
	_, listenAddrs, err := configurePrivateNetwork(flags, nil, defaultAddrs)
	require.NoError(t, err)
	require.Equal(t, defaultAddrs[:1], listenAddrs)
}
