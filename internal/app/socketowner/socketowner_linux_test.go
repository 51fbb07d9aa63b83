package socketowner

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// connectPair returns a client's connection on host, and the addresses of the client and the server.
func connectPair(t testing.TB, host string) (connection *net.TCPConn, client, server netip.AddrPort) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil && host == "::1" {
		t.Skipf("no IPv6: %v", err)
	}
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	connection, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection, unmapAddress(connection.LocalAddr().(*net.TCPAddr).AddrPort()), unmapAddress(listener.Addr().(*net.TCPAddr).AddrPort())
}

func TestBothMethodsFindTheUser(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			_, client, server := connectPair(t, host)
			fromTables, err := searchTables(client, server)
			require.NoError(t, err)
			require.EqualValues(t, os.Geteuid(), fromTables.userID)
			require.NotZero(t, fromTables.inode)
			fromKernel, err := queryKernel(client, server)
			if err != nil {
				t.Skipf("no sock_diag: %v", err)
			}
			require.Equal(t, fromTables, fromKernel)
		})
	}
}

func TestClosedSocketHasNoUser(t *testing.T) {
	connection, client, server := connectPair(t, "127.0.0.1")
	require.NoError(t, connection.Close())
	_, err := FindUser(client, server)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestListenerOnTheClientPortIsNotTheClient(t *testing.T) {
	_, _, listening := connectPair(t, "127.0.0.1")
	_, err := FindUser(listening, netip.MustParseAddrPort("127.0.0.1:1"))
	require.ErrorIs(t, err, ErrNotFound)
}

func BenchmarkFindUser(b *testing.B) {
	_, client, server := connectPair(b, "127.0.0.1")
	for name, find := range map[string]func(client, server netip.AddrPort) (socketInfo, error){"kernel": queryKernel, "tables": searchTables} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := find(client, server)
				require.NoError(b, err)
			}
		})
	}
}
