package httpapi

import (
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
)

func loadTestCertificate(t *testing.T, directory string) *Certificate {
	certificateFile, keyFile := apitest.WriteCertificate(t, directory)
	certificate, err := LoadCertificate(certificateFile, keyFile, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return certificate
}

func TestCertificateFollowsItsFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		certificate := loadTestCertificate(t, directory)
		getAfterReload := func() [][]byte {
			time.Sleep(certificateReloadPeriod)
			current, err := certificate.getCurrent(nil)
			require.NoError(t, err)
			return current.Certificate
		}
		first := getAfterReload()
		require.NoError(t, os.Remove(certificate.keyFile))
		require.Equal(t, first, getAfterReload())
		apitest.WriteCertificate(t, directory)
		require.NotEqual(t, first, getAfterReload())
	})
}

// sendOverTLS serves handler with TLS, and returns a connection that has sent request.
func sendOverTLS(t *testing.T, request string, handler handlerFunc) *tls.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	secured := loadTestCertificate(t, t.TempDir()).WrapListener(listener)
	var server sync.WaitGroup
	t.Cleanup(server.Wait)
	server.Go(func() {
		_ = Serve(t.Context(), secured, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _ = handler(w, r) }), slog.New(slog.DiscardHandler))
	})
	connection, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	return connection
}

func TestDisconnectCancelsWriteOverTLS(t *testing.T) {
	started, result := make(chan struct{}), make(chan error, 1)
	connection := sendOverTLS(t, "POST / HTTP/1.1\r\nHost: a\r\nContent-Length: 1\r\n\r\n", cancelOnDisconnect(func(_ http.ResponseWriter, r *http.Request) error {
		close(started)
		ctx, cancel := context.WithTimeout(r.Context(), 30*time.Second)
		defer cancel()
		<-ctx.Done()
		result <- ctx.Err()
		return nil
	}))
	<-started
	require.NoError(t, connection.Close())
	require.ErrorIs(t, <-result, context.Canceled)
}

func TestAbortedListingOverTLSHasNoRegularEnd(t *testing.T) {
	connection := sendOverTLS(t, "GET / HTTP/1.0\r\n\r\n", newListingHandler(func(http.ResponseWriter, *http.Request) error { panic(http.ErrAbortHandler) }))
	_, err := io.ReadAll(connection)
	require.Error(t, err)
}
