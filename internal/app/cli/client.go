package cli

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keysweep/keysweep/internal/app/apiclient"
	"github.com/keysweep/keysweep/internal/app/httpapi"
	"github.com/keysweep/keysweep/internal/cluster/router"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/replica"
)

const (
	apiFlag           = "api"
	tokenFlag         = "api-token"
	authorityFlag     = "api-ca"
	providerFlag      = "provider"
	defaultAPIAddress = "127.0.0.1:5301"

	defaultRetryTimeout = time.Hour
	// partialRetryTimeout bounds the repetitions of a write that a cluster has applied in part.
	partialRetryTimeout = 2 * time.Minute
)

// clientOptions is the flags that select the nodes to call.
type clientOptions struct {
	addresses   []string
	token       string
	authorities authorityFile
	provider    string
}

func (o *clientOptions) addFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.addresses, apiFlag, []string{defaultAPIAddress}, "the node's API `address`, HOST:PORT or a URL; several for a bucket's nodes or a cluster (env KEYSWEEP_API)")
	flags.StringVar(&o.token, tokenFlag, "", "the node's API `token` (env KEYSWEEP_API_TOKEN)")
	flags.StringVar(&o.provider, providerFlag, "", "`name` of the provider, if a cluster has several (env KEYSWEEP_PROVIDER)")
	flags.Var(&o.authorities, authorityFlag, "PEM `file` of the authorities that sign the node's certificate; makes HOST:PORT mean HTTPS (env KEYSWEEP_API_CA)")
}

// authorityFile is a flag that names a file of trusted certificates.
type authorityFile struct {
	path string
	// pool is nil for the system's authorities.
	pool *x509.CertPool
}

func (f *authorityFile) String() string { return f.path }
func (f *authorityFile) Type() string   { return "file" }

func (f *authorityFile) Set(path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if f.path, f.pool = path, x509.NewCertPool(); !f.pool.AppendCertsFromPEM(content) {
		return errors.New("the file has no PEM certificate")
	}
	return nil
}

func (o *clientOptions) newClient(address string) (*apiclient.Client, error) {
	client, err := apiclient.New(strings.TrimSpace(address), strings.TrimSpace(o.token), apiclient.WithAuthorities(o.authorities.pool))
	if err == nil {
		client.SetProvider(o.provider)
	}
	return client, err
}

// newClientCommand completes command as one that calls a single node.
func newClientCommand(command *cobra.Command, run func(*cobra.Command, *apiclient.Client, []string) error) *cobra.Command {
	var options clientOptions
	options.addFlags(command.Flags())
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(options.addresses) > 1 {
			return addClientHint(options.runOnReplicas(command, args, run))
		}
		if len(options.addresses) != 1 {
			return newSettingError(command.Flags(), apiFlag, fmt.Errorf("has %d addresses, expected 1", len(options.addresses)))
		}
		client, err := options.newClient(options.addresses[0])
		if err != nil {
			return newSettingError(command.Flags(), apiFlag, err)
		}
		return addClientHint(run(command, client, args))
	}
	return command
}

// addClientHint appends to err its remedy, or the flag that is most likely wrong.
func addClientHint(err error) error {
	status, hasStatus := errors.AsType[*apiclient.StatusError](err)
	switch {
	case errors.Is(err, node.ErrSyncEmpty):
		return fmt.Errorf("%w; if that is intended, use --allow-empty", err)
	case errors.Is(err, node.ErrSyncShrink):
		return fmt.Errorf("%w; if the input is complete, use --allow-shrink", err)
	case errors.Is(err, httpapi.ErrNoProvider):
		return fmt.Errorf("%w; set --provider or KEYSWEEP_PROVIDER", err)
	case hasStatus && status.Body.Remedy != "":
		return fmt.Errorf("%w; %s", err, status.Body.Remedy)
	case hasStatus && status.Code == http.StatusUnauthorized:
		return fmt.Errorf("%w; set --api-token or KEYSWEEP_API_TOKEN", err)
	}
	if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
		return fmt.Errorf("%w; name the node's certificate or its authority with --api-ca or KEYSWEEP_API_CA", err)
	}
	if errors.Is(err, syscall.ECONNREFUSED) {
		return fmt.Errorf(`%w; start "keysweep serve", or set --api to its address`, err)
	}
	return err
}

// retryOverloaded repeats request while it gets a 429 that passes without an operator's action,
// for at most timeout. It also waits for a restarted node to regain its lease. It calls onRetry before each delay.
func retryOverloaded(ctx context.Context, timeout time.Duration, onRetry func(error), request func() error) error {
	startedAt := time.Now()
	deadline := startedAt.Add(timeout)
	for {
		err := request()
		status, ok := errors.AsType[*apiclient.StatusError](err)
		needsOperator := errors.Is(err, node.ErrCapacity) || errors.Is(err, node.ErrDiskFull)
		mayRegainLease := errors.Is(err, node.ErrNotOwner) && time.Since(startedAt) < 2*replica.DefaultLease ||
			errors.Is(err, router.ErrPartial) && time.Since(startedAt) < partialRetryTimeout
		if !ok || status.Code != http.StatusTooManyRequests && !mayRegainLease || needsOperator || !time.Now().Before(deadline) {
			return err
		}
		onRetry(err)
		delay := max(status.RetryAfter, 100*time.Millisecond)
		select {
		case <-time.After(min(delay+rand.N(delay/4), time.Until(deadline))):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
