package httpapi

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/keyinput"
)

// minGuardedShrink is how many keys a sync's input may lack without allow_shrink, however few are saved.
const minGuardedShrink = 1000

// batchResponse is the body of a successful provide or remove.
type batchResponse struct {
	// Keys counts the keys of the request, repeats included.
	Keys int `json:"keys"`
}

// newBatchHandler returns a handler that parses the whole body and then calls apply once.
func (s *server) newBatchHandler(apply func(context.Context, ...multihash.Multihash) error) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if r.ContentLength > maxBatchBytes {
			return errBatchTooLarge
		}
		var keys []multihash.Multihash
		tiers := s.batchTiers
		for key, err := range readBodyKeys(w, r, http.MaxBytesReader(w, r.Body, maxBatchBytes), batchIdleTimeout) {
			if err != nil {
				return err
			}
			if len(keys) == maxBatchKeys {
				return errBatchTooLarge
			}
			if len(tiers) > 0 && len(keys) == tiers[0].keyCount {
				if err := tiers[0].limit.acquirePermit(r.Context()); err != nil {
					return err
				}
				defer tiers[0].limit.releasePermit()
				tiers = tiers[1:]
			}
			if len(keys) == cap(keys) {
				keys = slices.Grow(keys, len(keys)) // append grows a large slice by only a quarter, and so allocates five times its size.
			}
			keys = append(keys, key)
		}
		r.Body = http.NoBody // Tells writeError that the connection is reusable.
		if err := apply(r.Context(), keys...); err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, batchResponse{Keys: len(keys)})
	}
}

// readBodyKeys returns the keys of body, which reads r.Body. Its errors have a 4xx status.
func readBodyKeys(w http.ResponseWriter, r *http.Request, body io.Reader, idleTimeout time.Duration) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		isFirstKey := true
		for key, err := range keyinput.ReadLines(idleTimeoutReader{body, http.NewResponseController(w), idleTimeout}) {
			if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
				err = errBatchTooLarge
			} else if isFirstKey && isFormWithoutNewlines(r, err) {
				err = newStatusError(http.StatusBadRequest, "%w; curl -d @FILE strips newlines, so use --data-binary @FILE", err)
			} else if err != nil {
				err = statusError{err, http.StatusBadRequest}
			}
			if !yield(key, err) {
				return
			}
			isFirstKey = false
		}
	}
}

// isFormWithoutNewlines reports whether r has curl's default content type and lineErr is about an unterminated line.
func isFormWithoutNewlines(r *http.Request, lineErr error) bool {
	return r.Header.Get("Content-Type") == "application/x-www-form-urlencoded" &&
		(errors.Is(lineErr, keyinput.ErrTruncated) || errors.Is(lineErr, keyinput.ErrLineTooLong))
}

func (s *server) handleSync(w http.ResponseWriter, r *http.Request) error {
	if !s.syncMutex.TryLock() {
		return newStatusError(http.StatusConflict, "another sync is in progress")
	}
	defer s.syncMutex.Unlock()
	savedCount := s.node.Stats().Keys
	result, err := s.node.Sync(r.Context(), func(yield func(multihash.Multihash, error) bool) {
		var inputCount int64
		for key, err := range readBodyKeys(w, r, r.Body, syncIdleTimeout) {
			if !yield(key, err) || err != nil {
				return
			}
			inputCount++
		}
		if err := checkSyncSize(r, inputCount, savedCount); err != nil {
			yield(nil, err)
		}
	})
	if err != nil {
		return err
	}
	s.config.Logger.Info("sync finished", "added", result.Added, "removed", result.Removed, "unchanged", result.Unchanged)
	return writeJSON(w, http.StatusOK, result)
}

// checkSyncSize refuses input that is implausibly short. Size is the only
// evidence of a producer that failed between two lines.
func checkSyncSize(r *http.Request, inputCount, savedCount int64) error {
	query := r.URL.Query()
	isShrink := inputCount > 0 && savedCount-inputCount > max(inputCount, minGuardedShrink)
	switch {
	case inputCount == 0 && query.Get("allow_empty") != "true":
		return newStatusError(http.StatusUnprocessableEntity, "the input has no keys; to remove every saved key, use allow_empty=true")
	case isShrink && query.Get("allow_shrink") != "true":
		return newStatusError(http.StatusUnprocessableEntity,
			"the input has %d keys, less than half of the %d saved, and may be truncated; if it is complete, use allow_shrink=true",
			inputCount, savedCount)
	}
	return nil
}
