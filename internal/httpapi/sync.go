package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/keysweep/keysweep"
)

// newSyncHandler returns the handler of a sync whose query parameters modify defaults.
func (s *server) newSyncHandler(defaults keysweep.SyncOptions) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		options := defaults
		parameters := map[string]*bool{"allow_empty": &options.AllowEmpty, "allow_shrink": &options.AllowShrink}
		if !defaults.DryRun {
			parameters["dry_run"] = &options.DryRun
		}
		if err := parseBoolParameters(r, parameters); err != nil {
			return err
		}
		result, err := s.node.SyncKeys(r.Context(), readBodyKeys(r, newBodyReader(w, r.Body, streamIdleTimeout)), options)
		if errors.Is(err, keysweep.ErrSyncEmpty) {
			err = fmt.Errorf("%w: it would remove all %d saved keys", err, result.Removed)
		}
		if err != nil {
			return err
		}
		s.config.Logger.Info("sync finished", "dry_run", options.DryRun,
			"added", result.Added, "removed", result.Removed, "unchanged", result.Unchanged, "skipped", result.Skipped)
		return writeJSON(w, http.StatusOK, result)
	}
}
