package httpapi

import (
	"context"
	"crypto/subtle"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/keysweep/keysweep/internal/app/socketowner"
)

// role is what a request may do.
type role int

const (
	// roleFull has Config.Token or, without one, is from the process's user or root.
	roleFull role = iota
	// roleAdd has Config.AddToken, and roleRead has Config.ReadToken.
	roleAdd
	roleRead
	// roleMonitor is from another local user of a node without a token.
	roleMonitor
)

var (
	// monitoringRoutes change nothing and reveal no key. Every role may call them.
	monitoringRoutes = []string{"GET /metrics", "GET /v1/stats", "GET /v1/regions", "GET /v1/cluster"}
	// addingRoutes save keys and await their announcement, and never remove one.
	addingRoutes = []string{"POST /v1/provide", "POST /v1/dataset", "POST /v1/prioritize", "POST /v1/findable"}
)

// checkRoute returns an error unless the role may call the route of r. A new route that is no GET needs roleFull.
func (caller role) checkRoute(r *http.Request) error {
	switch {
	case caller == roleFull || slices.Contains(monitoringRoutes, r.Pattern):
	case caller == roleAdd && !slices.Contains(addingRoutes, r.Pattern):
		return newStatusError(http.StatusForbidden, "the token can only add keys; this request needs the node's api-token")
	case caller == roleRead && !isReadOnly(r):
		return newStatusError(http.StatusForbidden, "the token is read-only; this request needs the node's api-token")
	case caller == roleMonitor:
		return newStatusError(http.StatusForbidden,
			"the node has no api-token, so only its own user (ID %d) and root may make this request; call as one of them, or give the node a token", os.Geteuid())
	}
	return nil
}

// requireAccess passes on the requests that their role allows.
func (s *server) requireAccess(next http.Handler) http.Handler {
	return s.reportErrors(func(w http.ResponseWriter, r *http.Request) error {
		caller, err := s.findRole(w, r)
		if err != nil {
			return err
		} else if err := caller.checkRoute(r); err != nil {
			return err
		}
		if caller != roleFull {
			r = r.WithContext(context.WithValue(r.Context(), roleKey{}, caller))
		}
		if err := protectConnection(r); err != nil {
			return err
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

func (s *server) findRole(w http.ResponseWriter, r *http.Request) (role, error) {
	switch {
	case s.config.Token == "":
		return findLocalRole(r)
	case hasToken(r, s.config.Token):
		return roleFull, nil
	case hasToken(r, s.config.AddToken):
		return roleAdd, nil
	case hasToken(r, s.config.ReadToken):
		return roleRead, nil
	}
	w.Header().Set("WWW-Authenticate", "Bearer")
	return roleMonitor, newStatusError(http.StatusUnauthorized, "the bearer token is missing or wrong")
}

// findLocalRole returns the role of the user that owns the client's socket. Where the system cannot tell, warnOfOpenAccess warns.
func findLocalRole(r *http.Request) (role, error) {
	if !socketowner.IsSupported {
		return roleFull, nil
	}
	client, parseErr := netip.ParseAddrPort(r.RemoteAddr)
	server, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	if parseErr != nil || !isTCP {
		return roleMonitor, nil
	}
	switch userID, err := socketowner.FindUser(client, server.AddrPort()); {
	case err == nil && (userID == 0 || userID == os.Geteuid()):
		return roleFull, nil
	case err == nil || errors.Is(err, socketowner.ErrNotFound) || slices.Contains(monitoringRoutes, r.Pattern):
		return roleMonitor, nil
	default:
		return roleMonitor, fmt.Errorf("find the user of the request, which a node without an api-token must know: %w", err)
	}
}

// warnOfOpenAccess warns if every local user has full access.
func (c Config) warnOfOpenAccess() {
	if c.Token == "" && !socketowner.IsSupported {
		c.Logger.Warn("on this operating system every local user has full access to an API without a token; set one on a shared machine")
	}
}

// roleKey is the context key of a role other than roleFull.
type roleKey struct{}

// perRole is one limit for each role, so that a restricted role cannot use up that of roleFull. No node has both roleRead and roleMonitor.
type perRole[T any] struct{ full, add, read T }

// selectValue returns the value for the request that ctx belongs to.
func (p perRole[T]) selectValue(ctx context.Context) T {
	switch ctx.Value(roleKey{}) {
	case nil:
		return p.full
	case roleAdd:
		return p.add
	default:
		return p.read
	}
}

func hasToken(r *http.Request, expected string) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return expected != "" && strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
}

// isReadOnly reports whether the route of r changes nothing. Profiles are excluded, because they slow the node.
func isReadOnly(r *http.Request) bool {
	return strings.HasPrefix(r.Pattern, "GET /") && !strings.HasPrefix(r.Pattern, "GET /debug/") ||
		strings.HasPrefix(r.Pattern, "POST /v1/verify") || r.Pattern == "POST /v1/findable"
}
