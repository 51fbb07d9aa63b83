package cli

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	exitFailure     = 1
	exitUsage       = 2
	exitCheckFailed = 3
	exitUnavailable = 4
	exitInterrupted = 130
)

const exitCodeHelp = `Exit codes:
  0    success
  1    failure
  2    invalid arguments, settings or input
  3    a key is not saved (status) or fails a check (verify, provide --wait, plan),
       or a dataset does not exist
  4    the node did not respond, or refused keys (backlog, capacity or disk)
  130  interrupted`

// exitError is an error with its exit code.
type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

func newExitError(code int, format string, args ...any) error {
	return exitError{fmt.Errorf(format, args...), code}
}

func getExitCode(err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.code
	}
	if errors.Is(err, apiclient.ErrNoResponse) || errors.Is(err, node.ErrSyncStartLost) {
		return exitUnavailable
	}
	if status, ok := errors.AsType[*apiclient.StatusError](err); ok {
		switch status.Code {
		case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden, http.StatusUnprocessableEntity:
			return exitUsage
		case http.StatusTooManyRequests, http.StatusServiceUnavailable:
			return exitUnavailable
		}
	}
	return exitFailure
}
