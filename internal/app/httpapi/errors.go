package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/keysweep/keysweep/internal/cluster/member"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/node"
)

// ErrKeysReadOnly is wrapped by the writes of a Node whose keys come from another source. The response is 409.
var ErrKeysReadOnly = errors.New("the node's keys cannot be changed through this API")

// ErrorResponse is the body of an error response.
type ErrorResponse struct {
	Error string `json:"error"`
	// Code identifies an error on which clients branch. It is empty for any other.
	Code string `json:"code,omitempty"`
	// Remedy is the action that resolves the error, if Code implies one.
	Remedy string `json:"remedy,omitempty"`
	// AppliedKeys counts the keys of a failed write that shards of a cluster have confirmed, and ChangedKeys those of them that it changed.
	AppliedKeys int64 `json:"applied_keys,omitzero"`
	ChangedKeys int64 `json:"changed_keys,omitzero"`
}

// GetCause returns the library's error for r.Code, or nil if the code is unknown.
func (r ErrorResponse) GetCause() error {
	for _, kind := range errorKinds {
		if r.Code != "" && r.Code == kind.code {
			return kind.cause
		}
	}
	return nil
}

func newErrorResponse(err error, kind errorKind) ErrorResponse {
	response := ErrorResponse{Error: err.Error(), Code: kind.code, Remedy: kind.remedy}
	if write, isWrite := errors.AsType[*router.WriteError](err); isWrite {
		response.AppliedKeys, response.ChangedKeys = write.AppliedKeys, write.ChangedKeys
	}
	return response
}

// errorKind is the response to the errors that wrap cause.
type errorKind struct {
	cause  error
	status int
	code   string
	// retryAfter is the Retry-After header, in seconds.
	retryAfter string
	remedy     string
}

// errorKinds lists each error before any that it wraps.
var errorKinds = []errorKind{
	{cause: router.ErrPartial, status: http.StatusServiceUnavailable, code: "partial", retryAfter: "1"},
	{cause: router.ErrUnavailable, status: http.StatusTooManyRequests, code: "shard-unavailable", retryAfter: "1"},
	{cause: router.ErrUnsupported, status: http.StatusNotImplemented, code: "unsupported"},
	{cause: ErrNoProvider, status: http.StatusBadRequest, code: "no-provider"},
	{cause: member.ErrCannotDrain, status: http.StatusConflict, code: "cannot-drain"},
	{cause: member.ErrCannotForce, status: http.StatusConflict, code: "cannot-force"},
	{cause: registry.ErrInvalidSplit, status: http.StatusBadRequest, code: "invalid-split"},
	{cause: node.ErrBacklog, status: http.StatusTooManyRequests, code: "backlog", retryAfter: "1"},
	{cause: node.ErrCapacity, status: http.StatusTooManyRequests, code: "capacity", retryAfter: "60", remedy: "remove keys, raise the node's limits or add a node"},
	{cause: node.ErrDiskFull, status: http.StatusTooManyRequests, code: "disk-full", retryAfter: "60", remedy: "free space on the node's disk"},
	{cause: node.ErrSyncInProgress, status: http.StatusConflict, code: "sync-in-progress"},
	{cause: node.ErrSyncStartLost, status: http.StatusConflict, code: "sync-start-lost", remedy: "the sync undid no call; repeat it with a current list"},
	{cause: node.ErrDatasetRemoved, status: http.StatusConflict, code: "dataset-removed"},
	{cause: node.ErrOverloaded, status: http.StatusTooManyRequests, code: "busy", retryAfter: "1"},
	{cause: node.ErrSyncEmpty, status: http.StatusUnprocessableEntity, code: "sync-empty", remedy: "if that is intended, use allow_empty=true"},
	{cause: node.ErrSyncShrink, status: http.StatusUnprocessableEntity, code: "sync-shrink", remedy: "if it is complete, use allow_shrink=true"},
	{cause: node.ErrNotOwner, status: http.StatusServiceUnavailable, code: "not-owner", retryAfter: "1", remedy: "call the owner, or list all nodes of the bucket in --api"},
	{cause: node.ErrStale, status: http.StatusServiceUnavailable, code: "stale"},
	{cause: node.ErrUnverified, status: http.StatusServiceUnavailable, code: "unverified", retryAfter: "1"},
	{cause: node.ErrOwnerActive, status: http.StatusConflict, code: "owner-active"},
	{cause: node.ErrInvalidKey, status: http.StatusBadRequest, code: "invalid-key"},
	{cause: ErrKeysReadOnly, status: http.StatusConflict, code: "keys-read-only"},
	{cause: node.ErrInvalidName, status: http.StatusBadRequest, code: "invalid-name"},
	{cause: node.ErrNoDataset, status: http.StatusNotFound, code: "no-dataset"},
	{cause: ErrInvalidDirectory, status: http.StatusBadRequest},
	{cause: node.ErrClosed, status: http.StatusServiceUnavailable},
	{cause: context.Canceled, status: http.StatusServiceUnavailable},
}

// statusError is an error with its HTTP status code.
type statusError struct {
	error
	code int
}

func newStatusError(code int, format string, args ...any) error {
	return statusError{fmt.Errorf(format, args...), code}
}

// classifyError returns the first of errorKinds that err wraps. A statusError overrides its status.
func classifyError(err error) errorKind {
	result := errorKind{status: http.StatusInternalServerError}
	explicit, hasStatus := errors.AsType[statusError](err)
	if hasStatus {
		err = explicit.error
	}
	for _, kind := range errorKinds {
		if errors.Is(err, kind.cause) {
			result = kind
			break
		}
	}
	if hasStatus {
		result.status = explicit.code
	}
	return result
}
