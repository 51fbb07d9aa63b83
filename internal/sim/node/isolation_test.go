package node

import (
	"context"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestIsolationDiscardsTrafficUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		remoteEnds := make(map[string]net.Conn)
		links := isolator{dial: func(_ context.Context, _, address string) (local net.Conn, _ error) {
			local, remoteEnds[address] = net.Pipe()
			return local, nil
		}}
		dial := func(address string) net.Conn {
			connection, err := links.dialMember(t.Context(), "tcp", address)
			require.NoError(t, err)
			return connection
		}
		// A pipe has no buffer, so a write returns only if it is read or discarded.
		write := func(connection net.Conn) {
			_, err := connection.Write([]byte("x"))
			require.NoError(t, err)
		}
		read := func(connection net.Conn) <-chan error {
			result := make(chan error, 1)
			go func() {
				_, err := connection.Read(make([]byte, 1))
				result <- err
			}()
			return result
		}
		isolated, spared := dial("a"), dial("b")
		links.setUnreachable([]string{"a"})

		_, err := links.dialMember(t.Context(), "tcp", "a")
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		isolatedRead, sparedRead := read(isolated), read(spared)
		write(isolated)
		write(remoteEnds["a"])
		write(remoteEnds["b"])
		require.NoError(t, <-sparedRead)
		synctest.Wait()
		require.Empty(t, isolatedRead)

		links.setUnreachable(nil)
		require.ErrorIs(t, <-isolatedRead, io.ErrClosedPipe)
		healedRead := read(dial("a"))
		write(remoteEnds["a"])
		require.NoError(t, <-healedRead)
	})
}
