package s3

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// gcsPrecondition adds to each conditional write the header that Google Cloud Storage honours in place of If-None-Match. Other stores ignore it.
type gcsPrecondition struct{ next http.RoundTripper }

func (p gcsPrecondition) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("If-None-Match") == "*" {
		request = request.Clone(request.Context())
		request.Header.Set("X-Goog-If-Generation-Match", "0")
	}
	return p.next.RoundTrip(request)
}

// gcsSigner converts a signed S3 request into one of the XML API of Google Cloud Storage, which refuses x-goog headers beside x-amz ones.
type gcsSigner struct {
	next http.RoundTripper
	keys *credentials.Credentials
}

func (s gcsSigner) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Header.Get("Authorization") == "" {
		return s.next.RoundTrip(request)
	}
	keys, err := s.keys.GetWithContext(nil)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	converted := request.Clone(request.Context())
	converted.Header.Del("If-None-Match")
	for name, values := range request.Header {
		if suffix, isAmazon := strings.CutPrefix(name, "X-Amz-"); isAmazon {
			delete(converted.Header, name)
			converted.Header["X-Goog-"+suffix] = values
		}
	}
	converted.Header.Set("Authorization", signForGCS(converted, keys))
	return s.next.RoundTrip(converted)
}

// signForGCS returns the GOOG4-HMAC-SHA256 authorization of request, which has X-Goog-Date and X-Goog-Content-Sha256.
func signForGCS(request *http.Request, keys credentials.Value) string {
	const algorithm = "GOOG4-HMAC-SHA256"
	headers := map[string]string{"host": request.URL.Host}
	for name := range request.Header {
		if strings.HasPrefix(name, "X-Goog-") {
			headers[strings.ToLower(name)] = request.Header.Get(name)
		}
	}
	names := slices.Sorted(maps.Keys(headers))
	lines := []string{request.Method, s3utils.EncodePath(request.URL.Path), strings.ReplaceAll(request.URL.Query().Encode(), "+", "%20")}
	for _, name := range names {
		lines = append(lines, name+":"+headers[name])
	}
	signedNames, timestamp := strings.Join(names, ";"), headers["x-goog-date"]
	canonicalRequest := strings.Join(append(lines, "", signedNames, headers["x-goog-content-sha256"]), "\n")

	date, _, _ := strings.Cut(timestamp, "T")
	scopeParts := []string{date, autoRegion, "storage", "goog4_request"}
	scope := strings.Join(scopeParts, "/")
	signature := []byte("GOOG4" + keys.SecretAccessKey)
	for _, message := range append(scopeParts, fmt.Sprintf("%s\n%s\n%s\n%x", algorithm, timestamp, scope, sha256.Sum256([]byte(canonicalRequest)))) {
		hash := hmac.New(sha256.New, signature)
		hash.Write([]byte(message))
		signature = hash.Sum(nil)
	}
	return fmt.Sprintf("%s Credential=%s/%s, SignedHeaders=%s, Signature=%x", algorithm, keys.AccessKeyID, scope, signedNames, signature)
}
