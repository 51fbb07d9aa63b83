package httpapi

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"iter"
	"math"
	"net/http"
	"net/url"
	"strings"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// maxDatasetUploads bounds the requests that each hold one batch of a dataset's keys. It leaves room beside the 64 of a sync from a bucket.
const maxDatasetUploads = 96

// CatalogNode is the part of node.Node that serves datasets, denials and resends. A Node that lacks it has no such routes.
type CatalogNode interface {
	PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (node.DatasetResult, error)
	RemoveDataset(ctx context.Context, name string) (node.DatasetResult, error)
	Datasets(ctx context.Context) iter.Seq2[node.Dataset, error]
	Prioritize(ctx context.Context, keys []multihash.Multihash) error
	Deny(ctx context.Context, keys []multihash.Multihash) (node.DenyResult, error)
	Allow(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error)
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
	Resend(ctx context.Context, keys []multihash.Multihash) (node.ResendResult, error)
	ResendAll(ctx context.Context) error
	DatasetKeys(ctx context.Context, name string) keyinput.Stream
}

var _ CatalogNode = (*node.Node)(nil)

// DeniedKey is a line of GET /v1/denials.
type DeniedKey struct {
	CID string `json:"cid"`
	node.Denial
}

type catalogServer struct {
	*server
	catalog CatalogNode
	uploads *datasetUploads
}

// addCatalogRoutes adds the routes of CatalogNode to routes, and returns routes.
func (s *server) addCatalogRoutes(routes map[string]handlerFunc) map[string]handlerFunc {
	node, hasCatalog := s.node.(CatalogNode)
	if !hasCatalog {
		return routes
	}
	c := catalogServer{s, node, &datasetUploads{limit: make(concurrencyLimit, maxDatasetUploads)}}
	routes["PUT /v1/dataset"], routes["POST /v1/dataset"], routes["DELETE /v1/dataset"] = c.handlePutDataset, c.handlePutDataset, c.handleRemoveDataset
	routes["GET /v1/datasets"] = newListingHandler(c.handleDatasets)
	routes["GET /v1/dataset/keys"] = newListingHandler(c.handleDatasetKeys)
	routes["GET /v1/denials"] = newListingHandler(c.handleDenials)
	routes["POST /v1/deny"], routes["POST /v1/allow"] = newBatchHandler(s, node.Deny), newBatchHandler(s, node.Allow)
	routes["POST /v1/resend"], routes["POST /v1/resend-all"] = newBatchHandler(s, node.Resend), c.handleResendAll
	routes["POST /v1/prioritize"] = newBatchHandler(s, func(ctx context.Context, keys []multihash.Multihash) (struct{}, error) {
		return struct{}{}, node.Prioritize(ctx, keys)
	})
	return routes
}

// newBatchHandler returns the handler of a route without parameters that passes the keys of its body to apply.
func newBatchHandler[T any](s *server, apply func(context.Context, []multihash.Multihash) (T, error)) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := parseBoolParameters(r, nil); err != nil {
			return err
		}
		return s.applyBatch(w, r, func(keys []multihash.Multihash) (any, error) { return apply(r.Context(), keys) })
	}
}

// parseParameters is parseBoolParameters for a route that also has the text parameters texts.
func parseParameters(r *http.Request, texts map[string]*string, bools map[string]*bool) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "invalid query: %w", err)
	}
	for name, target := range texts {
		if len(query[name]) > 1 {
			return newStatusError(http.StatusBadRequest, "parameter %s has %d values, expected 1", name, len(query[name]))
		}
		*target = query.Get(name)
		delete(query, name)
	}
	return parseBoolParameters(&http.Request{URL: &url.URL{RawQuery: query.Encode()}}, bools)
}

