package httpapi

import (
	"context"
	"net"
	"net/http"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

const otherUserID = 54321

// runAsOtherUser runs action on a thread whose new sockets belong to otherUserID, and reports whether the process may start one.
func runAsOtherUser(action func()) bool {
	isPermitted := make(chan bool)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine.
		_ = unix.Setfsuid(otherUserID)
		userID, _ := unix.SetfsuidRetUid(-1)
		if userID == otherUserID {
			action()
		}
		isPermitted <- userID == otherUserID
	}()
	return <-isPermitted
}

func TestDefaultAPIRefusesAnotherUser(t *testing.T) {
	if !runAsOtherUser(func() {}) {
		t.Skip("calling as another user requires root")
	}
	announcer, keys := apitest.StartAnnouncer(t, nil), apitest.NewKeys(2)
	server := startServer(t, announcer, "")
	require.Equal(t, 200, server.sendRequest("POST /v1/provide", newBody(keys[:1])).code)

	ownTransport := server.Client().Transport
	server.Client().Transport = &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (connection net.Conn, err error) {
		runAsOtherUser(func() { connection, err = net.Dial(network, address) })
		return connection, err
	}}
	savedKey := keys[0].B58String()
	for _, route := range []string{
		"POST /v1/sync?allow_empty=true", "POST /v1/sync/start?id=a", "POST /v1/provide", "POST /v1/remove", "POST /v1/deny", "POST /v1/allow",
		"PUT /v1/dataset?name=a", "POST /v1/dataset?name=a", "DELETE /v1/dataset?name=a", "POST /v1/resend-all", "POST /v1/resume",
		"POST /v1/backup?directory=/backup", "POST /v1/findable", "POST /v1/verify/" + savedKey, "GET /v1/keys", "GET /v1/keys/" + savedKey,
		"GET /v1/sample?count=1", "GET /v1/datasets", "GET /v1/denials", "GET /debug/pprof/heap",
		"GET /v1/dataset/keys?name=a", "POST /v1/prioritize", "POST /v1/resend", "POST /v1/sync/input?id=a", "POST /v1/sync/cancel?id=a",
	} {
		requireResponse(t, server.sendRequest(route, newBody(keys[1:]), "Authorization: Bearer "), 403, "only its own user")
	}
	for _, route := range []string{"GET /metrics", "GET /v1/stats", "GET /v1/regions", "GET /healthz", "GET /"} {
		require.Equal(t, 200, server.sendRequest(route, nil).code, route)
	}

	server.Client().Transport = ownTransport
	require.Equal(t, apitest.FormatLines(keys[:1]), server.sendRequest("GET /v1/keys", nil).body)
}
