package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"
)

const (
	// shutdownTimeout is how long requests in progress may continue after the context ends.
	shutdownTimeout = 3 * time.Second
	// The API's connections take at most maxConnections descriptors, and one in descriptorShare of the process's.
	maxConnections  = 2048
	descriptorShare = 8
)

// Serve serves handler, which is from NewHandler, on listener until ctx ends.
// It bounds the number of connections, so that clients cannot take the descriptors that the node needs.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler, logger *slog.Logger) error {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return fmt.Errorf("read the open-file limit: %w", err)
	}
	return serveConnections(ctx, newBoundedListener(listener, int(min(descriptors.Cur/descriptorShare, maxConnections))), handler, logger)
}

func serveConnections(ctx context.Context, listener *boundedListener, handler http.Handler, logger *slog.Logger) error {
	server := &http.Server{
		Handler:           handler,
		ConnContext:       listener.attachConnection,
		ConnState:         listener.updateConnection,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       5 * time.Minute,
		MaxHeaderBytes:    32 << 10,
		ErrorLog:          slog.NewLogLogger(logger.Handler(), slog.LevelWarn),
	}
	defer server.Close() // Cancels the requests that outlast shutdownTimeout.
	serveErr := make(chan error, 1)
	go func() { serveErr <- server.Serve(listener) }()
	select {
	case err := <-serveErr:
		return fmt.Errorf("serve API: %w", err)
	case <-ctx.Done():
	}
	logger.Info("shutting down", "cause", context.Cause(ctx))
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(shutdownCtx); err != nil {
		logger.Warn("closing API connections that are still active", "timeout", shutdownTimeout)
	}
	if err := <-serveErr; !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve API: %w", err)
	}
	return nil
}
