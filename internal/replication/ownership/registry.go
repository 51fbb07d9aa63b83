package ownership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/network/lookup"
	"github.com/keysweep/keysweep/internal/network/transport"
)

// heartbeatPeerCount is how many of the closest holders get every publication, if the connection cap allows. Their connections stay open.
const heartbeatPeerCount = 4

var (
	errNoAnswer = errors.New("no peer answered")
	errNoQuorum = errors.New("too few of the witness's closest peers answered")
)

// Registry stores the witnesses of one identity. It is safe for concurrent use. Without isFull,
// calls reach only the closest few of the peers that answered the last full read.
type Registry interface {
	// Read returns what the holders have. It also returns an error unless the read is conclusive.
	// holders is an earlier Reading.Holders, or empty.
	Read(ctx context.Context, isFull bool, holders []peer.AddrInfo) (Reading, error)
	// MayQuorumHaveReturned reports whether a full read may now find more than the last one. It queries at most one peer.
	MayQuorumHaveReturned(ctx context.Context) bool
	// Publish offers witness to the holders, which keep the highest version.
	Publish(ctx context.Context, witness Witness, isFull bool) error
}

// Reading is the result of Registry.Read.
type Reading struct {
	// Witnesses is the valid witnesses.
	Witnesses []Witness
	// Holders is the closest peers that answered a full read, closest first, if it had a majority or no holders were known.
	Holders []peer.AddrInfo
	// IsTie tells that exactly half of the closest peers answered, or fewer for periods.minorityTimeout, so that an owner may be publishing to the others.
	IsTie bool
	// MayMissHeartbeats tells that no heartbeat peer answered a full read, and that nothing but a timeout shows them to have departed.
	MayMissHeartbeats bool
	// NeedsLookup tells that a full read may soon find other holders.
	NeedsLookup bool
}

// ValueNetwork is the value store of a Kademlia network. It is safe for concurrent use.
type ValueNetwork interface {
	// GetValue returns the peers closest to key that target knows, and its value, if any.
	GetValue(ctx context.Context, target peer.AddrInfo, key []byte) (transport.Reply, []byte, error)
	PutValue(ctx context.Context, target peer.AddrInfo, key, value []byte) error
	// RetainValueHolders replaces the set of holders whose connections stay open, so that calls to them wait for no transfer.
	RetainValueHolders(peers []peer.ID)
	// GetMaxValueHolders returns how many holders the connection cap allows in that set, which may be none.
	GetMaxValueHolders() int
}

// SeedFunc returns the peers from which a lookup of position starts: the closest live ones of the peer table, and the bootstrap peers.
// isFailed tells whether the peer table has a peer as failed, and redials it with a backoff.
type SeedFunc func(position keyspace.Position) (live, bootstrap []peer.AddrInfo, isFailed func(peer.ID) bool)

// networkRegistry is a Registry on the peers closest to the witness's IPNS name.
type networkRegistry struct {
	network   ValueNetwork
	self      peer.ID
	listSeeds SeedFunc
	codec     recordCodec
	key       []byte
	periods   periods

	hasStartedLookup atomic.Bool
	// lastHeartbeatCount is Witness.HeartbeatCount of the last successful publication.
	lastHeartbeatCount atomic.Int64

	mutex sync.Mutex // guards the fields below
	// targets is the closest peers that answered the last full read and have not failed since, closest first.
	targets []peer.AddrInfo
	// named is responses.named of that read.
	named map[peer.ID]bool
	// putErrors holds the result of each target's last publication since that read.
	putErrors map[peer.ID]error
	// minoritySince is the start of the current series of converged lookups without a majority, or zero.
	minoritySince time.Time
	// missing is responses.listMissing of the last full read. MayQuorumHaveReturned takes them in turn, by probeCount.
	missing    []peer.AddrInfo
	probeCount int
	// hasPublished and hasProbeAnswered tell of a successful Publish and probe since the start of the last full read.
	hasPublished, hasProbeAnswered bool
}

