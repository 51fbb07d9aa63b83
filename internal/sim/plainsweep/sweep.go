// Package plainsweep is the announcer that defines where the floor applies. It looks up a region, sends it its
// records and goes on, with about two dials per peer and no repair. It shares no scheduling code with keysweep.
package plainsweep

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/semaphore"

	"github.com/keysweep/keysweep/internal/network/transport"
	"github.com/keysweep/keysweep/internal/sim/swarm"
)

const (
	// lookaheadDivisor lets lookups run a 50th of the peers ahead of the region, so that its dial timeouts do not idle the sweep.
	lookaheadDivisor = 50
	// maxBandwidthWaiters keeps transfers short on a full link, so that a lookup is still valid when its records arrive.
	maxBandwidthWaiters = 4
	// pollsPerGrace gives a poll each second at the default interval.
	pollsPerGrace = 7200
)

// Config configures a Sweep.
type Config struct {
	// Network applies the limits on dials and bytes.
	Network         transport.Network
	Bootstrap       []peer.AddrInfo
	Interval, Grace time.Duration
	// Connections is the mean number of connections that the sweep may use.
	Connections float64
}

// Sweep announces a set of keys. It is safe for concurrent use.
type Sweep struct {
	config  Config
	permits *semaphore.Weighted
	visits  sync.WaitGroup

	mutex sync.Mutex
	table table
	keys  keySet
}

// New returns a sweep without keys.
func New(config Config) *Sweep {
	return &Sweep{
		config: config, permits: semaphore.NewWeighted(int64(math.Ceil(config.Connections))),
		table: table{retryDelay: config.Interval / 4, byID: make(map[peer.ID]*contact)},
	}
}

// SetSaved adds or removes a key.
func (s *Sweep) SetSaved(key []byte, isSaved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keys.setSaved(key, isSaved)
}

// Run sweeps until ctx ends. Only the limits pace a cycle, and at most two begin in an interval.
func (s *Sweep) Run(ctx context.Context) {
	defer s.visits.Wait()
	for startAt := time.Now(); swarm.SleepFor(ctx, time.Until(startAt)) == nil; {
		startAt = time.Now().Add(s.config.Interval / 2)
		s.addPeers(s.config.Bootstrap)
		for cursor, isComplete := uint64(0), false; !isComplete && ctx.Err() == nil; {
			region := s.lookUpRegion(ctx, cursor)
			s.sendRegion(ctx, region)
			cursor, isComplete = region.last+1, region.last == math.MaxUint64
		}
	}
}

// lookUpRegion returns the region at cursor once all candidates for its keys have answered or failed.
func (s *Sweep) lookUpRegion(ctx context.Context, cursor uint64) (region subtree) {
	staleBefore := time.Now().Add(-s.config.Grace)
	isStale := func(c *contact) bool { return c.queriedAt.Before(staleBefore) }
	for ctx.Err() == nil {
		s.mutex.Lock()
		region = s.table.findRegion(cursor)
		first, end := s.table.findCandidates(region)
		contacts := s.table.sorted
		isResolved := !slices.ContainsFunc(contacts[first:end], func(c *contact) bool { return c.isQuerying || isStale(c) })
		var next *contact
		if index := slices.IndexFunc(contacts[first:min(len(contacts), end+len(contacts)/lookaheadDivisor)], isStale); index >= 0 && !isResolved {
			next = contacts[first+index]
			next.queriedAt, next.isQuerying = time.Now(), true
		}
		s.mutex.Unlock()
		switch {
		case isResolved:
			return region
		case next == nil:
			s.waitForPoll(ctx)
		default:
			s.startVisit(ctx, next, func(session transport.Session) error { return s.queryNeighbours(ctx, session, next) })
		}
	}
	return region
}

// queryNeighbours asks a peer for its closest peers, and for each wider bucket of which the table has too few.
func (s *Sweep) queryNeighbours(ctx context.Context, session transport.Session, target *contact) error {
	reply, err := session.FindNode(ctx, []byte(target.info.ID))
	s.addPeers(reply.Closer)
	depth := targetBits
	for _, info := range reply.Closer {
		depth = min(depth, 1+bits.LeadingZeros64(target.position^swarm.Locate([]byte(info.ID))))
	}
	for ; depth > 0 && err == nil; depth-- {
		s.mutex.Lock()
		isKnown := s.table.isSelfContained(newSubtree(target.position, depth).getSibling())
		s.mutex.Unlock()
		if !isKnown {
			reply, err = session.FindNode(ctx, getQueryKeys()[(target.position^1<<(64-depth))>>(64-targetBits)])
			s.addPeers(reply.Closer)
		}
	}
	return err
}

func (s *Sweep) sendRegion(ctx context.Context, region subtree) {
	sources := make(map[*contact]keySource)
	s.mutex.Lock()
	for _, key := range s.keys.listKeys(region) {
		for _, holder := range s.table.findClosest(key.position) {
			sources[holder] = append(sources[holder], key)
		}
	}
	s.mutex.Unlock()
	for holder, source := range sources {
		for ctx.Err() == nil && s.config.Network.Usage().BandwidthWaiters > maxBandwidthWaiters {
			s.waitForPoll(ctx)
		}
		s.startVisit(ctx, holder, func(session transport.Session) error { return session.Announce(ctx, source) })
	}
}

// startVisit returns once the limits have admitted the visit's dial.
func (s *Sweep) startVisit(ctx context.Context, target *contact, work func(transport.Session) error) {
	if s.permits.Acquire(ctx, 1) != nil {
		return
	}
	admission, endAdmission := context.WithCancel(ctx)
	s.visits.Go(func() {
		defer s.permits.Release(1)
		admittedAt := time.Now()
		session, err := s.config.Network.Open(ctx, target.info, transport.Hooks{Admitted: func(bool) {
			admittedAt = time.Now()
			endAdmission()
		}})
		endAdmission()
		if err == nil {
			err = work(session)
			session.Close()
		}
		s.finishVisit(target, err)
		// The permit stays unused for the share by which Connections was rounded up.
		idleRatio := math.Ceil(s.config.Connections)/s.config.Connections - 1
		_ = swarm.SleepFor(ctx, time.Duration(idleRatio*float64(time.Since(admittedAt)))) // Run checks ctx
	})
	<-admission.Done()
}

func (s *Sweep) finishVisit(target *contact, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if target.isQuerying = false; err != nil {
		s.table.markFailed(target)
	}
}

func (s *Sweep) addPeers(infos []peer.AddrInfo) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.table.addPeers(infos)
}

func (s *Sweep) waitForPoll(ctx context.Context) {
	_ = swarm.SleepFor(ctx, s.config.Grace/pollsPerGrace) // the caller checks ctx
}
