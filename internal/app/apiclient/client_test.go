package apiclient

import (
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSilentHTTP2ConnectionIsReplaced(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := New("127.0.0.1:1", "")
		require.NoError(t, err)
		transport, dials := client.httpClient.Transport.(*http.Transport), make(chan struct{}, 100)
		transport.Proxy, transport.Protocols = nil, new(http.Protocols)
		transport.Protocols.SetUnencryptedHTTP2(true)
		transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			t.Cleanup(func() { _ = remote.Close() })
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			dials <- struct{}{}
			return local, nil
		}
		for range 45 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := client.Stats(ctx)
			cancel()
			require.ErrorIs(t, err, ErrNoResponse)
		}
		require.Greater(t, len(dials), 1)
	})
}