// NewRegistry returns the Registry of identity on network. interval is that of Config.
func NewRegistry(network ValueNetwork, identity crypto.PrivKey, scope keyspace.Prefix, listSeeds SeedFunc, interval time.Duration) (Registry, error) {
	codec, codecErr := newRecordCodec(identity, scope)
	self, idErr := peer.IDFromPrivateKey(identity)
	if err := errors.Join(codecErr, idErr); err != nil {
		return nil, fmt.Errorf("derive witness key: %w", err)
	}
	return &networkRegistry{
		network: network, self: self, listSeeds: listSeeds, codec: codec, key: codec.name.RoutingKey(),
		periods: computePeriods(interval), putErrors: map[peer.ID]error{},
	}, nil
}

type queryFunc = func(context.Context, peer.AddrInfo) (transport.Reply, error)

// queryPeers queries peers concurrently, and returns the error of ctx.
func queryPeers(ctx context.Context, query queryFunc, peers []peer.AddrInfo) error {
	visitPeers(peers, func(target peer.AddrInfo) error {
		_, err := query(ctx, target)
		return err
	})
	return ctx.Err()
}

// collectResponses returns the responses to the queries for key that run makes. They have all returned when run does, and run may read the responses while none is pending.
// A peer for which isSkipped holds fails without a query. observe is called with the responses so far after each query, by one goroutine at a time.
func (r *networkRegistry) collectResponses(key []byte, isSkipped func(peer.ID) bool, observe func(responses), run func(queryFunc, responses) error) (responses, error) {
	var mutex sync.Mutex
	result := responses{
		position: keyspace.Locate(key), witnesses: map[peer.ID]Witness{}, answered: map[peer.ID]peer.AddrInfo{}, named: map[peer.ID]bool{},
		replies: map[peer.ID][]peer.ID{}, failed: map[peer.ID]peer.AddrInfo{}, isCancelled: map[peer.ID]bool{},
	}
	err := run(func(ctx context.Context, target peer.AddrInfo) (transport.Reply, error) {
		reply, value, err := transport.Reply{}, []byte(nil), errNoAnswer
		if !isSkipped(target.ID) {
			reply, value, err = r.network.GetValue(ctx, target, key)
		}
		witness, decodeErr := r.codec.decodeRecord(value)
		mutex.Lock()
		defer mutex.Unlock()
		defer observe(result)
		if err != nil {
			result.failed[target.ID], result.isCancelled[target.ID] = target, ctx.Err() != nil
			return reply, errNoAnswer // transport.ErrLocal for one peer would end the lookup.
		}
		delete(result.failed, target.ID)
		result.replies[target.ID] = peer.AddrInfosToIDs(reply.Closer)
		if result.answered[target.ID], result.named[target.ID] = target, true; decodeErr == nil {
			result.witnesses[target.ID] = witness
		}
		for _, closer := range reply.Closer {
			result.named[closer.ID] = true
		}
		return reply, nil
	}, result)
	if err == nil && len(result.answered) == 0 {
		err = errNoAnswer
	}
	return result, err
}

func (r *networkRegistry) Read(ctx context.Context, isFull bool, holders []peer.AddrInfo) (Reading, error) {
	if !isFull {
		return r.readTargets(ctx)
	}
	position := keyspace.Locate(r.key)
	live, bootstrap, isFailed := r.listSeeds(position)
	seeds := slices.Concat(r.listTargets(true), holders, live, bootstrap)
	result, isComplete, err := r.runLookup(ctx, seeds, bootstrap, holders, r.selectSkipRule(isFailed))
	reading := Reading{Witnesses: slices.Collect(maps.Values(result.witnesses))}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.missing = result.listMissing(holders); err != nil {
		r.minoritySince = time.Time{}
		return reading, err
	}
	r.setTargets(result.listClosestAnswered())
	r.named, r.putErrors = result.named, map[peer.ID]error{}
	if !isComplete {
		reading.Holders, reading.NeedsLookup = slices.Clone(r.targets), true
		return reading, nil
	}
	expected := holders
	if len(holders) == 0 && len(result.named) < keyspace.ReplicaCount {
		expected = live // In a network this small, every peer is a holder.
	}
	grade := result.computeQuorum(seeds, expected, r.getHeartbeatCount())
	if grade == quorumMinority && result.isConclusiveAfterDepartures {
		grade = quorumMajority
	}
	hasHeartbeatAnswer := result.hasHeartbeatAnswer(expected, r.getHeartbeatCount())
	reading.MayMissHeartbeats = grade < quorumMajority && !hasHeartbeatAnswer
	grade = r.applyDepartureTimeout(grade, hasHeartbeatAnswer || result.hasCloseWitness(r.getHeartbeatCount()))
	reading.IsTie = grade == quorumHalf
	reading.NeedsLookup = reading.IsTie || result.computeQuorum(seeds, nil, r.getHeartbeatCount()) < quorumMajority
	if grade == quorumMajority || len(holders) == 0 {
		reading.Holders = slices.Clone(r.targets)
	}
	if grade < quorumHalf {
		return reading, fmt.Errorf("%w (%s)", errNoQuorum, result.describeAnswers(holders, r.getHeartbeatCount()))
	}
	return reading, nil
}

