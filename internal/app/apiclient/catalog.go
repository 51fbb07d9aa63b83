package apiclient

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/node"
)

func formatDatasetRequest(name string, options node.DatasetOptions) (method, path string) {
	if method = http.MethodPost; options.Replace {
		method = http.MethodPut
	}
	query := url.Values{"name": {name}, "version": {options.Version}, "allow_empty": {strconv.FormatBool(options.AllowEmpty)}}
	if options.SavedOnly {
		query.Set("saved_only", "true")
	}
	return method, "/v1/dataset?" + query.Encode()
}

// PutDataset streams keys to the dataset name, as Sync streams them.
func (c *Client) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (node.DatasetResult, error) {
	method, path := formatDatasetRequest(name, options)
	ctx = callid.Start(ctx)
	return repeatUpload(ctx, c, func(bool) (node.DatasetResult, error) {
		return streamKeys[node.DatasetResult](ctx, c, method, path, keys, func(body io.Writer, keys keyinput.Stream) error {
			err := writeLines(body, keys)
			if lastLine := httpapi.FormatReplacementLimit(options.MaxReplacedKeys); err == nil && lastLine != "" {
				_, err = io.WriteString(body, lastLine)
			}
			return err
		})
	})
}

// PutDatasetKeys is PutDataset for keys in memory. It reuses connections.
func (c *Client) PutDatasetKeys(ctx context.Context, name string, keys []multihash.Multihash, options node.DatasetOptions) (node.DatasetResult, error) {
	method, path := formatDatasetRequest(name, options)
	return fetchJSON[node.DatasetResult](ctx, c, method, path, encodeKeys(keys, httpapi.FormatReplacementLimit(options.MaxReplacedKeys)))
}

// RemoveDataset succeeds once the node has removed the keys that only the dataset name held.
func (c *Client) RemoveDataset(ctx context.Context, name string) (node.DatasetResult, error) {
	return fetchJSON[node.DatasetResult](ctx, c, http.MethodDelete, "/v1/dataset?name="+url.QueryEscape(name), nil)
}

// Datasets returns the datasets whose names start with prefix, in no order.
func (c *Client) Datasets(ctx context.Context, prefix string) iter.Seq2[node.Dataset, error] {
	listing := fetchJSONLines[node.Dataset](ctx, c, "/v1/datasets?prefix="+url.QueryEscape(prefix))
	return resumeListing(ctx, c, listing, filterByName(func(dataset node.Dataset) string { return dataset.Name }))
}

// DatasetKeys returns the keys of the dataset name, in no order.
func (c *Client) DatasetKeys(ctx context.Context, name string) keyinput.Stream {
	return c.fetchKeys(ctx, "/v1/dataset/keys?name="+url.QueryEscape(name))
}

// Prioritize makes the node announce the saved ones of keys ahead of a backlog.
func (c *Client) Prioritize(ctx context.Context, keys []multihash.Multihash) error {
	_, err := postKeys[struct{}](ctx, c, "/v1/prioritize", keys)
	return err
}

// Deny succeeds once the node has removed and denied all keys.
func (c *Client) Deny(ctx context.Context, keys []multihash.Multihash) (node.DenyResult, error) {
	return postKeys[node.DenyResult](ctx, c, "/v1/deny", keys)
}

// Allow ends the denial of keys.
func (c *Client) Allow(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error) {
	return postKeys[node.AllowResult](ctx, c, "/v1/allow", keys)
}

// Denials returns the denied keys, in no order.
func (c *Client) Denials(ctx context.Context) iter.Seq2[httpapi.DeniedKey, error] {
	listing := fetchJSONLines[httpapi.DeniedKey](ctx, c, "/v1/denials")
	return resumeListing(ctx, c, listing, filterByName(func(denied httpapi.DeniedKey) string { return denied.CID }))
}

// Resend makes the node send the records of the saved ones of keys again.
func (c *Client) Resend(ctx context.Context, keys []multihash.Multihash) (node.ResendResult, error) {
	return postKeys[node.ResendResult](ctx, c, "/v1/resend", keys)
}

// ResendAll makes the node send every record again.
func (c *Client) ResendAll(ctx context.Context) error {
	_, err := fetchJSON[struct{}](ctx, c, http.MethodPost, "/v1/resend-all", nil)
	return err
}

// fetchJSONLines returns the objects of a response. It ends with an error if the response is incomplete.
func fetchJSONLines[T any](ctx context.Context, client *Client, path string) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		body, err := client.sendRequest(ctx, http.MethodGet, path, nil)
		if err != nil {
			yield(*new(T), err)
			return
		}
		defer body.Close()
		for decoder := json.NewDecoder(body); ; {
			var value T
			if err := decoder.Decode(&value); errors.Is(err, io.EOF) {
				return
			} else if err != nil {
				yield(value, listingError{client.newNoResponseError(err)})
				return
			} else if !yield(value, nil) {
				return
			}
		}
	}
}
