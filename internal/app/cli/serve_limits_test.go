package cli

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestNodeWithoutTheLeaseReloadsAtOnce(t *testing.T) {
	setServeEnvironment(t)
	unavailable := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	t.Cleanup(unavailable.Close)
	for _, name := range []string{"AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_REGION"} {
		t.Setenv(name, "test")
	}
	path := writeFile(t, "config.yaml", "")
	node := startNode(t, "--config", path, "--bucket", unavailable.URL+"/test/node", "--identity-file", t.TempDir()+"/identity")
	reloadSettings(t, node.log, path, "max-connections: 0", "reload failed")
	reloadSettings(t, node.log, path, "max-connections: 64", "settings reloaded")
}
