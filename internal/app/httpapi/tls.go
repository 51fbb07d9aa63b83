package httpapi

import (
	"crypto/tls"
	"log/slog"
	"net"
	"sync"
	"time"
)

// certificateReloadPeriod is the age at which a handshake rereads the certificate's files.
const certificateReloadPeriod = 10 * time.Second

// Certificate is a TLS certificate that follows the renewals of its files. It is safe for concurrent use.
type Certificate struct {
	certificateFile, keyFile string
	logger                   *slog.Logger

	mutex    sync.Mutex
	current  *tls.Certificate
	loadedAt time.Time
}

// LoadCertificate reads a PEM certificate chain and its key. logger receives the errors of later reads.
func LoadCertificate(certificateFile, keyFile string, logger *slog.Logger) (*Certificate, error) {
	c := &Certificate{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return c, c.readFiles()
}

func (c *Certificate) readFiles() error {
	c.loadedAt = time.Now()
	loaded, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err == nil {
		c.current = &loaded
	}
	return err
}

func (c *Certificate) getCurrent(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.loadedAt) >= certificateReloadPeriod {
		if err := c.readFiles(); err != nil {
			c.logger.Warn("cannot reload the API's TLS certificate; the previous one stays in use", "error", err)
		}
	}
	return c.current, nil
}

type tlsListener struct{ net.Listener }

// WrapListener returns listener with TLS, or unchanged if c is nil. It offers no HTTP/2, because the limits of Serve count one request for each connection.
func (c *Certificate) WrapListener(listener net.Listener) net.Listener {
	if c == nil {
		return listener
	}
	return tlsListener{tls.NewListener(listener, &tls.Config{GetCertificate: c.getCurrent, NextProtos: []string{"http/1.1"}})}
}

// FormatURL returns the URL of the API on listener.
func FormatURL(listener net.Listener) string {
	if _, isTLS := listener.(tlsListener); isTLS {
		return "https://" + listener.Addr().String()
	}
	return "http://" + listener.Addr().String()
}

// getSocket returns the connection that carries connection, which may be nil.
func getSocket(connection net.Conn) net.Conn {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		return secured.NetConn()
	}
	return connection
}
