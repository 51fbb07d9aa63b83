package denylist

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

const (
	pollPeriod = time.Minute
	// batchSize is a number of denials that fits the log of a full disk.
	batchSize = 8000
	// writeWait is how long a scan waits for the writes that began under earlier rules, to save a second scan.
	writeWait = 5 * time.Second
)

// Target is the part of a node that an Enforcer uses.
type Target interface {
	Keys(ctx context.Context) keyinput.Stream
	Denials(ctx context.Context) iter.Seq2[node.DeniedKey, error]
	DenyListed(ctx context.Context, keys []multihash.Multihash) (node.DenyResult, error)
	AllowListed(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error)
}

// ruleSet is the rules in effect between two changes of the subscriptions.
type ruleSet struct {
	// latest has a list of each subscription. So has trusted, or it is nil.
	latest, trusted Lists
	// previous is the trusted lists where there are any, or nil if those equal latest.
	previous Lists
	// writeCount counts the running writes that began under these rules.
	writeCount atomic.Int64
}

func (r *ruleSet) isDenied(key multihash.Multihash) bool {
	return r.latest.IsDenied(key) || r.previous.IsDenied(key)
}

// Enforcer keeps the listed denials of a node equal to denylists. A hashed rule does not reveal its key,
// so the Enforcer scans the saved keys when the rules change, and every write passes ScreenBatch or ScreenStream.
type Enforcer struct {
	subscriptions []*subscription
	logger        *slog.Logger

	// pollLock guards the subscriptions and the next two fields. nextPollAt is zero until every subscription has been read.
	pollLock         chan struct{}
	nextPollAt       time.Time
	hasPollSucceeded bool

	// mutex guards earlier, and makes a write's choice of rules atomic with its count.
	mutex sync.Mutex
	rules atomic.Pointer[ruleSet]
	// earlier has the replaced rules whose writes a scan has yet to cover.
	earlier []*ruleSet
}

// NewEnforcer reads each of locations. It fails if one is unreadable or invalid, and copies lacks an earlier version of it.
func NewEnforcer(ctx context.Context, locations []string, copies durable.Directory, logger *slog.Logger) (*Enforcer, error) {
	e, isCurrent := &Enforcer{logger: logger, pollLock: make(chan struct{}, 1)}, true
	for _, location := range locations {
		s := &subscription{source: Source{Location: location}, copies: copies}
		if err := s.loadCopy(); err != nil {
			logger.Warn("the copy of a denylist is unusable", "error", err)
		}
		// A URL with a copy is left to Run, so that its server cannot delay a restart. Run also reports the error of a file with a copy.
		if s.trusted != nil && s.source.isURL() {
			isCurrent = false
		} else if err := s.poll(ctx); err != nil && s.trusted == nil {
			return nil, err
		}
		e.subscriptions = append(e.subscriptions, s)
	}
	if isCurrent {
		e.nextPollAt = time.Now().Add(pollPeriod)
	}
	e.rules.Store(&ruleSet{})
	e.updateRules()
	return e, nil
}

// updateRules puts the lists of the subscriptions into effect.
func (e *Enforcer) updateRules() {
	next := &ruleSet{}
	for _, s := range e.subscriptions {
		next.latest, next.previous, next.trusted = append(next.latest, s.latest), append(next.previous, cmp.Or(s.trusted, s.latest)), append(next.trusted, s.trusted)
	}
	if slices.Equal(next.latest, next.previous) {
		next.previous = nil
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if current := e.rules.Load(); !slices.Equal(next.latest, current.latest) || !slices.Equal(next.trusted, current.trusted) {
		e.earlier = append(e.earlier, current)
		e.rules.Store(next)
	}
}

// Run applies the lists to target, and then follows their changes until ctx ends. Calls for different targets may overlap, and share their polls.
func (e *Enforcer) Run(ctx context.Context, target Target) {
	// scanned is the lists for which the saved keys were scanned, and lifted the rules by which denials were lifted.
	var scanned Lists
	var lifted *ruleSet
	// A copy or a failed poll may be older than the list by which another machine of the bucket has denied keys.
	var needsRescan, isCurrent bool
	for pollAt := e.getNextPollTime(); ctx.Err() == nil; {
		var err error
		rules := e.rules.Load()
		if !slices.Equal(rules.latest, scanned) || needsRescan && !e.hasEarlierWrites() {
			if needsRescan, err = e.denyKeys(ctx, target, rules); err == nil {
				scanned = rules.latest
			} else {
				scanned = nil
			}
		}
		if err == nil && isCurrent && rules != lifted && slices.Equal(rules.latest, rules.trusted) {
			if err = liftDenials(ctx, target, rules); err == nil {
				lifted = rules
			}
		}
		if err != nil && ctx.Err() == nil {
			e.logger.Warn("the denylists are not fully applied", "error", err)
		}
		if sleep(ctx, time.Until(pollAt)) {
			isCurrent, pollAt = e.pollSubscriptions(ctx)
		}
	}
}

func (e *Enforcer) getNextPollTime() time.Time {
	e.pollLock <- struct{}{}
	defer func() { <-e.pollLock }()
	return e.nextPollAt
}

// pollSubscriptions reads the lists, unless that is not due because the call for another target has.
func (e *Enforcer) pollSubscriptions(ctx context.Context) (isCurrent bool, nextPollAt time.Time) {
	e.pollLock <- struct{}{}
	defer func() { <-e.pollLock }()
	if time.Now().Before(e.nextPollAt) {
		return e.hasPollSucceeded, e.nextPollAt
	}
	e.hasPollSucceeded = true
	for _, s := range e.subscriptions {
		if err := s.poll(ctx); err != nil {
			e.hasPollSucceeded = false
			e.logger.Warn("a denylist lifts no denial, and its earlier rules stay in effect", "error", err)
		}
	}
	e.nextPollAt = time.Now().Add(pollPeriod)
	e.updateRules()
	return e.hasPollSucceeded, e.nextPollAt
}

// sleep reports whether duration has passed before the end of ctx.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

func (e *Enforcer) hasEarlierWrites() bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.earlier = slices.DeleteFunc(e.earlier, func(rules *ruleSet) bool { return rules.writeCount.Load() == 0 })
	return len(e.earlier) > 0
}

