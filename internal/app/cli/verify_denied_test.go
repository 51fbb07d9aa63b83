package cli

import (
	"context"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

// announcedNode is a node whose peers return a record for every saved key.
type announcedNode struct{ *node.Node }

func (n announcedNode) Verify(ctx context.Context, key multihash.Multihash) (node.Verification, error) {
	status, err := n.KeyStatus(ctx, key)
	return node.Verification{ClosestPeers: 20, Findable: status.Saved}, err
}

func TestVerifyCanSkipDeniedKeys(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(4)
	serveFakeNode(t, announcedNode{node})
	require.NoError(t, node.Provide(t.Context(), keys[:3]...))
	_, err := node.Deny(t.Context(), keys[:1])
	require.NoError(t, err)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:3]), "verify", "-"), exitCheckFailed)
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:3]), "verify", "--skip-denied", "-"), 0, "skipped 1 denied key")
	requireResult(t, runCommand(t, apitest.FormatLines(keys[:1]), "verify", "--skip-denied", "-"), 0, "skipped 1 denied key")
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "verify", "--skip-denied", "-"), exitCheckFailed)
	requireResult(t, runCommand(t, "", "verify", "--skip-denied", keys[0].B58String()), exitUsage, "--skip-denied")
}
