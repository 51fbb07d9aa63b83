package s3

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

// roleService is a mock of the instance metadata service, a container's credential endpoint, STS and the store.
type roleService struct {
	isDown            atomic.Bool
	roleRequestCount  atomic.Int64
	lastAuthorization atomic.Value
}

func (s *roleService) serveRequest(w http.ResponseWriter, r *http.Request) {
	if strings.HasSuffix(r.URL.Path, "/x") {
		s.lastAuthorization.Store(r.Header.Get("Authorization"))
		return
	}
	s.roleRequestCount.Add(1)
	expiration := time.Now().Add(time.Hour).UTC().Format(time.RFC3339)
	const keysFormat = `{"Code":"Success","AccessKeyId":%q,"SecretAccessKey":"secret","Token":"token","Expiration":%q}`
	switch {
	case s.isDown.Load():
		w.WriteHeader(http.StatusServiceUnavailable)
	case r.URL.Path == "/latest/api/token", r.URL.Path == "/latest/meta-data/iam/security-credentials/":
		fmt.Fprint(w, "node")
	case r.URL.Path == "/latest/meta-data/iam/security-credentials/node":
		fmt.Fprintf(w, keysFormat, "instance", expiration)
	case r.URL.Path == "/container" && r.Header.Get("Authorization") == "identity":
		fmt.Fprintf(w, keysFormat, "container", expiration)
	case r.Host == "sts.example" && r.FormValue("WebIdentityToken") == "identity":
		fmt.Fprintf(w, `<AssumeRoleWithWebIdentityResponse xmlns="https://sts.amazonaws.com/doc/2011-06-15/"><AssumeRoleWithWebIdentityResult><Credentials>`+
			`<AccessKeyId>web</AccessKeyId><SecretAccessKey>secret</SecretAccessKey><Expiration>%s</Expiration>`+
			`</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>`, expiration)
	default:
		w.WriteHeader(http.StatusNotFound)
	}
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func writeHelperProfile(t *testing.T, script string) string {
	return "AWS_CONFIG_FILE=" + writeFile(t, "[default]\ncredential_process = /bin/sh "+writeFile(t, script))
}

const mockMetadata = "AWS_EC2_METADATA_SERVICE_ENDPOINT=http://metadata.example/"

func TestEachSourceSignsRequests(t *testing.T) {
	tokenFile := writeFile(t, "identity")
	for expectedID, variables := range map[string][]string{
		"id":        staticKeys,
		"helper":    {writeHelperProfile(t, `echo '{"Version":1,"AccessKeyId":"helper","SecretAccessKey":"secret"}'`)},
		"instance":  {"AWS_CONFIG_FILE=" + writeFile(t, "[profile other]\nregion = eu-west-1")},
		"container": {"AWS_CONTAINER_CREDENTIALS_FULL_URI=http://agent.example/container", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE=" + tokenFile},
		"web":       {"AWS_WEB_IDENTITY_TOKEN_FILE=" + tokenFile, "AWS_ROLE_ARN=arn:aws:iam::1:role/node", "AWS_ENDPOINT_URL_STS=http://sts.example"},
	} {
		t.Run(expectedID, func(t *testing.T) {
			service := &roleService{}
			startMock(t, service.serveRequest, append(variables, mockMetadata, "AWS_REGION=eu-west-1")...)
			store := openBucket(t, "s3://logs")
			require.NoError(t, store.Create(t.Context(), "x", nil))
			require.Contains(t, service.lastAuthorization.Load(), "Credential="+expectedID+"/")
			requestCount := service.roleRequestCount.Load()
			require.NoError(t, store.Create(t.Context(), "x", nil))
			require.Equal(t, requestCount, service.roleRequestCount.Load(), "the credentials are cached")
		})
	}
}

func TestInstanceRoleIsNotQueriedForOtherStoresOrIfDisabled(t *testing.T) {
	for address, variables := range map[string][]string{
		"http://store.example/logs": nil,
		"s3://logs":                 {mockMetadata, "AWS_EC2_METADATA_DISABLED=true"},
	} {
		service := &roleService{}
		startMock(t, service.serveRequest, append(variables, "AWS_REGION=eu-west-1")...)
		require.NoError(t, openBucket(t, address).Create(t.Context(), "x", nil), address)
		require.Empty(t, service.lastAuthorization.Load(), address)
		require.Zero(t, service.roleRequestCount.Load(), address)
	}
}

func TestErrorOfAProfileIsReported(t *testing.T) {
	for expected, variable := range map[string]string{
		"the vault is sealed": writeHelperProfile(t, "echo the vault is sealed >&2; exit 3"),
		"/absent/helper":      "AWS_CONFIG_FILE=" + writeFile(t, "[default]\ncredential_process = /absent/helper get"),
		`profile "absent"`:    "AWS_PROFILE=absent",
	} {
		startMock(t, (&roleService{}).serveRequest, variable, mockMetadata, "AWS_REGION=eu-west-1")
		err := openBucket(t, "s3://logs").Create(t.Context(), "x", nil)
		require.ErrorContains(t, err, expected)
		require.ErrorIs(t, err, bucket.ErrRejected)
	}
}

func TestFailedRefreshKeepsCredentialsUntilTheyExpire(t *testing.T) {
	service := &roleService{}
	startMock(t, service.serveRequest, mockMetadata)
	transport, err := newBaseTransport(false)
	require.NoError(t, err)
	chain := newCredentialChain(transport, true)
	first, err := chain.Retrieve()
	require.NoError(t, err)
	require.WithinRange(t, chain.refreshAt, time.Now(), first.Expiration.Add(-10*time.Minute))

	service.isDown.Store(true)
	second, err := chain.Retrieve()
	require.NoError(t, err)
	require.Equal(t, first, second)

	chain.current.Expiration = time.Now()
	_, err = chain.Retrieve()
	require.ErrorContains(t, err, "the instance role is unavailable: 503")
	require.NotErrorIs(t, err, bucket.ErrRejected)
}
