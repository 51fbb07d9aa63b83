package apiclient

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/callid"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
)

const maxErrorBodyBytes = 64 << 10

// ErrNoResponse is wrapped by the error for a request without a complete
// response. The request may or may not have taken effect.
var ErrNoResponse = errors.New("no complete response")

// StatusError is a response with a status other than 200. It wraps the library's error, if the response names one.
type StatusError struct {
	Code int
	Body httpapi.ErrorResponse
	// RetryAfter is the Retry-After header, or 0 without one.
	RetryAfter time.Duration
}

func (e *StatusError) Error() string { return fmt.Sprintf("%s (HTTP %d)", e.Body.Error, e.Code) }

// Unwrap returns ErrNoResponse for the statuses with which a proxy reports that, and the node itself never responds.
func (e *StatusError) Unwrap() error {
	if e.Code == http.StatusBadGateway || e.Code >= http.StatusGatewayTimeout {
		return ErrNoResponse
	}
	return e.Body.GetCause()
}

// IsOutcomeUnknown reports whether a provide or remove that failed with err may have taken effect.
func IsOutcomeUnknown(err error) bool {
	status, hasStatus := errors.AsType[*StatusError](err)
	return IsFailover(err) || hasStatus && status.Code == http.StatusInternalServerError
}

// IsDialError reports whether the last attempt of the request that failed with err had no connection, and so sent nothing.
func IsDialError(err error) bool {
	operation, isNetworkError := errors.AsType[*net.OpError](err)
	return isNetworkError && operation.Op == "dial"
}

// sendRequest returns the body of a 200 response, which the caller closes.
func (c *Client) sendRequest(ctx context.Context, method, path string, body io.Reader) (io.ReadCloser, error) {
	if c.replicas != nil {
		return c.sendToOwner(ctx, method, path, body)
	}
	request, err := http.NewRequestWithContext(ctx, method, c.baseURL+c.addProvider(path), body)
	if err != nil {
		return nil, err
	}
	if request.URL.Query().Has("packed") {
		request.Header.Set("Content-Type", "application/octet-stream")
	} else if body != nil {
		request.Header.Set("Content-Type", "text/plain")
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if !c.deadline.IsZero() {
		deadline.Set(request.Header, deadline.Header, c.deadline)
	}
	if method != http.MethodGet {
		callid.SetHeaders(ctx, request.Header)
	}
	route, _, _ := strings.Cut(path, "?")
	if httpapi.IsListingPath(route) {
		request.Header.Set(httpapi.EndMarkerHeader, "true")
	}
	if _, isStream := body.(*io.PipeReader); isStream && c.mayRepeatInput == nil {
		request.Header.Set(httpapi.LongWaitHeader, "true")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, c.newNoResponseError(errors.Unwrap(err)) // *url.Error would repeat the URL.
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readStatusError(response)
	}
	if httpapi.IsListingPath(route) {
		return requireEndMarker(response), nil
	}
	// Reading the body here makes a failure within it one of the request, which a failover repeats.
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return nil, c.newNoResponseError(err)
	}
	return io.NopCloser(bytes.NewReader(content)), nil
}

func (c *Client) newNoResponseError(cause error) error {
	return fmt.Errorf("%w from %s: %w", ErrNoResponse, RedactAddress(c.baseURL), cause)
}

func readStatusError(response *http.Response) *StatusError {
	// A proxy's response may have neither a JSON body nor Retry-After.
	body := httpapi.ErrorResponse{Error: http.StatusText(response.StatusCode)}
	_ = json.NewDecoder(io.LimitReader(response.Body, maxErrorBodyBytes)).Decode(&body)
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
	return &StatusError{response.StatusCode, body, time.Duration(seconds) * time.Second}
}

func fetchJSON[T any](ctx context.Context, client *Client, method, path string, requestBody io.Reader) (T, error) {
	var result T
	body, err := client.sendRequest(ctx, method, path, requestBody)
	if err != nil {
		return result, err
	}
	defer body.Close()
	if err := json.NewDecoder(body).Decode(&result); err != nil {
		return result, client.newNoResponseError(err)
	}
	return result, nil
}

func (c *Client) fetchKeys(ctx context.Context, path string) keyinput.Stream {
	return func(yield func(multihash.Multihash, error) bool) {
		body, err := c.sendRequest(ctx, http.MethodGet, path, nil)
		if err != nil {
			yield(nil, err)
			return
		}
		defer body.Close()
		for key, err := range keyinput.ReadLines(body) {
			if incomplete, ok := errors.AsType[keyinput.IncompleteError](err); ok {
				err = listingError{c.newNoResponseError(errors.New(incomplete.Cause))}
			} else if err != nil {
				err = listingError{c.newNoResponseError(err)}
			}
			if !yield(key, err) {
				return
			}
		}
	}
}
