package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

// newSyncHandler returns the handler of a sync whose query parameters modify defaults.
func (s *server) newSyncHandler(defaults node.SyncOptions) handlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		options := defaults
		parameters := map[string]*bool{"allow_empty": &options.AllowEmpty, "allow_shrink": &options.AllowShrink}
		var trustsProxy bool
		if parameters["trust_proxy"] = &trustsProxy; !defaults.DryRun {
			parameters["dry_run"] = &options.DryRun
		}
		if err := parseBoolParameters(r, parameters); err != nil {
			return err
		} else if !trustsProxy && !options.DryRun && mayHaveBeenBuffered(r) && s.keyWrites.isRecent() {
			return errSyncBehindProxy
		}
		result, err := s.runSync(r.Context(), readBodyKeys(r, newBodyReader(w, r.Body, streamIdleTimeout)), options)
		if err != nil {
			return err
		}
		return writeJSON(w, http.StatusOK, result)
	}
}

func (s *server) runSync(ctx context.Context, keys keyinput.Stream, options node.SyncOptions) (node.SyncResult, error) {
	result, err := s.node.SyncKeys(ctx, keys, options)
	if errors.Is(err, node.ErrSyncEmpty) {
		err = fmt.Errorf("%w: it would remove all %d saved keys", err, result.Removed)
	}
	if err == nil {
		s.config.Logger.Info("sync finished", "dry_run", options.DryRun,
			"added", result.Added, "removed", result.Removed, "unchanged", result.Unchanged, "skipped", result.Skipped)
	}
	return result, err
}
