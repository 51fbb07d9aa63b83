package routingserver

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"golang.org/x/net/netutil"
)

const (
	maxConnections = 256
	// connectionTimeout frees the connection of a slow or idle client.
	connectionTimeout = 10 * time.Second
)

// Serve answers requests on listener until ctx ends, and closes listener.
func Serve(ctx context.Context, listener net.Listener, config Config, logger *slog.Logger) {
	server := &http.Server{
		Handler: NewHandler(config), ReadTimeout: connectionTimeout, WriteTimeout: connectionTimeout,
		MaxHeaderBytes: 8 << 10, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(netutil.LimitListener(listener, maxConnections)); ctx.Err() == nil {
		logger.Error("the routing server has stopped", "error", err)
	}
}
