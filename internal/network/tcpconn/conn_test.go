package tcpconn

import (
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func dialLoopback(t *testing.T) (local net.Conn, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	local, err = Dial(t.Context(), "tcp4", listener.Addr().String(), 0)
	require.NoError(t, err)
	remote, err = listener.AcceptTCP()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = local.Close(), remote.Close() })
	return local, remote
}

func TestCloseDoesNotWaitForPeerThatNeverReads(t *testing.T) {
	c, remote := dialLoopback(t)
	var writer errgroup.Group
	writer.Go(func() error {
		_, err := c.Write(make([]byte, 64<<20))
		return err
	})
	_, err := remote.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, c.Close())
	require.ErrorIs(t, writer.Wait(), net.ErrClosed)
}

func TestWritesOfAnySizeArriveInOrder(t *testing.T) {
	c, remote := dialLoopback(t)
	source := rand.NewChaCha8([32]byte{})
	random, expected := rand.New(source), make([]byte, 16<<20)
	_, _ = source.Read(expected)
	var group errgroup.Group
	group.Go(func() error {
		_, err := io.CopyN(remote, remote, int64(len(expected)))
		return errors.Join(err, remote.CloseWrite())
	})
	group.Go(func() (err error) {
		for rest, count := expected, 0; len(rest) > 0 && err == nil; rest = rest[count:] {
			count, err = c.Write(rest[:min(len(rest), random.IntN(1<<random.IntN(22)))])
		}
		return err
	})
	received, err := io.ReadAll(c)
	require.NoError(t, errors.Join(err, group.Wait()))
	require.Equal(t, expected, received)
}

func TestTimeoutsAndResetsAreReportedAsByPackageNet(t *testing.T) {
	c, remote := dialLoopback(t)
	require.NoError(t, c.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := c.Read(make([]byte, 1))
	require.True(t, os.IsTimeout(err), err)

	require.NoError(t, errors.Join(c.SetReadDeadline(time.Time{}), remote.SetLinger(0), remote.Close()))
	_, err = c.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
	_, err = c.Write(make([]byte, 1))
	require.ErrorIs(t, err, syscall.EPIPE)
}
