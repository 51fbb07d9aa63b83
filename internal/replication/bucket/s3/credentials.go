package s3

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// roleRequestTimeout bounds one request to STS or a metadata service.
	roleRequestTimeout = 3 * time.Second
	// refreshRetryDelay follows a failed refresh, and a search that found no credentials.
	refreshRetryDelay = 30 * time.Second
	// refreshShare is the share of their lifetime after which credentials are refreshed.
	refreshShare = 0.8
)

// credentialChain is a credentials.Provider with the search order of the AWS SDKs. Unlike credentials.Chain it returns the
// error of a configured source, and keeps unexpired credentials while a refresh fails. credentials.Credentials serializes its calls.
type credentialChain struct {
	stsClient, metadataClient *http.Client
	// isAWS enables the instance role by default, which is valid at no other service.
	isAWS bool

	current credentials.Value
	// refreshAt is zero for credentials that do not expire.
	refreshAt time.Time
}

func newCredentialChain(transport *http.Transport, isAWS bool) *credentialChain {
	direct := transport.Clone()
	direct.Proxy = nil
	return &credentialChain{
		stsClient:      &http.Client{Transport: transport, Timeout: roleRequestTimeout},
		metadataClient: &http.Client{Transport: direct, Timeout: roleRequestTimeout},
		isAWS:          isAWS,
	}
}

func (c *credentialChain) IsExpired() bool {
	return !c.refreshAt.IsZero() && !time.Now().Before(c.refreshAt)
}

func (c *credentialChain) Retrieve() (credentials.Value, error) {
	return c.RetrieveWithCredContext(nil)
}

func (c *credentialChain) RetrieveWithCredContext(context *credentials.CredContext) (credentials.Value, error) {
	value, err := c.findCredentials(context)
	now := time.Now()
	switch {
	case err != nil && now.Before(c.current.Expiration):
		c.refreshAt = now.Add(min(refreshRetryDelay, c.current.Expiration.Sub(now)))
		return c.current, nil
	case err != nil:
		return value, err
	case value.SignerType.IsAnonymous():
		c.refreshAt = now.Add(refreshRetryDelay)
	case value.Expiration.IsZero():
		c.refreshAt = time.Time{}
	default:
		c.refreshAt = now.Add(time.Duration(refreshShare * float64(value.Expiration.Sub(now))))
	}
	c.current = value
	return value, nil
}

// findCredentials returns the result of the first source that is configured, or else anonymous credentials.
func (c *credentialChain) findCredentials(context *credentials.CredContext) (credentials.Value, error) {
	if value, _ := (&credentials.EnvAWS{}).RetrieveWithCredContext(context); !value.SignerType.IsAnonymous() {
		return value, nil
	}
	if value, err := readProfile(context); err != nil || value.AccessKeyID != "" {
		return value, err
	}
	metadataEndpoint := strings.TrimSuffix(os.Getenv("AWS_EC2_METADATA_SERVICE_ENDPOINT"), "/")
	mayUseInstanceRole := (c.isAWS || metadataEndpoint != "") && !strings.EqualFold(os.Getenv("AWS_EC2_METADATA_DISABLED"), "true")
	source, role := "", credentials.IAM{Client: c.metadataClient, Region: readRegion()}
	switch {
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "":
		source, role.Client = "get credentials for AWS_WEB_IDENTITY_TOKEN_FILE", c.stsClient
		role.Endpoint = cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"))
	case os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI") != "" || os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI") != "":
		source = "get the credentials of the container's role"
	case mayUseInstanceRole:
		source, role.Endpoint = "no AWS_ACCESS_KEY_ID or profile is set, and the instance role is unavailable", metadataEndpoint
	default:
		return credentials.Value{SignerType: credentials.SignatureAnonymous}, nil
	}
	value, err := role.RetrieveWithCredContext(context)
	if err != nil {
		return value, fmt.Errorf("%s: %w", source, err)
	}
	return value, nil
}

// readProfile returns an empty value if the shared files lack the default profile, and AWS_PROFILE names no other.
func readProfile(context *credentials.CredContext) (credentials.Value, error) {
	value, err := (&credentials.FileAWSCredentials{}).RetrieveWithCredContext(context)
	if err == nil || os.Getenv("AWS_PROFILE") == "" && isProfileAbsent(err) {
		return value, nil
	}
	if exitError, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		err = fmt.Errorf("credential_process: %w: %q", err, strings.TrimSpace(string(exitError.Stderr)))
	}
	return value, fmt.Errorf("%w: AWS profile %q: %w", bucket.ErrRejected, cmp.Or(os.Getenv("AWS_PROFILE"), "default"), err)
}

func isProfileAbsent(err error) bool {
	if pathError, isPathError := errors.AsType[*os.PathError](err); isPathError {
		// A credential_process that does not exist has another Op. A service's sandbox may hide the home directory.
		return pathError.Op == "open"
	}
	// The library has no typed errors for these.
	return strings.HasSuffix(err.Error(), `section "default" does not exist`) || strings.HasSuffix(err.Error(), "$HOME is not defined")
}
