package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// maxIdleConnections covers the parallel reads of a standby that catches up.
	maxIdleConnections = 64
	// autoRegion is the region of GCS and R2, whatever AWS_REGION says.
	autoRegion      = "auto"
	defaultEndpoint = "https://s3.amazonaws.com"
)

// virtualHostPattern splits a host of AWS, GCS or R2 that starts with a bucket name into that name and the endpoint.
var virtualHostPattern = regexp.MustCompile(`^(.+)\.((?:s3(?:-fips)?(?:\.dualstack)?(?:[.-][a-z0-9-]+)?\.amazonaws\.com(?:\.cn)?` +
	`|storage\.googleapis\.com|[0-9a-f]{32}(?:\.[a-z]+)?\.r2\.cloudflarestorage\.com)(?::[0-9]+)?)$`)

// NewClientFromEnvironment returns a client of the service at AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL, by default AWS S3.
// It sends no request. The client retries failed requests, and has the credentials that New describes.
func NewClientFromEnvironment() (*minio.Client, error) {
	endpoint, err := readEndpoint()
	if err != nil {
		return nil, err
	}
	return newClient(endpoint, minio.MaxRetry)
}

func readEndpoint() (url.URL, error) {
	endpoint, err := url.Parse(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), defaultEndpoint))
	if err != nil || !isHTTP(endpoint) || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return url.URL{}, errors.New("AWS_ENDPOINT_URL_S3 or AWS_ENDPOINT_URL must have the form https://HOST[:PORT]")
	}
	return url.URL{Scheme: endpoint.Scheme, Host: endpoint.Host}, nil
}

func isHTTP(address *url.URL) bool {
	return (address.Scheme == "http" || address.Scheme == "https") && address.Host != "" && address.RawQuery == "" && address.Fragment == ""
}

// location is a parsed bucket URL. prefix is empty or ends with a slash.
type location struct {
	endpoint     url.URL
	name, prefix string
}

func parseLocation(text string) (result location, err error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.User != nil {
		// text may hold a secret.
		return result, errors.New("must be a URL without credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	path := strings.Trim(parsed.Path, "/")
	switch virtualHost := virtualHostPattern.FindStringSubmatch(strings.ToLower(parsed.Host)); {
	case parsed.Scheme == "s3" && parsed.RawQuery == "" && parsed.Fragment == "":
		result.name, result.prefix = parsed.Host, path
		if result.endpoint, err = readEndpoint(); err != nil {
			return result, err
		}
	case isHTTP(parsed) && virtualHost != nil:
		result = location{url.URL{Scheme: parsed.Scheme, Host: virtualHost[2]}, virtualHost[1], path}
	case isHTTP(parsed):
		result.endpoint = url.URL{Scheme: parsed.Scheme, Host: parsed.Host}
		result.name, result.prefix, _ = strings.Cut(path, "/")
	}
	switch {
	case s3utils.IsS3ExpressBucket(result.name) || strings.Contains(result.endpoint.Host, "--x-s3.s3express-"):
		return result, fmt.Errorf("%q is an S3 directory bucket, which cannot list objects in order; use a general purpose bucket", text)
	case result.name == "":
		return result, fmt.Errorf("%q must have the form s3://BUCKET/PREFIX or https://HOST/BUCKET/PREFIX", text)
	case result.prefix != "":
		result.prefix += "/"
	}
	return result, nil
}

// newBaseTransport is replaced in tests by a transport that dials only their server.
var newBaseTransport = minio.DefaultTransport

func newClient(endpoint url.URL, maxAttempts int) (*minio.Client, error) {
	isSecure := endpoint.Scheme == "https"
	base, err := newBaseTransport(isSecure)
	if err != nil {
		return nil, err
	}
	base.MaxIdleConnsPerHost = maxIdleConnections
	keys := credentials.New(newCredentialChain(base, s3utils.IsAmazonEndpoint(endpoint)))
	options := minio.Options{Creds: keys, Secure: isSecure, Region: readRegion(), MaxRetries: maxAttempts}
	var transport http.RoundTripper = base
	if strings.HasSuffix(endpoint.Hostname(), ".googleapis.com") {
		transport, options.Region = gcsSigner{base, keys}, autoRegion
	} else if strings.HasSuffix(endpoint.Hostname(), ".r2.cloudflarestorage.com") {
		options.Region = autoRegion
	} else if region := s3utils.GetRegionFromURL(endpoint); region != "" {
		// The library would otherwise send the requests to the host of AWS_REGION.
		options.Region = region
	}
	options.Transport = gcsPrecondition{transport}
	client, err := minio.New(endpoint.Host, &options)
	if err != nil {
		return nil, err
	}
	// Firewalls and private DNS zones know the host of the URL, which the library by default replaces.
	client.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return client, nil
}

func readRegion() string { return cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")) }
