package denylist

import (
	"context"
	"iter"
	"log/slog"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/require"

	"github.com/keysweep/keysweep/internal/app/apitest"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// fixture is a list in a file, and a Target whose saved keys stay held while they are denied.
type fixture struct {
	t      *testing.T
	path   string
	copies durable.Directory

	mutex    sync.Mutex
	isDenied map[string]bool
}

func newFixture(t *testing.T, saved []multihash.Multihash) *fixture {
	f := &fixture{t: t, path: filepath.Join(t.TempDir(), "a.deny"), copies: durable.Directory{FS: vfs.NewMem(), Path: "copies"}, isDenied: map[string]bool{}}
	f.setDenied(saved, false)
	return f
}

func (f *fixture) setDenied(keys []multihash.Multihash, isDenied bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range keys {
		f.isDenied[string(key)] = isDenied
	}
}

func (f *fixture) listKeys(isDenied bool) (keys []multihash.Multihash) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for key := range maps.Keys(f.isDenied) {
		if f.isDenied[key] == isDenied {
			keys = append(keys, multihash.Multihash(key))
		}
	}
	return keys
}

func (f *fixture) Keys(context.Context) keyinput.Stream {
	return keyinput.NewStream(f.listKeys(false)...)
}

func (f *fixture) Denials(context.Context) iter.Seq2[node.DeniedKey, error] {
	return func(yield func(node.DeniedKey, error) bool) {
		keyinput.NewStream(f.listKeys(true)...)(func(key multihash.Multihash, _ error) bool {
			return yield(node.DeniedKey{Key: key, Denial: node.Denial{IsFromList: true}}, nil)
		})
	}
}

func (f *fixture) DenyListed(_ context.Context, keys []multihash.Multihash) (node.DenyResult, error) {
	f.setDenied(keys, true)
	return node.DenyResult{}, nil
}

func (f *fixture) AllowListed(_ context.Context, keys []multihash.Multihash) (node.AllowResult, error) {
	f.setDenied(keys, false)
	return node.AllowResult{}, nil
}

// writeList writes a hashed rule for each of keys, and then suffix.
func (f *fixture) writeList(keys []multihash.Multihash, suffix string) {
	var rules strings.Builder
	for _, key := range keys {
		rules.WriteString(formatLegacyRule(cid.Raw, key) + "\n")
	}
	require.NoError(f.t, os.WriteFile(f.path, []byte(rules.String()+suffix), 0o600))
}

func (f *fixture) newEnforcer() *Enforcer {
	enforcer, err := NewEnforcer(f.t.Context(), []string{f.path}, f.copies, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	return enforcer
}

// startEnforcer returns half a period before a poll.
func (f *fixture) startEnforcer() (enforcer *Enforcer, stop func()) {
	enforcer = f.newEnforcer()
	ctx, stop := context.WithCancel(f.t.Context())
	go enforcer.Run(ctx, f)
	time.Sleep(pollPeriod / 2)
	return enforcer, stop
}

func (f *fixture) requireDeniedAfter(pollCount int, expected []multihash.Multihash) {
	f.t.Helper()
	time.Sleep(time.Duration(pollCount) * pollPeriod)
	denied := f.listKeys(true)
	require.Len(f.t, denied, len(expected))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range expected {
		require.True(f.t, f.isDenied[string(key)])
	}
}

func TestChangeDeniesAtOnceAndLiftsAfterASecondPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(5)
		f := newFixture(t, keys[:4])
		f.writeList(keys[:2], formatPlainRule(keys[4]))
		f.startEnforcer()
		f.requireDeniedAfter(1, []multihash.Multihash{keys[0], keys[1], keys[4]})
		f.writeList(keys[1:3], "")
		f.requireDeniedAfter(1, []multihash.Multihash{keys[0], keys[1], keys[2], keys[4]})
		f.requireDeniedAfter(1, keys[1:3])
	})
}

