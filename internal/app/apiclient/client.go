// Package apiclient is the client of the daemon's HTTP API. Each method makes
// one request and never retries, except through a failover.
package apiclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// pingDelay is the silence after which an HTTP/2 connection gets a ping, and pingTimeout the wait for the answer before it is closed.
	pingDelay   = 10 * time.Second
	pingTimeout = 20 * time.Second
)

// Client calls one node. It is safe for concurrent use.
type Client struct {
	baseURL    string
	token      string
	httpClient *http.Client
	// replicas is nil unless NewFailover made the client.
	replicas *replicaSet
	// mayRepeatInput is nil unless WithRepeatableInput made the client.
	mayRepeatInput func(cause error) bool
	// provider is that of SetProvider.
	provider string
	// clock is that of a member of a cluster, and deadline, unless zero, the time on it after which a write must not take effect.
	clock    *deadline.RemoteClock
	deadline time.Time
	pinger   *memberPinger
}

// Option changes the connections of a Client.
type Option func(*http.Transport)

// WithAuthorities makes a client trust only the certificates that pool signs, and use HTTPS for HOST:PORT. A nil pool changes nothing.
func WithAuthorities(pool *x509.CertPool) Option {
	return func(transport *http.Transport) {
		if pool != nil {
			transport.TLSClientConfig = &tls.Config{RootCAs: pool}
		}
	}
}

// New returns a client of the node at address, which is HOST:PORT or an HTTP or HTTPS URL. token may be empty.
func New(address, token string, options ...Option) (*Client, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	for _, apply := range options {
		apply(transport)
	}
	baseURL := address
	if !strings.Contains(address, "://") {
		baseURL = "http://" + address
		if transport.TLSClientConfig != nil && transport.TLSClientConfig.RootCAs != nil {
			baseURL = "https://" + address
		}
	}
	parsed, err := url.Parse(baseURL)
	if err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, fmt.Errorf("address %q must be HOST:PORT or an http or https URL", RedactAddress(address))
	}
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	// All requests to a TLS proxy share one HTTP/2 connection, which their timeouts do not close.
	transport.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingDelay, PingTimeout: pingTimeout}
	return &Client{
		baseURL: strings.TrimSuffix(baseURL, "/"), token: token, httpClient: &http.Client{Transport: transport}, clock: &deadline.RemoteClock{}, pinger: &memberPinger{},
	}, nil
}

// Provide is ProvideKeys without options and counts.
func (c *Client) Provide(ctx context.Context, keys []multihash.Multihash) error {
	_, err := c.ProvideKeys(ctx, keys, node.ProvideOptions{})
	return err
}

// ProvideKeys succeeds once the node has saved all keys.
func (c *Client) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (node.ProvideResult, error) {
	return postKeys[node.ProvideResult](ctx, c, fmt.Sprintf("/v1/provide?priority=%t", options.Priority), keys)
}

// RemoveKeys succeeds once the node has removed all keys.
func (c *Client) RemoveKeys(ctx context.Context, keys []multihash.Multihash) (node.RemoveResult, error) {
	return postKeys[node.RemoveResult](ctx, c, "/v1/remove", keys)
}

func postKeys[T any](ctx context.Context, client *Client, path string, keys []multihash.Multihash) (T, error) {
	return fetchJSON[T](ctx, client, http.MethodPost, path, encodeKeys(keys, ""))
}

func encodeKeys(keys []multihash.Multihash, lastLine string) io.Reader {
	const typicalLineLength = 60
	body := make([]byte, 0, len(keys)*typicalLineLength)
	for _, key := range keys {
		body = append(keyinput.AppendKey(body, key), '\n')
	}
	return bytes.NewReader(append(body, lastLine...))
}

// keyWriter writes keys as the body of a request.
type keyWriter func(body io.Writer, keys keyinput.Stream) error

func writeLines(body io.Writer, keys keyinput.Stream) error {
	_, err := keyinput.WriteLines(body, keys)
	return err
}

// streamKeys sends keys as the body of one request, and aborts it if they yield an error. writeKeys encodes them.
func streamKeys[T any](ctx context.Context, c *Client, method, path string, keys keyinput.Stream, writeKeys keyWriter) (T, error) {
	var reader sync.WaitGroup
	if c.mayRepeatInput != nil {
		defer reader.Wait() // The next attempt must not read keys at the same time.
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	body, bodyWriter := io.Pipe()
	context.AfterFunc(ctx, func() { bodyWriter.CloseWithError(ctx.Err()) })
	reader.Go(func() {
		err := writeKeys(bodyWriter, func(yield func(multihash.Multihash, error) bool) {
			keys(func(key multihash.Multihash, err error) bool {
				if err != nil {
					cancel(err)
				}
				return yield(key, err)
			})
		})
		bodyWriter.CloseWithError(cmp.Or(err, ctx.Err()))
	})
	// net/http reports a broken connection only after its read of body returns, which idle input would prevent.
	client := c.withCloseCallback(func() { bodyWriter.CloseWithError(errConnectionClosed) })
	defer client.httpClient.CloseIdleConnections()
	result, err := fetchJSON[T](ctx, client, method, path, body)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result, err
}

// Keys returns every saved key. The stream ends with an error if the response is incomplete.
func (c *Client) Keys(ctx context.Context) keyinput.Stream {
	return resumeListing(ctx, c, c.fetchKeys(ctx, "/v1/keys"), newKeyFilter)
}

// SampleKeys returns up to count saved keys, chosen at random.
func (c *Client) SampleKeys(ctx context.Context, count int) ([]multihash.Multihash, error) {
	return keyinput.CollectKeys(c.fetchKeys(ctx, "/v1/sample?count="+strconv.Itoa(count)))
}

// KeyStatus returns what the node's ledger says about key.
func (c *Client) KeyStatus(ctx context.Context, key multihash.Multihash) (node.KeyStatus, error) {
	return fetchJSON[node.KeyStatus](ctx, c, http.MethodGet, "/v1/keys/"+keyinput.FormatKey(key), nil)
}

// Verify makes the node look key up in the network.
func (c *Client) Verify(ctx context.Context, key multihash.Multihash) (node.Verification, error) {
	return fetchJSON[node.Verification](ctx, c, http.MethodPost, "/v1/verify/"+keyinput.FormatKey(key), nil)
}

// Stats returns the node's state.
func (c *Client) Stats(ctx context.Context) (node.Stats, error) {
	return fetchJSON[node.Stats](ctx, c, http.MethodGet, "/v1/stats", nil)
}

// Backup makes the node write a backup to directory, an absolute path on the node's machine.
func (c *Client) Backup(ctx context.Context, directory string) error {
	_, err := fetchJSON[struct{}](ctx, c, http.MethodPost, "/v1/backup?directory="+url.QueryEscape(directory), nil)
	return err
}
