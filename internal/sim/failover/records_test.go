package failover

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	pb "github.com/libp2p/go-libp2p-kad-dht/pb"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apiclient"
)

func TestCheckFindsMissingAndRemovedRecords(t *testing.T) {
	saved, removed := batch{number: 0, state: stateSaved}, batch{number: 1, state: stateRemoved, acknowledgedAt: time.Now().Add(-time.Minute)}
	for name, test := range map[string]struct {
		announced, resent []batch
		expectedViolation string
	}{
		"correct":         {[]batch{saved}, []batch{saved}, ""},
		"never announced": {nil, []batch{saved}, "no peer received"},
		"not resent":      {[]batch{saved}, nil, "no peer received"},
		"returned":        {[]batch{saved}, []batch{saved, removed}, "a peer received its keys afterwards"},
	} {
		t.Run(name, func(t *testing.T) {
			r := &run{Options: Options{KeysPerCall: 3, Records: &RecordLog{MaxStreamDuration: time.Second}}}
			announce := func(batches []batch) {
				for _, b := range batches {
					for _, key := range r.listKeys(b, r.KeysPerCall) {
						r.Records.ObserveRequest(t.Context(), nil, pb.NewMessage(pb.Message_ADD_PROVIDER, key, 0))
					}
				}
			}
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				announce(test.resent)
				w.Header().Set("Content-Type", "application/json")
				_, _ = w.Write([]byte("{}"))
			}))
			defer server.Close()
			var err error
			r.Client, err = apiclient.New(server.URL, "")
			require.NoError(t, err)
			announce(test.announced)
			require.NoError(t, r.checkRecords(t.Context(), []batch{saved, removed}))
			if test.expectedViolation == "" {
				require.Empty(t, r.result.Violations)
			} else {
				require.Len(t, r.result.Violations, 1)
				require.Contains(t, r.result.Violations[0], test.expectedViolation)
			}
		})
	}
}
