package apiclient

import (
	"context"
	"fmt"
	"net/http"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// Resume ends the node's staleness.
func (c *Client) Resume(ctx context.Context, options node.ResumeOptions) (node.ResumeResult, error) {
	return fetchJSON[node.ResumeResult](ctx, c, http.MethodPost, fmt.Sprintf("/v1/resume?take_over=%t", options.TakeOver), nil)
}

// CountFindable counts keys by what the node's ledger says about them.
func (c *Client) CountFindable(ctx context.Context, keys []multihash.Multihash) (node.FindableCounts, error) {
	return postKeys[node.FindableCounts](ctx, c, "/v1/findable", keys)
}
