// Package admission owns the decision whether a write may save new keys. Package capacity has the
// arithmetic. A Controller applies it to all nodes of a process, because they share one link.
package admission

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/capacity"
)

// maxLoadAge is how long a member's backlog stands for it in the decisions of the others. Its key count is always current.
const maxLoadAge = time.Second

// ErrRecount asks the caller of Reserve to count its new keys again, because concurrent writes may have saved them.
var ErrRecount = errors.New("count the new keys again")

// Controller admits the writes of the nodes that have joined it. The zero value has no members. It is safe for concurrent use.
type Controller struct {
	// mutex also spans the measurement of a load, which must count the keys of a write as reserved or as saved.
	mutex       sync.Mutex
	policy      capacity.Admission
	members     []*Member
	refreshedAt time.Time
	cluster     Cluster
}

// Cluster describes the cluster of which the process is a member. The zero value is no cluster.
type Cluster struct {
	// Failover is the most that the process takes over from any one member.
	Failover capacity.Failover
	// KeyCount is the keys of all providers on all members. ProviderKeyCounts has those of the process's providers.
	KeyCount          int64
	ProviderKeyCounts map[peer.ID]int64
}

// SetCluster replaces the description of the cluster. The caller does not modify it afterwards.
func (c *Controller) SetCluster(cluster Cluster) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.cluster = cluster
}

// MemberConfig describes one node.
type MemberConfig struct {
	// Provider is the peer ID of its records. It has the keys of that provider that lie in Scope.
	Provider peer.ID
	Scope    keyspace.Prefix
	// MaxRecordsPerPeer bounds the records of all providers on an average peer. 0 is no bound.
	MaxRecordsPerPeer int64
	// MeasureLoad returns the node's own load. It must not block or call the Controller.
	MeasureLoad func() capacity.Load
}

// Member is one node's access to a Controller.
type Member struct {
	controller *Controller
	config     MemberConfig
	// load is the last result of MeasureLoad.
	load capacity.Load
	// released holds, for each reservation, a channel that its end closes.
	released map[*Reservation]chan struct{}
}

// NewMember returns a member that can restore a checkpoint. Its other methods follow Join.
func (c *Controller) NewMember(config MemberConfig) *Member {
	return &Member{controller: c, config: config, released: map[*Reservation]chan struct{}{}}
}

// lock returns the function that unlocks the controller.
func (m *Member) lock() func() {
	m.controller.mutex.Lock()
	return m.controller.mutex.Unlock
}

// Join makes the node's keys count in the decisions of all members, until Leave.
func (m *Member) Join() {
	defer m.lock()()
	m.load, m.controller.members = m.config.MeasureLoad(), append(m.controller.members, m)
}

// Leave undoes Join. The node's writes have ended.
func (m *Member) Leave() {
	defer m.lock()()
	m.controller.members = slices.DeleteFunc(m.controller.members, func(other *Member) bool { return other == m })
}

// measureTotalLoad returns the node's load with the keys and the backlogs of the other members.
func (m *Member) measureTotalLoad() capacity.Load {
	c := m.controller
	isOutdated := time.Since(c.refreshedAt) >= maxLoadAge
	if isOutdated {
		c.refreshedAt = time.Now()
	}
	m.load = m.config.MeasureLoad()
	total := m.load
	total.Failover = c.cluster.Failover
	for _, other := range c.members {
		if other == m {
			continue
		}
		if isOutdated {
			other.load = other.config.MeasureLoad()
		}
		total.KeyCount += other.load.KeyCount
		total.OtherPeerCount += other.load.PeerCount
		if !other.load.IsOffline {
			total.NewRecords += other.load.NewRecords
		}
	}
	// These two limits are those of the node's own peers.
	otherKeyCount := total.KeyCount - m.load.KeyCount
	if total.FillCapacity > 0 {
		total.FillCapacity += otherKeyCount
	}
	if m.config.MaxRecordsPerPeer > 0 {
		total.MaxPeerKeys = max(1, m.countAllowedKeys()+otherKeyCount)
	}
	return total
}

// countAllowedKeys returns the node's key count at which its peers have MaxRecordsPerPeer records of all providers.
func (m *Member) countAllowedKeys() int64 {
	keyCounts, shares := map[peer.ID]float64{}, map[peer.ID]float64{}
	for _, other := range m.controller.members {
		if provider := other.config.Provider; provider != m.config.Provider {
			keyCounts[provider] += float64(other.load.KeyCount)
			shares[provider] += other.getKeyspaceShare()
		}
	}
	otherKeyCount, cluster := 0.0, m.controller.cluster
	for provider, share := range shares {
		otherKeyCount += keyCounts[provider] / share
	}
	// The counts of the cluster are complete, and those of the process current.
	otherKeyCount = max(otherKeyCount, float64(cluster.KeyCount-cluster.ProviderKeyCounts[m.config.Provider]))
	keyCount := m.load.CountKeysPerPeerLimit(m.config.MaxRecordsPerPeer) - otherKeyCount
	return int64(min(max(0, keyCount*m.getKeyspaceShare()), capacity.Unlimited))
}

