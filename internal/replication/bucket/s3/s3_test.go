package s3

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// TestMain keeps every test off the network: a client can dial only the server of startMock.
func TestMain(m *testing.M) {
	newBaseTransport = func(bool) (*http.Transport, error) { return nil, errors.New("the test has not called startMock") }
	os.Exit(m.Run())
}

// startMock clears the AWS variables, sets those in variables, and routes the requests for every host to handler on loopback.
func startMock(t *testing.T, handler http.HandlerFunc, variables ...string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	dial := func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, server.Listener.Addr().String())
	}
	previous := newBaseTransport
	t.Cleanup(func() { newBaseTransport = previous })
	newBaseTransport = func(bool) (*http.Transport, error) {
		return &http.Transport{DialContext: dial, DialTLSContext: dial}, nil
	}
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	for _, variable := range variables {
		name, value, _ := strings.Cut(variable, "=")
		t.Setenv(name, value)
	}
}

var staticKeys = []string{"AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=secret", "AWS_REGION=eu-west-1"}

func openBucket(t *testing.T, address string) *Bucket {
	store, err := New(address)
	require.NoError(t, err, address)
	return store
}

func writeError(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func TestURLFormsAddressTheSameObject(t *testing.T) {
	requested := make(chan string, 1)
	startMock(t, func(_ http.ResponseWriter, r *http.Request) { requested <- r.Host + r.URL.Path }, staticKeys...)
	const r2Host = "0123456789abcdef0123456789abcdef.r2.cloudflarestorage.com"
	for expected, addresses := range map[string][]string{
		"logs.s3.eu-west-1.amazonaws.com/a/b/x": {
			"s3://logs/a/b", "https://s3.eu-west-1.amazonaws.com/logs/a/b/", "https://logs.s3.eu-west-1.amazonaws.com/a/b",
			"https://logs.s3.amazonaws.com/a/b", "https://logs.s3-eu-west-1.amazonaws.com/a/b",
		},
		"logs.s3.us-west-2.amazonaws.com/x":           {"https://logs.s3.us-west-2.amazonaws.com"},
		"logs.s3.dualstack.eu-west-1.amazonaws.com/x": {"https://logs.s3.dualstack.eu-west-1.amazonaws.com"},
		"s3.eu-west-1.amazonaws.com/my.logs/a/x":      {"https://my.logs.s3.eu-west-1.amazonaws.com/a"},
		"logs.storage.googleapis.com/a/x":             {"https://storage.googleapis.com/logs/a", "https://logs.storage.googleapis.com/a"},
		r2Host + "/logs/a/x":                          {"https://" + r2Host + "/logs/a", "https://logs." + r2Host + "/a"},
		"minio.s3.example:9000/logs/a/x":              {"http://minio.s3.example:9000/logs/a"},
	} {
		for _, address := range addresses {
			require.NoError(t, openBucket(t, address).Create(t.Context(), "x", nil), address)
			require.Equal(t, expected, <-requested, address)
		}
	}

	t.Setenv("AWS_ENDPOINT_URL", "http://store.example:9000/")
	require.NoError(t, openBucket(t, "s3://logs/a").Create(t.Context(), "x", nil))
	require.Equal(t, "store.example:9000/logs/a/x", <-requested)
	client, err := NewClientFromEnvironment()
	require.NoError(t, err)
	require.Equal(t, "http://store.example:9000", client.EndpointURL().String())
}

func TestR2IgnoresTheRegionOfAWS(t *testing.T) {
	authorization := make(chan string, 1)
	startMock(t, func(_ http.ResponseWriter, r *http.Request) { authorization <- r.Header.Get("Authorization") }, staticKeys...)
	require.NoError(t, openBucket(t, "https://account.r2.cloudflarestorage.com/logs").Create(t.Context(), "x", nil))
	require.Contains(t, <-authorization, "/auto/s3/")
}

func TestUnusableURLsAreRefused(t *testing.T) {
	for address, expected := range map[string]string{
		"s3://logs--usw2-az1--x-s3/a": "directory bucket",
		"https://logs--usw2-az1--x-s3.s3express-usw2-az1.us-west-2.amazonaws.com/a": "directory bucket",
		"https://store.example":                "must have the form",
		"gs://logs/a":                          "must have the form",
		"https://id:secret@store.example/logs": "without credentials",
	} {
		_, err := New(address)
		require.ErrorContains(t, err, expected, address)
	}
}

func TestRepliesMapToBucketErrors(t *testing.T) {
	for _, test := range []struct {
		status   int
		code     string
		expected error
	}{
		{404, "NoSuchKey", bucket.ErrRejected}, // A virtual-hosted URL of an unknown service.
		{400, "AuthorizationHeaderMalformed", bucket.ErrRejected},
		{405, "MethodNotAllowed", bucket.ErrRejected},
		{429, "TooManyRequests", bucket.ErrThrottled},
	} {
		startMock(t, func(w http.ResponseWriter, _ *http.Request) { writeError(w, test.status, test.code) }, staticKeys...)
		_, err := openBucket(t, "http://logs.store.example/node-1").List(t.Context(), "", "", 1)
		require.ErrorIs(t, err, test.expected, test.code)
	}
}

func TestErrorInsideSuccessfulCompletionFailsStagedWrite(t *testing.T) {
	startMock(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Has("uploads") {
			fmt.Fprint(w, "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>")
		} else if r.Method == http.MethodPost {
			writeError(w, http.StatusOK, "InternalError")
		}
	}, staticKeys...)
	require.ErrorContains(t, openBucket(t, "s3://logs").CreateStaged(t.Context(), "x", []byte("a")), "InternalError")
}

