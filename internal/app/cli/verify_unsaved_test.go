package cli

import (
	"context"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/node"
)

// unexpiredRecordsNode is a node whose peers return a record for every key.
type unexpiredRecordsNode struct{ apitest.Node }

func (*unexpiredRecordsNode) Verify(context.Context, multihash.Multihash) (node.Verification, error) {
	return node.Verification{ClosestPeers: 20, Holders: 20, Findable: true}, nil
}

func TestVerifyOfOneKeyRequiresItToBeSaved(t *testing.T) {
	node, keys := &unexpiredRecordsNode{}, apitest.NewKeys(2)
	node.UpdateKeys(keys[:1], nil)
	serveFakeNode(t, node)
	requireResult(t, runCommand(t, "", "verify", keys[0].B58String()), 0)
	requireResult(t, runCommand(t, "", "verify", keys[1].B58String()), exitCheckFailed, "the key is not saved")
}
