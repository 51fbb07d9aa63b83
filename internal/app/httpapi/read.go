package httpapi

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

func newValueHandler[T any](getValue func() T) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := parseBoolParameters(r, nil); err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, getValue())
	}
}

// newKeyHandler returns a handler that responds with the result of query for the key in the path.
func newKeyHandler[T any](query func(context.Context, multihash.Multihash) (T, error)) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := parseBoolParameters(r, nil); err != nil {
			return err
		}
		key, err := keyinput.ParseReference(r.PathValue("cid"))
		if err != nil {
			return err
		}
		result, err := query(r.Context(), key)
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, result)
	}
}

func (s *server) verifyKey(ctx context.Context, key multihash.Multihash) (node.Verification, error) {
	limit := s.verifyLimit.selectValue(ctx)
	if err := limit.acquirePermit(ctx); err != nil {
		return node.Verification{}, err
	}
	defer limit.releasePermit()
	return s.node.Verify(ctx, key)
}

func (s *server) handleSample(w http.ResponseWriter, r *http.Request) error {
	var parameter string
	if err := parseParameters(r, map[string]*string{"count": &parameter}, nil); err != nil {
		return err
	}
	count, err := strconv.Atoi(parameter)
	if err != nil || count < 1 || count > MaxSampleKeys {
		return newStatusError(http.StatusBadRequest, "parameter count is %q, must be between 1 and %d", parameter, MaxSampleKeys)
	}
	keys, err := s.node.SampleKeys(r.Context(), count)
	if err != nil {
		return err
	}
	var body []byte
	for _, key := range keys {
		body = append(keyinput.AppendKey(body, key), '\n')
	}
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	_, _ = w.Write(body) // One write, so that writeTimeout bounds the whole response.
	return nil
}

// listKeys returns the saved keys, and then an error if the disk has lost some. Syncing that list would make the loss permanent.
func (s *server) listKeys(ctx context.Context) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		for key, err := range s.node.Keys(ctx) {
			if !yield(key, err) || err != nil {
				return
			}
		}
		if damage := s.node.Stats().Damage; len(damage) > 0 {
			yield(nil, fmt.Errorf("the disk has lost keys in the range %s; sync the complete list from its source", damage[0].Positions))
		}
	}
}

func (s *server) handleKeys(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	return s.writeKeys(w, r, s.listKeys(r.Context()))
}

// writeKeys streams keys. If they fail after the status line, it aborts the
// response without the final chunk, which every HTTP/1.1 client reports as an error.
func (s *server) writeKeys(w http.ResponseWriter, r *http.Request, keys keyinput.Stream) error {
	w.Header().Set("Content-Type", "text/plain; charset=utf-8")
	keyCount, err := keyinput.WriteLines(w, keys)
	if err != nil && keyCount > 0 {
		s.logFailure(r, err)
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}
	return err
}
