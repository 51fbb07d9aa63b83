package httpapi

import (
	"context"
	"net/http"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/node"
)

// ownerNode is the part of node.Node that moves an identity or its keys between machines.
type ownerNode interface {
	Resume(ctx context.Context, options node.ResumeOptions) (node.ResumeResult, error)
	CountFindable(ctx context.Context, keys []multihash.Multihash) (node.FindableCounts, error)
}

func (s *server) handleResume(w http.ResponseWriter, r *http.Request) error {
	var options node.ResumeOptions
	if err := parseBoolParameters(r, map[string]*bool{"take_over": &options.TakeOver}); err != nil {
		return err
	}
	result, err := s.node.(ownerNode).Resume(r.Context(), options)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, result)
}

func (s *server) handleCountFindable(w http.ResponseWriter, r *http.Request) error {
	if err := parseBoolParameters(r, nil); err != nil {
		return err
	}
	return s.applyBatch(w, r, func(keys []multihash.Multihash) (any, error) {
		return s.node.(ownerNode).CountFindable(r.Context(), keys)
	})
}
