package ownership

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/storage/durable"
	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

var (
	// ErrStale is wrapped by the cause of StateStale.
	ErrStale = errors.New("the node is stale")
	// ErrUnverified is wrapped by the causes of StateUnverified and StateRechecking.
	ErrUnverified = errors.New("the node cannot tell yet whether its disk is the current one")
	// ErrOwnerActive is wrapped by Resume if another machine publishes under the identity, or may do so.
	ErrOwnerActive = errors.New("another machine may be running under this identity")
)

// Disk is the part of the keystore that a Guard reads.
type Disk interface {
	// GetSyncedCommit returns a commit that no crash can lose.
	GetSyncedCommit() uint64
	// GetLastCommit returns the last commit that the keystore holds, even if it cannot sync its log.
	GetLastCommit() base.Sequence
	// IsBackup reports whether the keystore is a backup, until ClearBackupMark.
	IsBackup() bool
	ClearBackupMark() error
}

// Lease describes the bucket from which the disk has caught up, and whose lease the node holds.
type Lease struct {
	// History identifies the bucket's content. It is empty without a bucket.
	History string
	// SeedVersion is the version of the disk from which History was seeded.
	SeedVersion Version
	// Check fails once the lease is lost, and the node then leaves the witness to its successor. It may be nil.
	Check func() error
	// FindTerm returns the term that wrote commit, or 0 if that is unknown. It also applies without a bucket, and may be nil.
	FindTerm func(commit uint64) uint64
	// CountRepairCommits returns how many commits a repair has made at the end of a keystore that has left its bucket and ends at commit. It may be nil.
	CountRepairCommits func(commit uint64) uint64
	// ClaimIndex is the entry of the bucket's log with which the node took the lease.
	ClaimIndex uint64
	// ClaimNonce is the random value of that entry, or 0 if it is unknown.
	ClaimNonce uint64
	// LacksEntry reports whether the bucket shows that it has no claim with index and nonce. It is false after a failed read, and may be nil.
	LacksEntry func(ctx context.Context, index, nonce uint64) bool
	// GetLastIndex returns the node's last confirmed entry. It may be nil.
	GetLastIndex func() uint64
}

// Config configures a Guard.
type Config struct {
	// Directory is the data directory.
	Directory durable.Directory
	PeerID    string
	Disk      Disk
	// HasCatalog reports whether the disk has denials or datasets, which a sync does not bring up to date. It may be nil.
	HasCatalog func() bool
	// DiscardLedger forgets, also on disk, which records the peers have acknowledged. It may be nil.
	DiscardLedger func() error
	// Registry is nil for a node without a witness.
	Registry Registry
	// IsNewIdentity tells that no other disk can exist, so that nothing waits for the first read.
	IsNewIdentity bool
	Lease         Lease
	// MayAnnounce, unless nil, keeps the node in StateDelayed until it is closed.
	MayAnnounce <-chan struct{}
	// Interval is the sweep interval, with which the periods scale.
	Interval time.Duration
	Logger   *slog.Logger
}

// Staleness is why a node is stale, and what its operator can do.
type Staleness struct {
	Cause   Cause
	Message string
}

func (s *Staleness) Error() string { return ErrStale.Error() + ": " + s.Message }

func (s *Staleness) Unwrap() error { return ErrStale }

// Guard reads and publishes the witness, and sets the states of its Gate. It is safe for concurrent use.
type Guard struct {
	Gate
	config    Config
	periods   periods
	process   uint32
	startedAt time.Time
	// initialCommit is the last commit at Start.
	initialCommit uint64
	cancel        context.CancelFunc
	worker        sync.WaitGroup

	// holders is the last Reading.Holders of a conclusive read, also of an earlier process.
	holders atomic.Pointer[[]peer.AddrInfo]
	// foreignClaim is the last claim for which Lease.LacksEntry was true, or nil.
	foreignClaim atomic.Pointer[Claim]
	// needsLookup is set by a Reading.NeedsLookup since the start of the last full round.
	needsLookup atomic.Bool
	// isCatalogPublished is set once a peer has stored Witness.HasCatalog, or PublishCatalog has failed.
	isCatalogPublished          atomic.Bool
	lookupRequested, pauseEnded signal
	// capChangeCount is the number of running calls of LowerConnectionCap.
	capChangeCount atomic.Int32

	// lock guards the fields below. It is a channel, so that waiting for it can be cancelled. No call of the Registry holds it.
	lock  chan struct{}
	state state
	observation
	// hasOffered tells that the process has sent a version of its own, and hasPublished that a peer has stored one.
	hasOffered, hasPublished bool
	// hasClaimed tells that the process has generated or claimed the identity, and so may publish without a conclusive read.
	hasClaimed bool
	// usesCatalog tells that the disk has had denials or datasets since Start.
	usesCatalog    bool
	hasWriteFailed bool
	// publishedCommit is the commit of the last witness, and commitTime is when a witness first had it.
	publishedCommit uint64
	commitTime      time.Time
	// hasUnsavedHolders tells that the last write of holdersFile has failed.
	hasUnsavedHolders bool
	// hasPendingSync is set while a completed sync waits for the previous owner's silence.
	hasPendingSync bool
	// syncedAt is the end of the last sync that set hasPendingSync.
	syncedAt time.Time
}

