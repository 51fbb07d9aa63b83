package httpapi

import (
	"errors"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// ignoredLinesHeader counts the header lines of a request body, and its comments that contain a CID.
const ignoredLinesHeader = "Keysweep-Ignored-Lines"

// maxPooledKeys is the length of the longest list that keyLists keeps.
const maxPooledKeys = 1 << 17

// keyLists holds the emptied *[]multihash.Multihash values of bulk provides. New lists would be a seventh of the garbage of a load.
var keyLists = sync.Pool{New: func() any { return new([]multihash.Multihash) }}

// provideResponse and removeResponse add to a result the number of keys in the request, repeats included.
type (
	provideResponse struct {
		Keys int `json:"keys"`
		node.ProvideResult
	}
	removeResponse struct {
		Keys int `json:"keys"`
		node.RemoveResult
	}
)

func (s *server) handleProvide(w http.ResponseWriter, r *http.Request) error {
	var options node.ProvideOptions
	if err := parseBoolParameters(r, map[string]*bool{"priority": &options.Priority}); err != nil {
		return err
	}
	return s.applyBatch(w, r, func(keys []multihash.Multihash) (any, error) {
		result, err := s.node.ProvideKeys(r.Context(), keys, options)
		if err == nil && len(keys) > budgetStepKeys && len(keys) <= maxPooledKeys {
			clear(keys)
			keyLists.Put(new(keys[:0]))
		}
		return provideResponse{len(keys), result}, err
	})
}

func (s *server) handleRemove(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	return s.applyBatch(w, r, func(keys []multihash.Multihash) (any, error) {
		result, err := s.node.RemoveKeys(r.Context(), keys)
		return removeResponse{len(keys), result}, err
	})
}

// applyBatch parses the whole body, calls apply once, and responds with its result.
func (s *server) applyBatch(w http.ResponseWriter, r *http.Request, apply func([]multihash.Multihash) (any, error)) error {
	if r.ContentLength > maxBatchBytes {
		return errBatchTooLarge
	}
	var keys []multihash.Multihash
	holder := &reservation{body: newBodyReader(w, http.MaxBytesReader(w, r.Body, maxBatchBytes), batchIdleTimeout)}
	budget := s.keyBudget.selectValue(r.Context())
	defer budget.releaseKeys(holder)
	for key, err := range readBodyKeysWithOptions(r, holder.body, keyinput.ReadText, keyinput.Options{MaxTextBytes: maxBatchBytes}) {
		if err != nil {
			return err
		}
		if len(keys) == maxBatchKeys {
			return errBatchTooLarge
		}
		if len(keys) > 0 && len(keys)%budgetStepKeys == 0 {
			if err := budget.reserveStep(r.Context(), holder); err != nil {
				return err
			}
		}
		if len(keys) == budgetStepKeys {
			keys = append(*keyLists.Get().(*[]multihash.Multihash), keys...)
		}
		if len(keys) == cap(keys) {
			keys = slices.Grow(keys, len(keys)) // append grows a large slice by only a quarter, and so allocates five times its size.
		}
		keys = append(keys, key)
	}
	r.Body = http.NoBody // Tells writeError that the connection is reusable.
	result, err := apply(keys)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, result)
}

// readBodyKeys returns the keys of body, which reads r.Body. Its errors have a 4xx status.
func readBodyKeys(r *http.Request, body *bodyReader) keyinput.Stream {
	return readBodyKeysWithOptions(r, body, keyinput.ReadText, keyinput.Options{})
}

// readBodyKeysWithOptions is readBodyKeys by read, with options, of which it sets OnIgnoredLines.
func readBodyKeysWithOptions(r *http.Request, body *bodyReader, read func(io.Reader, keyinput.Options) keyinput.Stream, options keyinput.Options) keyinput.Stream {
	options.OnIgnoredLines = func(ignored keyinput.IgnoredLines) {
		body.responseHeader.Set(ignoredLinesHeader, strconv.Itoa(ignored.Header+ignored.Comments))
	}
	return func(yield func(multihash.Multihash, error) bool) {
		isFirstKey := true
		for key, err := range read(body, options) {
			if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
				err = errBatchTooLarge
			} else if isFirstKey && isFormWithoutNewlines(r, err) {
				err = newStatusError(http.StatusBadRequest, "%w; curl -d @FILE strips newlines, so use --data-binary @FILE", err)
			} else if err != nil && !errors.Is(err, errUploadEvicted) {
				err = statusError{err, http.StatusBadRequest}
			}
			if !yield(key, err) || err != nil {
				return
			}
			isFirstKey = false
		}
		// The socket's buffers deliver a complete body long after its client has left.
		if err := checkConnection(r); err != nil {
			yield(nil, statusError{err, http.StatusBadRequest})
		}
	}
}

// isFormWithoutNewlines reports whether r has curl's default content type and lineErr is about an unterminated line.
func isFormWithoutNewlines(r *http.Request, lineErr error) bool {
	return r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" &&
		(errors.Is(lineErr, keyinput.ErrTruncated) || errors.Is(lineErr, keyinput.ErrLineTooLong))
}
