package cli

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestOutputOmitsCredentials(t *testing.T) {
	failing := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }))
	defer failing.Close()
	working := httptest.NewServer(newNodeHandler(&apitest.Node{}))
	defer working.Close()
	for _, server := range []*httptest.Server{failing, working} {
		host := server.Listener.Addr().String()
		replacer := strings.NewReplacer("URL", "http://operator:hunter2@"+host, "WORKING", "http://operator:hunter2@"+working.Listener.Addr().String(),
			"HOST", host, "CID", apitest.FormatLines(apitest.NewKeys(1)))
		for _, commandLine := range []string{
			"stats URL", "stats --json URL URL", "verify --json --api URL CID", "status --api URL CID", "status --api URL,WORKING CID",
			"keys --api ftp://operator:hunter2@HOST", "keys --api http://operator:hunter2,b@HOST", "stats hunter2@HOST",
			"keys -api-token=hunter2", "keys ---api-token=hunter2",
		} {
			result := runCommand(t, "", strings.Fields(replacer.Replace(commandLine))...)
			require.NotEmpty(t, result.stdout+result.stderr, commandLine)
			require.NotContains(t, result.stdout+result.stderr, "hunter2", commandLine)
		}
	}
}