func (m *Member) getKeyspaceShare() float64 { return 1 / float64(uint64(1)<<m.config.Scope.Length) }

// Reservation is the admission of one write's new keys, until its commit. The zero value has none. It is not safe for concurrent use.
type Reservation struct {
	keyCount int
	// refusedCount is the key count of the write's last refused request.
	refusedCount int
}

// Reserve admits request into r, and tells whether its keys have priority. After a nil error the caller calls Release.
// Concurrent writes may have the same keys, so it first answers a refusal by waiting for them and returning ErrRecount.
// Any other error is a *capacity.Refusal, or that of ctx.
func (m *Member) Reserve(ctx context.Context, r *Reservation, request capacity.Request) (hasPriority bool, err error) {
	unlock := m.lock()
	load := m.measureTotalLoad()
	request.IsProvisional = request.KeyCount != r.refusedCount
	hasPriority, refusal := m.controller.policy.Reserve(request, load, time.Now())
	if refusal == nil {
		r.keyCount, m.released[r] = request.KeyCount, make(chan struct{})
		unlock()
		return hasPriority, nil
	}
	concurrent := slices.Collect(maps.Values(m.released))
	unlock()
	fitsAlone := len(concurrent) > 0 && !refusal.IsTemporary && load.CheckCapacity(int64(request.KeyCount), 0) == nil
	if r.refusedCount = request.KeyCount; !request.IsProvisional && !fitsAlone {
		return false, refusal
	}
	for _, released := range concurrent {
		select {
		case <-released:
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
	return request.IsMarked, ErrRecount
}

// Release ends the reservation in r, if there is one. r can then serve another write.
func (m *Member) Release(r *Reservation) {
	defer m.lock()()
	if released, isReserved := m.released[r]; isReserved {
		// The keys are saved or dropped now, and the other members must not miss them.
		m.load = m.config.MeasureLoad()
		m.controller.policy.Release(r.keyCount)
		delete(m.released, r)
		close(released)
	}
	*r = Reservation{}
}

// Check returns the refusal that a write of keyCount new keys would get, or nil.
func (m *Member) Check(keyCount int) *capacity.Refusal {
	defer m.lock()()
	policy := m.controller.policy
	_, refusal := policy.Reserve(capacity.Request{KeyCount: keyCount}, m.measureTotalLoad(), time.Now())
	return refusal
}

// Status is what admission adds to a node's stats.
type Status struct {
	// CapacityKeys is the node's keys plus an equal part of the room that the process has left, or -1 if no limit is known.
	CapacityKeys int64
	// ExceedsRate is set if the process has more keys than it can sweep and repair, and IsBehind is capacity.Load.IsBehind.
	ExceedsRate, IsBehind bool
	// Refusal is why a key would be refused now or a call was refused lately, or nil.
	Refusal *capacity.Refusal
}

// GetStatus returns the current status. It changes no later decision.
func (m *Member) GetStatus() Status {
	defer m.lock()()
	load := m.measureTotalLoad()
	keyCount, isKnown := load.EstimateCapacity()
	status := Status{-1, load.KeyCount > keyCount, load.IsBehind(), m.controller.policy.GetRefusal(load, time.Now())}
	if isKnown {
		keyCount, _ = load.ComputeAdmittedCapacity()
		status.CapacityKeys = max(0, m.load.KeyCount+(keyCount-load.KeyCount)/int64(max(1, len(m.controller.members))))
		if m.config.MaxRecordsPerPeer > 0 {
			status.CapacityKeys = min(status.CapacityKeys, m.countAllowedKeys())
		}
	}
	return status
}

// ShouldReduceHolders reports whether the node's keys should have capacity.ReducedHolderCount.
func (m *Member) ShouldReduceHolders() bool {
	defer m.lock()()
	load := m.measureTotalLoad()
	return load.ShouldReduceHolders(load.KeyCount)
}

// ChooseResendMethod returns the cheapest way to send keyCount saved keys again that keeps them out of repair for at most half a grace.
func (m *Member) ChooseResendMethod(keyCount int) capacity.ResendMethod {
	defer m.lock()()
	return m.controller.policy.ChooseResendMethod(keyCount, m.measureTotalLoad(), time.Now())
}

// TakeCheckpoint returns the state for Restore.
func (m *Member) TakeCheckpoint() capacity.AdmissionCheckpoint {
	defer m.lock()()
	return m.controller.policy.TakeCheckpoint()
}

// Restore continues the refusals of an earlier process.
func (m *Member) Restore(checkpoint capacity.AdmissionCheckpoint) {
	defer m.lock()()
	m.controller.policy.Restore(checkpoint, time.Now())
}
