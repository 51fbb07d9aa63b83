package httpapi

import (
	"context"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// isLoopbackHost excludes IPv4-mapped addresses. Browsers send no Sec-Fetch-Site
// header to those, so isCrossOrigin could not detect a cross-origin GET.
func isLoopbackHost(host string) bool {
	address, err := netip.ParseAddr(host)
	return strings.EqualFold(host, "localhost") || err == nil && address.IsLoopback() && !address.Is4In6()
}

// requireToken passes on the requests that the token, the read-only token or the absence of a token allows.
func (s *server) requireToken(next http.Handler) http.Handler {
	return s.reportErrors(func(w http.ResponseWriter, r *http.Request) error {
		switch {
		case s.config.Token == "" || hasToken(r, s.config.Token):
		case s.config.ReadToken == "" || !hasToken(r, s.config.ReadToken):
			w.Header().Set("WWW-Authenticate", "Bearer")
			return newStatusError(http.StatusUnauthorized, "the bearer token is missing or wrong")
		case !isReadOnly(r):
			return newStatusError(http.StatusForbidden, "the token is read-only; this request needs the node's api-token")
		default:
			r = r.WithContext(context.WithValue(r.Context(), readTokenKey{}, true))
		}
		if err := protectConnection(r); err != nil {
			return err
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// readTokenKey marks the context of a request that has the read-only token.
type readTokenKey struct{}

// perToken is one limit for each token, so that the read-only token cannot use up that of the other.
type perToken[T any] struct{ readWrite, readOnly T }

// selectValue returns the value for the request that ctx belongs to.
func (p perToken[T]) selectValue(ctx context.Context) T {
	if ctx.Value(readTokenKey{}) != nil {
		return p.readOnly
	}
	return p.readWrite
}

func hasToken(r *http.Request, expected string) bool {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	return strings.EqualFold(scheme, "Bearer") && subtle.ConstantTimeCompare([]byte(token), []byte(expected)) == 1
}

// isReadOnly reports whether the route of r changes nothing. Profiles are excluded, because they slow the node.
func isReadOnly(r *http.Request) bool {
	return strings.HasPrefix(r.Pattern, "GET /") && !strings.HasPrefix(r.Pattern, "GET /debug/") ||
		strings.HasPrefix(r.Pattern, "POST /v1/verify") || r.Pattern == "POST /v1/findable"
}

// requireSameOrigin refuses the requests that a page of another site can make a browser send.
func (s *server) requireSameOrigin(next http.Handler) http.Handler {
	return s.reportErrors(func(w http.ResponseWriter, r *http.Request) error {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'; form-action 'none'")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		// After DNS rebinding a request is same-origin, but it has the other site's Host and no token.
		if s.config.Token == "" && !isLoopbackHost((&url.URL{Host: r.Host}).Hostname()) {
			return newStatusError(http.StatusForbidden, "host %q is not loopback; other hosts require an API token on the node", r.Host)
		}
		if isCrossOrigin(r) {
			return newStatusError(http.StatusForbidden, "cross-origin requests are refused")
		}
		next.ServeHTTP(w, r)
		return nil
	})
}

// isCrossOrigin differs from http.CrossOriginProtection in covering GET, which
// can start a key scan or a CPU profile. A link to the status page is exempt.
func isCrossOrigin(r *http.Request) bool {
	if site := r.Header.Get("Sec-Fetch-Site"); site != "" {
		isPageLink := r.URL.Path == "/" && r.Header.Get("Sec-Fetch-Mode") == "navigate"
		return site != "same-origin" && site != "none" && !isPageLink
	}
	origin := r.Header.Get("Origin")
	return origin != "" && origin != "http://"+r.Host && origin != "https://"+r.Host
}