func (c catalogServer) handlePutDataset(w http.ResponseWriter, r *http.Request) error {
	var name, selection string
	var allowShrink bool
	options := node.DatasetOptions{Replace: r.Method == http.MethodPut, MaxReplacedKeys: new(int64(math.MaxInt64))}
	if err := parseParameters(r, map[string]*string{"name": &name, "version": &options.Version, "select": &selection},
		map[string]*bool{"allow_empty": &options.AllowEmpty, "allow_shrink": &allowShrink, "saved_only": &options.SavedOnly}); err != nil {
		return err
	}
	var roots keyinput.RootList
	var keyCount int64
	inputOptions := keyinput.Options{OnRoot: roots.AddRoot, OnComment: func(text string) { parseReplacementLimit(text, options.MaxReplacedKeys) }}
	if err := inputOptions.Select.Set(cmp.Or(selection, keyinput.SelectAll.String())); err != nil {
		return statusError{err, http.StatusBadRequest}
	} else if !allowShrink {
		inputOptions.OnMissingRoot = func(multihash.Multihash, error) { *options.MaxReplacedKeys = keyCount }
	}
	return c.uploads.runUpload(w, r, name, inputOptions, func(ctx context.Context, keys keyinput.Stream) error {
		result, err := c.catalog.PutDataset(ctx, name, func(yield func(multihash.Multihash, error) bool) {
			keys(func(key multihash.Multihash, err error) bool {
				keyCount++
				return yield(key, err)
			})
		}, options)
		if err == nil && result.Added > 0 && len(roots) > 0 {
			err = c.catalog.Prioritize(ctx, roots)
		}
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, result)
	})
}

func (c catalogServer) handleRemoveDataset(w http.ResponseWriter, r *http.Request) error {
	var name string
	if err := parseParameters(r, map[string]*string{"name": &name}, nil); err != nil {
		return err
	}
	result, err := c.catalog.RemoveDataset(r.Context(), name)
	if err != nil {
		return err
	}
	c.config.Logger.Info("dataset removed", "name", name, "removed_keys", result.Removed)
	return writeJSON(w, http.StatusOK, result)
}

func (c catalogServer) handleResendAll(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	if err := c.catalog.ResendAll(r.Context()); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (c catalogServer) handleDatasets(w http.ResponseWriter, r *http.Request) error {
	var prefix string
	if err := parseParameters(r, map[string]*string{"prefix": &prefix}, nil); err != nil {
		return err
	}
	return c.writeJSONLines(w, r, func(yield func(any, error) bool) {
		for dataset, err := range c.catalog.Datasets(r.Context()) {
			if (err != nil || strings.HasPrefix(dataset.Name, prefix)) && !yield(dataset, err) {
				return
			}
		}
	})
}

func (c catalogServer) handleDatasetKeys(w http.ResponseWriter, r *http.Request) error {
	var name string
	if err := parseParameters(r, map[string]*string{"name": &name}, nil); err != nil {
		return err
	}
	return c.writeKeys(w, r, c.catalog.DatasetKeys(r.Context(), name))
}

func (c catalogServer) handleDenials(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	return c.writeJSONLines(w, r, func(yield func(any, error) bool) {
		for denied, err := range c.catalog.Denials(r.Context()) {
			if !yield(DeniedKey{keyinput.FormatKey(denied.Key), denied.Denial}, err) {
				return
			}
		}
	})
}

// writeJSONLines streams one JSON object a line. If values fails after the first, it aborts the response, as writeKeys does.
func (s *server) writeJSONLines(w http.ResponseWriter, r *http.Request, values iter.Seq2[any, error]) error {
	w.Header().Set("Content-Type", "application/x-ndjson")
	buffered, isStarted := bufio.NewWriter(w), false
	encoder := json.NewEncoder(buffered)
	for value, err := range values {
		if err == nil {
			isStarted, err = true, encoder.Encode(value)
		}
		if err != nil && !isStarted {
			return err
		} else if err != nil {
			s.logFailure(r, err)
			panic(http.ErrAbortHandler)
		}
	}
	_ = buffered.Flush() // An error means that the client is gone.
	return nil
}