func skipNoPeer(peer.ID) bool { return false }

// selectSkipRule returns which peers the next lookup does not redial. The peer table is current only
// on a node that publishes, because no other makes visits, and it lags behind a missing holder's return.
func (r *networkRegistry) selectSkipRule(isFailed func(peer.ID) bool) func(peer.ID) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	mayUseTable, targetIDs := r.hasPublished && !r.hasProbeAnswered, peer.AddrInfosToIDs(r.targets)
	r.hasPublished, r.hasProbeAnswered = false, false
	return func(id peer.ID) bool {
		return mayUseTable && !slices.Contains(targetIDs[:min(len(targetIDs), r.getHeartbeatCount())], id) && isFailed(id)
	}
}

// runLookup runs the lookup of a full read. Calls wait for the first one, which therefore
// ends periods.stragglerTimeout after its responses are sufficient. isComplete is then false.
func (r *networkRegistry) runLookup(ctx context.Context, seeds, bootstrap, holders []peer.AddrInfo, isSkipped func(peer.ID) bool) (result responses, isComplete bool, err error) {
	mayEndEarly := !r.hasStartedLookup.Swap(true)
	lookupCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	observe := func(partial responses) {
		if mayEndEarly && partial.isSufficient(seeds, holders, r.getHeartbeatCount()) {
			mayEndEarly = false
			time.AfterFunc(r.periods.stragglerTimeout, cancel)
		}
	}
	var isConclusiveAfterDepartures bool
	result, err = r.collectResponses(r.key, isSkipped, observe, func(query queryFunc, partial responses) error {
		// A Verifier that is used again skips the peers that timed out, also after a partition has healed.
		_, err := new(lookup.Verifier).FindHolders(lookupCtx, lookup.Request{Self: r.self, Position: keyspace.Locate(r.key), Seeds: seeds, Query: query})
		if err != nil {
			return err
		}
		// The lookup omits the heartbeat peers if they are slow or closer peers have joined, but only they have the latest witness.
		if err := queryPeers(ctx, query, partial.listPendingHeartbeatPeers(holders, r.getHeartbeatCount())); err != nil {
			return err
		}
		isConclusiveAfterDepartures, err = r.checkDepartures(ctx, query, isSkipped, partial, seeds, bootstrap, holders)
		return err
	})
	result.isConclusiveAfterDepartures = isConclusiveAfterDepartures
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		return result, false, nil
	}
	return result, true, err
}

func (r *networkRegistry) MayQuorumHaveReturned(ctx context.Context) bool {
	r.mutex.Lock()
	missing, index := r.missing, r.probeCount
	r.probeCount++
	r.mutex.Unlock()
	if len(missing) == 0 {
		return true
	}
	_, _, err := r.network.GetValue(ctx, missing[index%len(missing)], r.key)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasProbeAnswered = err == nil
	return r.hasProbeAnswered
}

// applyDepartureTimeout returns grade, or quorumMajority once the missing peers count as departed. If a peer that gets the
// heartbeats has answered, it returns quorumHalf earlier, which verifies a disk but takes no identity. It requires r.mutex.
func (r *networkRegistry) applyDepartureTimeout(grade quorum, hasLatestWitness bool) quorum {
	switch {
	case grade == quorumNone || grade == quorumMajority:
		r.minoritySince = time.Time{}
	case r.minoritySince.IsZero():
		r.minoritySince = time.Now()
	case time.Since(r.minoritySince) >= r.periods.departureTimeout:
		r.minoritySince = time.Time{}
		return quorumMajority
	case time.Since(r.minoritySince) >= r.periods.minorityTimeout && hasLatestWitness:
		return quorumHalf
	}
	return grade
}

