package localcluster

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/keysweep/keysweep/internal/sim/child"
)

const maxIdleBucketConnections = 1000

// BucketLink is the state of the path to a bucket.
type BucketLink struct {
	// Latency delays each request.
	Latency time.Duration
	// IsDown resets the connection of each request.
	IsDown bool
}

// BucketProxy serves a bucket on loopback, through a link that can be slow or down. It is safe for concurrent use.
type BucketProxy struct {
	// Bucket has the URL of the proxy.
	Bucket
	link      atomic.Pointer[BucketLink]
	server    http.Server
	transport http.Transport
	// writeCount, readCount and listCount are the fields of RequestCounts.
	writeCount, readCount, listCount atomic.Int64
}

// RequestCounts counts the requests to a bucket. Writes includes deletes.
type RequestCounts struct{ Writes, Reads, Lists int64 }

// StartBucketProxy returns a proxy of bucket, which must accept any Host header, as MinIO does.
func StartBucketProxy(bucket Bucket, link BucketLink) (*BucketProxy, error) {
	location, err := url.Parse(bucket.URL)
	if err != nil {
		return nil, err
	}
	ports, err := child.ChoosePorts("127.0.0.1", 1)
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", ports[0]))
	if err != nil {
		return nil, err
	}
	p := &BucketProxy{Bucket: bucket, transport: http.Transport{MaxIdleConnsPerHost: maxIdleBucketConnections}}
	p.SetLink(link)
	forwarder := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: location.Scheme, Host: location.Host})
	forwarder.Transport, forwarder.ErrorLog = &p.transport, discardLog
	forwarder.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	p.server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodGet:
			p.writeCount.Add(1)
		case r.URL.Query().Has("list-type"):
			p.listCount.Add(1)
		default:
			p.readCount.Add(1)
		}
		select {
		case <-r.Context().Done():
			return
		case <-time.After(p.link.Load().Latency):
		}
		if p.link.Load().IsDown {
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(w, r)
	})
	go func() { _ = p.server.Serve(listener) }() // Close ends it.
	location.Scheme, location.Host = "http", listener.Addr().String()
	p.URL = location.String()
	return p, nil
}

// SetLink changes the link for later requests.
func (p *BucketProxy) SetLink(link BucketLink) { p.link.Store(&link) }

// GetRequestCounts returns the requests since the start.
func (p *BucketProxy) GetRequestCounts() RequestCounts {
	return RequestCounts{p.writeCount.Load(), p.readCount.Load(), p.listCount.Load()}
}

// Close ends all requests.
func (p *BucketProxy) Close() {
	_ = p.server.Close() // It fails only if the listener does.
	p.transport.CloseIdleConnections()
}
