package daemon

import "net/http"

// requireLease passes a request to owner while checkLease succeeds, and otherwise to standby. It aborts
// the response to a GET that ends after the ownership, because a store that has lost keys may have answered it.
func requireLease(checkLease func() error, owner, standby http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if checkLease() != nil {
			standby.ServeHTTP(w, r)
			return
		}
		owner.ServeHTTP(w, r)
		if r.Method == http.MethodGet && checkLease() != nil {
			panic(http.ErrAbortHandler)
		}
	})
}