// readTargets reads from the heartbeat peers, and replaces those that fail or store no values by the next closest.
func (r *networkRegistry) readTargets(ctx context.Context) (Reading, error) {
	queried := r.listTargets(false)
	result, err := r.collectResponses(r.key, skipNoPeer, func(responses) {}, func(query queryFunc, _ responses) error {
		return queryPeers(ctx, query, queried)
	})
	reading := Reading{Witnesses: slices.Collect(maps.Values(result.witnesses)), NeedsLookup: len(result.answered) < len(queried)}
	if ctx.Err() != nil {
		return reading, ctx.Err()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queriedIDs := peer.AddrInfosToIDs(queried)
	hasValueStore := slices.Contains(slices.Collect(maps.Values(r.putErrors)), nil)
	r.setTargets(slices.DeleteFunc(r.targets, func(target peer.AddrInfo) bool {
		_, hasAnswered := result.answered[target.ID]
		_, hasWitness := result.witnesses[target.ID]
		refusesValues := hasValueStore && !hasWitness && r.putErrors[target.ID] != nil
		return slices.Contains(queriedIDs, target.ID) && (!hasAnswered || refusesValues)
	}))
	closest := result.selectClosest(slices.Collect(maps.Keys(result.named)))
	hasNewPeer := slices.ContainsFunc(closest[:min(len(closest), heartbeatPeerCount)], func(id peer.ID) bool { return !r.named[id] })
	reading.NeedsLookup = reading.NeedsLookup || hasNewPeer
	return reading, err
}

func (r *networkRegistry) Publish(ctx context.Context, witness Witness, isFull bool) error {
	// A renewal keeps the Silence of the first publisher, which may still run.
	witness.HeartbeatCount, witness.Silence = r.getHeartbeatCount(), max(witness.Silence, r.getSilence())
	// The holders that get no further heartbeats must know that.
	isFull = isFull || r.lastHeartbeatCount.Load() > int64(witness.HeartbeatCount)
	record, err := r.codec.encodeRecord(witness)
	if err != nil {
		return fmt.Errorf("encode witness: %w", err)
	}
	targets := r.listTargets(isFull)
	errs := visitPeers(targets, func(target peer.AddrInfo) error { return r.network.PutValue(ctx, target, r.key, record) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, target := range targets {
		r.putErrors[target.ID] = errs[index]
	}
	if !slices.Contains(errs, nil) {
		return errors.Join(errNoAnswer, cmp.Or(errs...))
	}
	r.hasPublished = true
	r.lastHeartbeatCount.Store(int64(witness.HeartbeatCount))
	return nil
}

func (r *networkRegistry) getSilence() time.Duration {
	if r.network.GetMaxValueHolders() == 0 {
		return r.periods.queuedSilence
	}
	return r.periods.silence
}

func (r *networkRegistry) getHeartbeatCount() int {
	return min(heartbeatPeerCount, max(r.network.GetMaxValueHolders(), 1))
}

// listTargets returns all targets, or without isFull the heartbeat peers.
func (r *networkRegistry) listTargets(isFull bool) []peer.AddrInfo {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isFull {
		return slices.Clone(r.targets)
	}
	return slices.Clone(r.targets[:min(len(r.targets), r.getHeartbeatCount())])
}

// setTargets requires r.mutex.
func (r *networkRegistry) setTargets(targets []peer.AddrInfo) {
	r.targets = targets
	r.network.RetainValueHolders(peer.AddrInfosToIDs(targets[:min(len(targets), r.getHeartbeatCount())]))
}

// visitPeers calls visit concurrently for each of peers, and returns the results in their order.
func visitPeers[Result any](peers []peer.AddrInfo, visit func(peer.AddrInfo) Result) []Result {
	results := make([]Result, len(peers))
	var visits sync.WaitGroup
	for index, target := range peers {
		visits.Go(func() { results[index] = visit(target) })
	}
	visits.Wait()
	return results
}
