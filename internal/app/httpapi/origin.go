package httpapi

import (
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
