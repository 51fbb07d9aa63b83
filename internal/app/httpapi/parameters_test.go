package httpapi

import (
	"testing"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func TestReadRoutesAndBackupRefuseUnknownParameters(t *testing.T) {
	server, key := startServer(t, apitest.StartAnnouncer(t, nil), ""), apitest.NewKeys(1)[0].B58String()
	for _, route := range []string{
		"GET /v1/keys?", "GET /v1/keys/" + key + "?", "GET /v1/sample?count=1&", "GET /v1/denials?", "GET /v1/stats?", "GET /v1/regions?",
		"POST /v1/verify/" + key + "?", "POST /v1/backup?directory=/backup&",
	} {
		requireResponse(t, server.sendRequest(route+"dry_run=true", nil), 400, "unknown parameter")
	}
}