// Start loads the state of config.Directory, and starts reading and publishing the witness.
func Start(config Config) (*Guard, error) {
	g := &Guard{
		config: config, periods: computePeriods(config.Interval), process: rand.Uint32(), startedAt: time.Now(), lock: make(chan struct{}, 1),
		lookupRequested: make(signal, 1), pauseEnded: make(signal, 1), hasClaimed: config.IsNewIdentity, initialCommit: uint64(config.Disk.GetLastCommit()),
		Gate: Gate{checkLease: config.Lease.Check, mayAnnounce: config.MayAnnounce},
	}
	if err := g.loadState(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	g.cancel = cancel
	if config.Registry == nil {
		return g, nil
	}
	if g.loadHolders(); g.state.HasOverlap {
		g.enter(StateOverlapping, errOverlapping)
	}
	if g.hasLease() {
		if g.startRecheck(); !config.IsNewIdentity {
			g.enter(StateProvisional, errReadPending)
		}
		g.worker.Go(func() {
			if sleep(ctx, g.periods.firstReadTimeout) {
				g.leave(StateProvisional)
				g.endRecheck(time.Now())
			}
		})
	} else {
		if g.pauseThreshold, g.tickedAt = g.periods.silence/2, time.Now(); !config.IsNewIdentity {
			g.enter(StateUnverified, errReadPending)
		}
		g.worker.Go(func() { g.watchForPauses(ctx) })
		g.worker.Go(func() {
			if sleep(ctx, callTimeout) && errors.Is(g.Check(ActionConfirm), ErrUnverified) {
				config.Logger.Warn("node confirms and announces nothing", "error", g.Check(ActionConfirm))
			}
		})
	}
	g.worker.Go(func() { g.runRounds(ctx) })
	g.worker.Go(func() { g.runHeartbeats(ctx) })
	return g, nil
}

func (g *Guard) hasLease() bool { return g.config.Lease.History != "" }

func (g *Guard) findTerm(commit uint64) uint64 {
	if g.config.Lease.FindTerm == nil {
		return 0
	}
	return g.config.Lease.FindTerm(commit)
}

func (g *Guard) loadState() (err error) {
	disk := g.config.Disk
	if g.state, err = readState(g.config.Directory, g.config.PeerID); err != nil {
		return err
	}
	switch {
	case g.hasLease() && g.state.StaleHistory != g.config.Lease.History:
		wasStale := g.state.Cause != ""
		if g.state = (state{PeerID: g.state.PeerID, Version: g.state.Version, Lineages: g.state.Lineages}); wasStale {
			err = g.state.write(g.config.Directory)
		}
		return errors.Join(err, disk.ClearBackupMark())
	case g.state.Cause != "":
		g.markStale(g.state.Cause)
	case disk.IsBackup():
		g.markStale(CauseBackup)
	case g.state.Commit > g.initialCommit:
		g.markStale(CauseBehind)
	}
	return nil
}

// Close stops the Guard, and publishes that the identity is free. The keystore takes no more commits.
func (g *Guard) Close() {
	g.cancel()
	g.worker.Wait()
	if g.config.Registry == nil || g.GetStaleness() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	var isFull bool
	if g.runLocked(ctx, func() error { isFull = !g.hasQuorum; return nil }) == nil {
		g.runRound(ctx, isFull, true)
	}
}

func (g *Guard) runLocked(ctx context.Context, action func() error) error {
	select {
	case g.lock <- struct{}{}:
		defer func() { <-g.lock }()
		return action()
	case <-ctx.Done():
		return ctx.Err()
	}
}

// markStale makes the node stale, or updates the cause. It takes effect even if the disk refuses the write.
func (g *Guard) markStale(cause Cause) {
	next := g.state
	next.Cause, next.NeedsResume = cause, next.NeedsResume || g.latest.HasCatalog || g.hasCatalog()
	// Without a witness, nothing tells whether a later disk had denials.
	next.NeedsResume = next.NeedsResume || g.hasQuorum && g.latest.Version == 0
	if g.state.Cause == "" && !g.verified.time.IsZero() && uint64(g.config.Disk.GetLastCommit()) > g.verified.commit {
		next.UnverifiedSince = g.verified.time.Unix()
	}
	// Another copy of the bucket may lack every call of this term.
	if g.state.Cause == "" && g.hasLease() && g.isOnOtherCopy(g.latest) && uint64(g.config.Disk.GetLastCommit()) > g.initialCommit {
		next.UnverifiedSince = g.startedAt.Unix()
	}
	if g.hasLease() {
		next.StaleHistory, next.StaleVersion = g.config.Lease.History, max(next.StaleVersion, g.latest.Version)
	}
	if reflect.DeepEqual(next, g.state) && g.GetStaleness() != nil {
		return
	}
	g.state = next
	staleness := &Staleness{cause, next.describeStaleness()}
	g.enter(StateStale, staleness)
	g.config.Logger.Error("node is stale, and announces nothing: "+staleness.Message, "cause", cause)
	if err := next.write(g.config.Directory); err != nil {
		g.config.Logger.Warn("cannot record that the node is stale", "error", err)
	}
}

// claimIdentity ends staleness with a generation above every one that the node has seen. mayOverlap enters StateOverlapping.
func (g *Guard) claimIdentity(mayOverlap bool) error {
	next := state{PeerID: g.config.PeerID, Version: max(g.state.Version, g.latest.Version).startNextGeneration(), HasUnpublishedClaim: true}
	next.Lineages, next.HasOverlap = appendLineage(g.state.Lineages, g.latest.Lineage), mayOverlap || g.state.HasOverlap
	if err := g.config.Disk.ClearBackupMark(); err != nil {
		return err
	}
	if err := next.write(g.config.Directory); err != nil {
		return err
	}
	g.state, g.hasPendingSync, g.hasClaimed, g.hasOffered, g.changeCount = next, false, true, false, 0
	g.verified = readStart{time.Now(), g.config.Disk.GetSyncedCommit()}
	if g.GetStaleness() != nil {
		g.config.Logger.Info("node is no longer stale", "generation", next.Version.getGeneration())
	}
	if next.HasOverlap {
		g.config.Logger.Info("node sends no record until the previous owner has had the time to stop", "delay", max(g.periods.silence, g.latest.Silence))
		g.enter(StateOverlapping, errOverlapping)
	}
	g.leave(StateStale, StateUnverified, StateProvisional)
	return nil
}

func (s state) isEndedBySync() bool { return s.Cause != CauseSuperseded && !s.NeedsResume }

func (s state) describeStaleness() string {
	if s.Cause == CauseSuperseded && s.UnverifiedSince != 0 {
		return fmt.Sprintf(`another machine has taken this identity, and may lack the calls that this node confirmed since %s; `+
			`repeat them there, or compare "keysweep keys" and "keysweep denials" of both; then shut this node down, or, to make it the owner, run "keysweep resume"`,
			time.Unix(s.UnverifiedSince, 0).UTC().Format(time.RFC3339))
	} else if s.Cause == CauseSuperseded {
		return `another machine has taken this identity; shut this node down, or, to make it the owner, sync its keys and run "keysweep resume"`
	}
	reason := "its disk is older than what this identity last published"
	if s.Cause == CauseBackup {
		reason = "it started on a backup"
	}
	if s.NeedsResume {
		return reason + `, and may lack denials or datasets; repeat the recent changes to those, run "keysweep sync" with the complete list of keys, then "keysweep resume"`
	}
	return reason + `; run "keysweep sync" with the complete list of keys, or "keysweep resume" to announce the saved keys as they are`
}

func (g *Guard) hasCatalog() bool { return g.config.HasCatalog != nil && g.config.HasCatalog() }