func TestWritesToGCSAreConditional(t *testing.T) {
	for _, address := range []string{"https://storage.googleapis.com/logs", "http://proxy.example/logs"} {
		objects := make(chan struct{}, 1)
		startMock(t, func(w http.ResponseWriter, r *http.Request) {
			isGoogle := strings.HasSuffix(r.Host, ".googleapis.com")
			switch {
			case isGoogle && (r.Header.Get("X-Amz-Date") != "" || !strings.HasPrefix(r.Header.Get("Authorization"), "GOOG4-")):
				writeError(w, http.StatusBadRequest, "ExcessHeaderValues")
			case len(objects) == 0:
				objects <- struct{}{}
			case r.Header.Get("X-Goog-If-Generation-Match") == "0":
				writeError(w, http.StatusPreconditionFailed, "PreconditionFailed")
			}
		}, staticKeys...)
		store := openBucket(t, address)
		require.NoError(t, store.Create(t.Context(), "x", []byte("a")), address)
		require.ErrorIs(t, store.Create(t.Context(), "x", []byte("b")), bucket.ErrExists, address)
	}
}

// The expected value is from "curl --aws-sigv4 goog:goog:auto:storage" 7.88.1.
func TestGCSSignatureEqualsThatOfCurl(t *testing.T) {
	request := httptest.NewRequest(http.MethodPut, "https://storage.googleapis.com/bucket/node-1/log?a=1&b=x%2Fy", nil)
	request.Header.Set("X-Goog-Date", "20270110T120000Z")
	request.Header.Set("X-Goog-If-Generation-Match", "0")
	request.Header.Set("X-Goog-Content-Sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")
	require.Equal(t, "GOOG4-HMAC-SHA256 Credential=id/20270110/auto/storage/goog4_request, "+
		"SignedHeaders=host;x-goog-content-sha256;x-goog-date;x-goog-if-generation-match, "+
		"Signature=6882fa4ed1db6e6c3b5c9e6f815d99d8a007f68550c1155b91e4b6dbb1b65771",
		signForGCS(request, credentials.Value{AccessKeyID: "id", SecretAccessKey: "secret"}))
}
