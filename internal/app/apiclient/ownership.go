package apiclient

import (
	"context"
	"fmt"
	"net/http"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep"
)

// Resume ends the node's staleness.
func (c *Client) Resume(ctx context.Context, options keysweep.ResumeOptions) (keysweep.ResumeResult, error) {
	return fetchJSON[keysweep.ResumeResult](ctx, c, http.MethodPost, fmt.Sprintf("/v1/resume?take_over=%t", options.TakeOver), nil)
}

// CountFindable counts keys by what the node's ledger says about them.
func (c *Client) CountFindable(ctx context.Context, keys []multihash.Multihash) (keysweep.FindableCounts, error) {
	return postKeys[keysweep.FindableCounts](ctx, c, "/v1/findable", keys)
}
