package httpapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
)

const (
	// SyncRenewalTimeout is how long a started sync waits for its input or for a renewal.
	SyncRenewalTimeout = 20 * time.Second
	maxSyncIDLength    = 64
)

var errNoSyncSession = fmt.Errorf("%w: no sync with this id waits for its input", node.ErrSyncStartLost)

// SyncStart is the response to the start of a sync.
type SyncStart struct {
	// AcceptsPacked tells that the input may be that of keyinput.WritePacked, which releases up to 0.3.0 do not read.
	AcceptsPacked bool `json:"accepts_packed"`
}

// syncSession is a sync that starts with one request and gets its input from a later one, which a proxy
// may delay until the end of its body. Its goroutine ends with that request, or after SyncRenewalTimeout.
type syncSession struct {
	cancel context.CancelFunc
	// expiry calls cancel, unless the input has arrived.
	expiry *time.Timer
	input  chan keyinput.Stream
	// started is closed once later provides and removes win over the sync, and done once result and err are set.
	started, done chan struct{}
	result        node.SyncResult
	err           error
	// body is nil until the input has arrived. syncSessions.mutex guards it.
	body *bodyReader
}

// syncSessions serves the routes of a syncSession.
type syncSessions struct {
	server   *server
	mutex    sync.Mutex
	sessions map[string]*syncSession
}

func (s *syncSessions) handleStart(w http.ResponseWriter, r *http.Request) error {
	var options node.SyncOptions
	if err := parseParameters(r, map[string]*string{"id": &options.ID}, map[string]*bool{
		"allow_empty": &options.AllowEmpty, "allow_shrink": &options.AllowShrink, "dry_run": &options.DryRun, "restart": &options.Restart,
	}); err != nil {
		return err
	}
	if options.ID == "" || len(options.ID) > maxSyncIDLength {
		return newStatusError(http.StatusBadRequest, "parameter id has %d bytes, must have 1 to %d", len(options.ID), maxSyncIDLength)
	}
	session := s.openSession(context.WithoutCancel(r.Context()), options)
	select {
	case <-session.started:
		return writeJSON(w, http.StatusOK, SyncStart{AcceptsPacked: true})
	case <-session.done:
		return session.err
	case <-r.Context().Done():
		session.cancel()
		return r.Context().Err()
	}
}

// openSession returns the session of options.ID, which it starts unless it exists.
func (s *syncSessions) openSession(ctx context.Context, options node.SyncOptions) *syncSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if existing := s.sessions[options.ID]; existing != nil {
		return existing
	}
	ctx, cancel := context.WithCancel(ctx)
	session := &syncSession{
		cancel: cancel, expiry: time.AfterFunc(SyncRenewalTimeout, cancel),
		input: make(chan keyinput.Stream, 1), started: make(chan struct{}), done: make(chan struct{}),
	}
	s.sessions[options.ID] = session
	go func() {
		defer close(session.done)
		defer cancel()
		session.result, session.err = s.server.runSync(ctx, func(yield func(multihash.Multihash, error) bool) {
			session.expiry.Reset(SyncRenewalTimeout)
			close(session.started)
			select {
			case keys := <-session.input:
				keys(yield)
			case <-ctx.Done():
				yield(nil, ctx.Err())
			}
		}, options)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		session.expiry.Stop()
		delete(s.sessions, options.ID)
	}()
	return session
}

// updateSession calls update, under the mutex, with the session that r names. flags is the other parameters of r.
func (s *syncSessions) updateSession(r *http.Request, flags map[string]*bool, update func(*syncSession) error) (*syncSession, error) {
	var id string
	if err := parseParameters(r, map[string]*string{"id": &id}, flags); err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.sessions[id] == nil {
		return nil, errNoSyncSession
	}
	return s.sessions[id], update(s.sessions[id])
}

func (s *syncSessions) handleRenew(w http.ResponseWriter, r *http.Request) error {
	if _, err := s.updateSession(r, nil, func(session *syncSession) error {
		if session.body == nil {
			session.expiry.Reset(SyncRenewalTimeout)
		}
		return nil
	}); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *syncSessions) handleInput(w http.ResponseWriter, r *http.Request) error {
	body := newBodyReader(w, r.Body, streamIdleTimeout)
	var isPacked bool
	session, err := s.updateSession(r, map[string]*bool{"packed": &isPacked}, func(session *syncSession) error {
		if session.body != nil {
			return errNoSyncSession
		}
		session.body = body
		session.expiry.Stop()
		return nil
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(r.Context(), session.cancel)()
	read := keyinput.ReadText
	if isPacked {
		read = func(input io.Reader, _ keyinput.Options) keyinput.Stream { return keyinput.ReadPacked(input) }
	}
	session.input <- readBodyKeysWithOptions(r, body, read, keyinput.Options{})
	if <-session.done; session.err != nil {
		return session.err
	}
	return writeJSON(w, http.StatusOK, session.result)
}

// handleCancel responds once the sync has ended, so that the next one is not refused.
func (s *syncSessions) handleCancel(w http.ResponseWriter, r *http.Request) error {
	session, err := s.updateSession(r, nil, func(session *syncSession) error {
		if session.cancel(); session.body != nil {
			session.body.abortReads(context.Canceled)
		}
		return nil
	})
	if err != nil {
		return err
	}
	select {
	case <-session.done:
		return writeJSON(w, http.StatusOK, struct{}{})
	case <-r.Context().Done():
		return r.Context().Err()
	}
}
