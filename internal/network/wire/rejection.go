package wire

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/multiformats/go-multihash"
)

const (
	// rejectionRounds is how often a key must fail where a control key succeeds before it is skipped.
	rejectionRounds = 6
	// controlSearchLimit is how many following keys are candidates for the control key.
	controlSearchLimit = 4096
)

// errKeyGone ends a trial whose key has left the source.
var errKeyGone = errors.New("key is no longer in the source")

// trial sends one message count times on an accepted stream, and returns nil if the peer handled them all.
type trial func(accepted *stream, count int) error

// settleNextKey finds out whether the peer rejects the first unacknowledged key
// or refuses records in general. It returns true if it acknowledged the key, as
// rejected or as handled. Other errors recur on the transfer's next stream.
func (t *transfer) settleNextKey() bool {
	cursor := t.source.LastAcknowledged()
	keys, err := t.source.ReadKeys(cursor, 1)
	if err != nil || len(keys) == 0 {
		return false
	}
	key := keys[0]
	rejected := t.isRejected(t.newRecordTrial(cursor, key), t.newRecordTrial(t.chooseControlCursor(key), nil))
	if !bytes.Equal(cursor, t.source.LastAcknowledged()) {
		return true
	}
	if !rejected && t.recordCount == 0 && !isSHA256Key(key) {
		// The source may have no acceptable key. A JS peer validates the keys of queries in the same way.
		rejected = t.isRejected(newQueryTrial(key), newQueryTrial(findSubstituteKey(key)))
	}
	if rejected {
		t.network.config.Logger.Debug("peer rejects a key", "peer", t.target.ID, "key", multihash.Multihash(key).B58String())
		t.profile.recordRejection(key)
		t.profile.flow.recordRejection()
		t.acknowledgeWindow(window{last: key})
	}
	return rejected
}

// isRejected reports whether the peer tells suspect from control. Each round
// sends control several times, waits as long as that took, and sends suspect
// once. A rate limit that admitted control has refilled by then.
func (t *transfer) isRejected(suspect, control trial) bool {
	roundStart := time.Now()
	for round := range rejectionRounds {
		// The count varies, so that control does not exactly use up a fixed allowance in every round.
		if handled, _ := t.runTrial(control, 2+round%3); !handled || t.sleepFor(time.Since(roundStart)) != nil {
			return false
		}
		roundStart = time.Now()
		if _, refused := t.runTrial(suspect, 1); !refused {
			return false
		}
	}
	return true
}

// runTrial runs send on a new stream. refused is true only if the peer accepted the stream and then ended it.
func (t *transfer) runTrial(send trial, count int) (handled, refused bool) {
	accepted, err := t.openAcceptedStream()
	if err != nil {
		return false, false
	}
	err = send(accepted, count)
	accepted.closeWithError(err)
	return err == nil, t.isRefusal(err) && !errors.Is(err, errKeyGone)
}

// newRecordTrial sends the key that follows cursor. If suspect is not nil, that
// key must be suspect, and it is acknowledged if the peer handles it.
func (t *transfer) newRecordTrial(cursor, suspect []byte) trial {
	return func(accepted *stream, count int) error {
		keys, err := t.source.ReadKeys(cursor, 1)
		if err != nil {
			return err
		}
		if len(keys) == 0 || suspect != nil && !bytes.Equal(keys[0], suspect) {
			return errKeyGone
		}
		frames := append(bytes.Repeat(t.template.appendRecord(nil, keys[0]), count), t.network.selfQuery...)
		if err = accepted.exchangeFrames(frames, findNode, ignoreField); err == nil && suspect != nil {
			t.acknowledgeWindow(window{last: suspect, lastRecordAfter: cursor, recordCount: 1})
		}
		return err
	}
}

func newQueryTrial(key []byte) trial {
	return func(accepted *stream, count int) (err error) {
		for ; count > 0 && err == nil; count-- {
			err = accepted.exchangeFrames(encodeQuery(getProviders, key), getProviders, ignoreField)
		}
		return err
	}
}

// chooseControlCursor returns the cursor before a key that the peer is expected
// to accept: one that it did accept, or else a random one that follows suspect.
func (t *transfer) chooseControlCursor(suspect []byte) []byte {
	if t.recordCount > 0 && t.stallCount%2 == 0 {
		return t.acceptedAfter
	}
	keys, _ := t.source.ReadKeys(suspect, controlSearchLimit)
	if len(keys) == 0 {
		return suspect
	}
	index := rand.IntN(len(keys))
	if offset := slices.IndexFunc(keys[index:], isSHA256Key); offset >= 0 {
		index += offset
	} else if first := slices.IndexFunc(keys, isSHA256Key); first >= 0 {
		index = first
	}
	if index == 0 {
		return suspect
	}
	return keys[index-1]
}
