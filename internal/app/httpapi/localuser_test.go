package httpapi

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/expectfail"
)

func TestDefaultAPIRefusesWriteWithoutCredentials(t *testing.T) {
	const route = "POST /v1/sync?allow_empty=true"
	var violation error
	if code := startServer(t, &apitest.Node{}, "").sendRequest(route, nil).code; code != http.StatusUnauthorized {
		violation = fmt.Errorf("%s got status %d", route, code)
	}
	expectfail.Check(t, "KB27", violation)
}
