package denylist

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"
)

const (
	// maxListBytes holds about 4 million hashed rules.
	maxListBytes    = 256 << 20
	downloadTimeout = 5 * time.Minute
)

var errNotModified = errors.New("the denylist is unchanged")

// Source is the path or the HTTP URL of a denylist.
type Source struct {
	Location string
	etag     string
}

func (s *Source) isURL() bool {
	return strings.HasPrefix(s.Location, "http://") || strings.HasPrefix(s.Location, "https://")
}

// String leaves out the credentials and the query of a URL.
func (s *Source) String() string {
	if !s.isURL() {
		return s.Location
	} else if parsed, err := url.Parse(s.Location); err == nil {
		return parsed.Scheme + "://" + parsed.Host + parsed.Path
	}
	return "an invalid URL"
}

// ReadContent returns the whole list. A later call may fail with errNotModified.
func (s *Source) ReadContent(ctx context.Context) (content []byte, err error) {
	if s.isURL() {
		content, err = s.download(ctx)
	} else if file, openErr := os.Open(s.Location); openErr != nil {
		err = errors.Unwrap(openErr)
	} else {
		defer file.Close()
		content, err = readBounded(file)
	}
	if urlErr, hasURL := errors.AsType[*url.Error](err); hasURL {
		err = urlErr.Err
	}
	if err != nil {
		return nil, fmt.Errorf("read denylist %v: %w", s, err)
	}
	return content, nil
}

func (s *Source) download(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.Location, nil)
	if err != nil {
		return nil, err
	} else if s.etag != "" {
		request.Header.Set("If-None-Match", s.etag)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotModified && s.etag != "" {
		return nil, errNotModified
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("the server returned status %d", response.StatusCode)
	}
	content, err := readBounded(response.Body)
	if err == nil {
		s.etag = response.Header.Get("ETag")
	}
	return content, err
}

func readBounded(input io.Reader) ([]byte, error) {
	content, err := io.ReadAll(io.LimitReader(input, maxListBytes+1))
	if len(content) > maxListBytes {
		return nil, fmt.Errorf("it has more than %d bytes", maxListBytes)
	}
	return content, err
}
