package apiclient

import (
	"context"
	"errors"
	"net"
	"net/http"
)

var errConnectionClosed = errors.New("the connection was closed before the end of the input")

// withCloseCallback returns a copy of c with its own connections, which call onClose when they are closed.
func (c *Client) withCloseCallback(onClose func()) *Client {
	transport := c.httpClient.Transport.(*http.Transport).Clone()
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		// A reset tells the node at once that the upload is abandoned. A FIN would queue behind the unread body.
		_ = connection.(*net.TCPConn).SetLinger(0)
		return &closeCallbackConn{connection, onClose}, nil
	}
	client := *c
	client.httpClient = &http.Client{Transport: transport}
	return &client
}

type closeCallbackConn struct {
	net.Conn
	onClose func()
}

func (c *closeCallbackConn) Close() error {
	c.onClose()
	return c.Conn.Close()
}
