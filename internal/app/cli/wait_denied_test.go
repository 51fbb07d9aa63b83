package cli

import (
	"context"
	"testing"

	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

// findableNode is a node whose saved keys are all findable.
type findableNode struct{ *node.Node }

func (n findableNode) CountFindable(ctx context.Context, keys []multihash.Multihash) (node.FindableCounts, error) {
	counts, err := n.Node.CountFindable(ctx, keys)
	return node.FindableCounts{Findable: counts.Findable + counts.Pending, Absent: counts.Absent}, err
}

func TestProvideWaitCanSkipDeniedKeys(t *testing.T) {
	node, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(3)
	serveFakeNode(t, findableNode{node})
	_, err := node.Deny(t.Context(), keys[:1])
	require.NoError(t, err)
	requireResult(t, runCommand(t, apitest.FormatLines(keys), "provide", "--wait", "1m"), exitCheckFailed, "removed or denied")
	for _, input := range [][]multihash.Multihash{keys, keys[:1]} {
		requireResult(t, runCommand(t, apitest.FormatLines(input), "provide", "--wait", "1m", "--skip-denied"), 0, "skipped 1 denied key")
	}
}