// denyKeys denies the keys that rules name, and the saved ones that they match. needsRescan tells that a running write may save another.
func (e *Enforcer) denyKeys(ctx context.Context, target Target, rules *ruleSet) (needsRescan bool, err error) {
	deny := func(keys []multihash.Multihash) error {
		_, err := target.DenyListed(ctx, keys)
		return err
	}
	if err := visitBatches(rules.latest.ListNamedKeys, deny); err != nil || !rules.latest.HasHashedRules() {
		return false, err
	}
	if e.hasEarlierWrites() {
		sleep(ctx, writeWait)
	}
	needsRescan = e.hasEarlierWrites()
	return needsRescan, visitBatches(SelectDenied(target.Keys(ctx), rules.isDenied), deny)
}

func liftDenials(ctx context.Context, target Target, rules *ruleSet) error {
	return visitBatches(func(yield func(multihash.Multihash, error) bool) {
		for denial, err := range target.Denials(ctx) {
			if (err != nil || denial.IsFromList && !rules.isDenied(denial.Key)) && !yield(denial.Key, err) {
				return
			}
		}
	}, func(keys []multihash.Multihash) error {
		_, err := target.AllowListed(ctx, keys)
		return err
	})
}

// visitBatches also visits the keys before an error, because a damaged disk ends its listing with one.
func visitBatches(keys keyinput.Stream, visit func([]multihash.Multihash) error) error {
	collected, listErr := keyinput.CollectKeys(keys)
	for batch := range slices.Chunk(collected, batchSize) {
		if err := visit(batch); err != nil {
			return errors.Join(listErr, err)
		}
	}
	return listErr
}

// IsDenied reports whether a list denies key.
func (e *Enforcer) IsDenied(key multihash.Multihash) bool { return e.rules.Load().isDenied(key) }

// beginWrite counts a write until end is called.
func (e *Enforcer) beginWrite() (end func()) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	rules := e.rules.Load()
	rules.writeCount.Add(1)
	return func() { rules.writeCount.Add(-1) }
}

// ScreenBatch calls write with those of keys that a list denies.
func (e *Enforcer) ScreenBatch(keys []multihash.Multihash, write func(denied []multihash.Multihash) error) error {
	defer e.beginWrite()()
	denied, _ := keyinput.CollectKeys(SelectDenied(keyinput.NewStream(keys...), e.IsDenied))
	return write(denied)
}

// ScreenStream calls write with keys. It first denies on target those that a list denies, so that the write skips and counts them.
func (e *Enforcer) ScreenStream(ctx context.Context, target Target, keys keyinput.Stream, write func(keyinput.Stream) error) error {
	defer e.beginWrite()()
	return write(func(yield func(multihash.Multihash, error) bool) {
		var matched []multihash.Multihash
		yieldMatched := func() bool {
			if len(matched) == 0 {
				return true
			} else if _, err := target.DenyListed(ctx, matched); err != nil {
				yield(nil, err)
				return false
			}
			defer func() { matched = nil }()
			return !slices.ContainsFunc(matched, func(key multihash.Multihash) bool { return !yield(key, nil) })
		}
		for next, err := range matchKeys(keys, e.IsDenied) {
			if err != nil || !next.isDenied {
				if !yield(next.key, err) || err != nil {
					return
				}
			} else if matched = append(matched, next.key); len(matched) == batchSize && !yieldMatched() {
				return
			}
		}
		yieldMatched()
	})
}