func TestIncompleteListLiftsNothing(t *testing.T) {
	keys := apitest.NewKeys(2*maxUnguardedLoss + 10)
	for name, damage := range map[string]func(*fixture){
		"missing":         func(f *fixture) { require.NoError(f.t, os.Remove(f.path)) },
		"empty":           func(f *fixture) { f.writeList(nil, "") },
		"error page":      func(f *fixture) { f.writeList(nil, "<html>") },
		"cut in a rule":   func(f *fixture) { f.writeList(keys[1:], "//0123") },
		"cut before half": func(f *fixture) { f.writeList(keys[:maxUnguardedLoss], "") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, keys)
				f.writeList(keys, "")
				_, stop := f.startEnforcer()
				f.requireDeniedAfter(1, keys)
				damage(f)
				f.requireDeniedAfter(5, keys)
				stop()
				restarted, _ := f.startEnforcer()
				f.requireDeniedAfter(5, keys)
				require.True(t, restarted.IsDenied(keys[0]))
			})
		})
	}
}

func TestOldCopyLiftsNoDenialOfAnotherMachine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(2)
		f := newFixture(t, keys)
		f.writeList(keys[:1], "")
		_, stop := f.startEnforcer()
		f.requireDeniedAfter(1, keys[:1])
		stop()
		f.setDenied(keys, true)
		require.NoError(t, os.Remove(f.path))
		f.startEnforcer()
		f.requireDeniedAfter(5, keys)
	})
}

func TestRestartAppliesTheRulesThatTheCopyLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(2)
		f := newFixture(t, keys)
		f.writeList(keys[:1], "")
		_, stop := f.startEnforcer()
		f.requireDeniedAfter(1, keys[:1])
		stop()
		f.writeList(keys[1:], "")
		restarted := f.newEnforcer()
		require.True(t, restarted.IsDenied(keys[1]), "the first write must be screened by the file")
		go restarted.Run(t.Context(), f)
		time.Sleep(pollPeriod / 2)
		f.requireDeniedAfter(0, keys)
		f.requireDeniedAfter(1, keys[1:])
	})
}

func TestStandbyReadsTheListsWhenItBecomesTheOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(1)
		f := newFixture(t, nil)
		f.writeList(nil, "")
		standby := f.newEnforcer()
		time.Sleep(time.Hour)
		f.writeList(keys, "")
		go standby.Run(t.Context(), f)
		synctest.Wait()
		require.True(t, standby.IsDenied(keys[0]))
	})
}

func TestKeyOfAWriteThatOutlastsTheScanIsDenied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		keys := apitest.NewKeys(1)
		f := newFixture(t, nil)
		f.writeList(nil, "")
		enforcer, _ := f.startEnforcer()
		require.NoError(t, enforcer.ScreenStream(t.Context(), f, keyinput.NewStream(keys...), func(screened keyinput.Stream) error {
			passed, err := keyinput.CollectKeys(screened)
			f.writeList(keys, "")
			f.requireDeniedAfter(5, nil)
			f.setDenied(passed, false)
			return err
		}))
		f.requireDeniedAfter(1, keys)
	})
}

func TestDownloadIsWholeOrFails(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"1"`); r.URL.Path == "/cut" {
			w.Header().Set("Content-Length", "100")
			_, _ = w.Write([]byte("# a\n"))
			return
		}
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("# a\n"))
	}))
	defer server.Close()
	source := Source{Location: server.URL + "/cut?token=secret"}
	_, err := source.ReadContent(t.Context())
	require.ErrorContains(t, err, "unexpected EOF")
	require.NotContains(t, err.Error(), "secret")

	source.Location = server.URL
	content, err := source.ReadContent(t.Context())
	require.NoError(t, err)
	require.Equal(t, "# a\n", string(content))
	_, err = source.ReadContent(t.Context())
	require.ErrorIs(t, err, errNotModified)
}
