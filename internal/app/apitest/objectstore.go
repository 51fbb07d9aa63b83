package apitest

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// BucketName is the only bucket of an ObjectStore.
const BucketName = "archive"

// ObjectStore serves the files of a directory as a read-only S3 bucket, with faults on request.
type ObjectStore struct {
	Directory string
	// ReadCount and SentBytes count the GET requests for objects.
	ReadCount, SentBytes atomic.Int64
	// LookupCount counts the HEAD requests for existing objects.
	LookupCount atomic.Int64
	// InterruptedReads is how many further such responses end after half of their body.
	InterruptedReads atomic.Int64
	// IsListingCutShort ends each listing after its first object, and IsListingRefused fails it after that one.
	IsListingCutShort, IsListingRefused atomic.Bool
}

// StartObjectStore starts a store, and points the AWS variables of the test at it.
func StartObjectStore(t *testing.T) *ObjectStore {
	store := &ObjectStore{Directory: t.TempDir()}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /"+BucketName+"/{$}", store.serveListing)
	mux.HandleFunc("GET /"+BucketName+"/{key...}", store.serveObject)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"} {
		t.Setenv(name, value)
	}
	return store
}

func formatETag(content []byte) string { return fmt.Sprintf(`"%x"`, sha256.Sum256(content)) }

// serveListing returns one object a page.
func (s *ObjectStore) serveListing(w http.ResponseWriter, r *http.Request) {
	after, files := r.FormValue("continuation-token"), os.DirFS(s.Directory)
	if after != "" && s.IsListingRefused.Load() {
		w.WriteHeader(http.StatusForbidden)
		return
	}
	var first string
	_ = fs.WalkDir(files, ".", func(key string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasPrefix(key, r.FormValue("prefix")) && url.QueryEscape(key) > after && (first == "" || url.QueryEscape(key) < url.QueryEscape(first)) {
			first = key
		}
		return err
	})
	fmt.Fprint(w, "<ListBucketResult><EncodingType>url</EncodingType>")
	if content, err := fs.ReadFile(files, first); err == nil {
		fmt.Fprintf(w, "<IsTruncated>%t</IsTruncated><NextContinuationToken>%s</NextContinuationToken><Contents><Key>%[2]s</Key><ETag>%s</ETag><Size>%d</Size></Contents>",
			!s.IsListingCutShort.Load(), url.QueryEscape(first), formatETag(content), len(content))
	}
	fmt.Fprint(w, "</ListBucketResult>")
}

func (s *ObjectStore) serveObject(w http.ResponseWriter, r *http.Request) {
	content, err := fs.ReadFile(os.DirFS(s.Directory), r.PathValue("key"))
	if err != nil {
		w.WriteHeader(http.StatusNotFound)
		return
	}
	response := httptest.NewRecorder()
	response.Header().Set("ETag", formatETag(content))
	http.ServeContent(response, r, "", time.Unix(1e9, 0), bytes.NewReader(content))
	if r.Method == http.MethodHead {
		s.LookupCount.Add(1)
	} else {
		s.ReadCount.Add(1)
		s.SentBytes.Add(int64(response.Body.Len()))
		if s.InterruptedReads.Add(-1) >= 0 {
			response.Body.Truncate(response.Body.Len() / 2)
		}
	}
	maps.Copy(w.Header(), response.Header())
	w.WriteHeader(response.Code)
	_, _ = io.Copy(w, response.Body)
}
