// Package membership tells which members of a cluster are live, from the heartbeats that they write to its bucket.
//
// A heartbeat is the object members/ADDRESS/SEQUENCE. A member is live while its sequence advances, as
// measured on the reader's clock, so clocks need not agree.
package membership

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"path"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const directory = "members/"

// These are in poll periods.
const (
	writePeriods   = 3
	timeoutPeriods = 9
	// deletePeriods is the silence after which any member deletes a heartbeat.
	deletePeriods = 60
	// maxCountedPeriods bounds the silence that one poll adds. An outage of the bucket, or a pause of the reader, is then no sign of a loss.
	maxCountedPeriods = 2
)

// minDeletedNames is how many heartbeats one request deletes.
const minDeletedNames = 4

// maxConflicts is how many heartbeats of another process may follow the first own one. A predecessor's last write can arrive late.
const maxConflicts = 2

// ErrAddressInUse is wrapped by Poll if the member has joined under the address of a running one.
var ErrAddressInUse = errors.New("another running member has the same address")

// Tracker writes one member's heartbeats and reads those of the others. Only GetView may be called concurrently.
type Tracker struct {
	store  bucket.Bucket
	period time.Duration
	view   atomic.Pointer[View]

	// members has an entry for each directory, the own one included.
	members               map[string]*observation
	polledAt              time.Time
	published             Heartbeat
	publishedAt, joinedAt time.Time
	conflictCount         int
}

// observation is the latest heartbeat of one member.
type observation struct {
	sequence uint64
	// heartbeat is zero if the object is not valid.
	heartbeat Heartbeat
	silence   time.Duration
}

// NewTracker returns a Tracker whose Poll is called at least once in each period.
func NewTracker(store bucket.Bucket, period time.Duration) *Tracker {
	t := &Tracker{store: store, period: period, members: map[string]*observation{}}
	t.view.Store(&View{})
	return t
}

// GetView returns the result of the last successful Poll.
func (t *Tracker) GetView() View { return *t.view.Load() }

// Poll reads the members' heartbeats, and publishes own if that is due or the state of a shard has changed. The view then includes own.
func (t *Tracker) Poll(ctx context.Context, own Heartbeat) error {
	ownDirectory, startedAt := directory+url.PathEscape(own.Address)+"/", time.Now()
	names, err := bucket.ListAll(ctx, t.store, directory)
	if err != nil {
		return err
	}
	silence := min(startedAt.Sub(t.polledAt), maxCountedPeriods*t.period)
	updated, err := t.readUpdates(ctx, names)
	if err != nil {
		return err
	}
	if foreign := updated[ownDirectory]; foreign != nil && !bytes.Equal(foreign.heartbeat.PublicKey, own.PublicKey) && !t.joinedAt.IsZero() {
		// Only a new process gives way.
		if t.conflictCount++; t.conflictCount > maxConflicts && time.Since(t.joinedAt) < deletePeriods*t.period {
			return fmt.Errorf("%w: %s", ErrAddressInUse, own.Address)
		}
	}
	maps.Copy(t.members, updated)
	if time.Since(t.publishedAt) >= writePeriods*t.period || !hasSameStates(own, t.published) {
		if err := t.publish(ctx, ownDirectory, own, names); err != nil {
			return err
		}
	}

	view := View{own}
	for name, member := range t.members {
		if updated[name] == nil {
			member.silence += silence
		}
		if member.silence >= deletePeriods*t.period && !slices.Contains(names, formatName(name, member.sequence)) {
			delete(t.members, name)
		}
		if name != ownDirectory && member.silence < timeoutPeriods*t.period && member.heartbeat.Weight > 0 {
			view = append(view, member.heartbeat)
		}
	}
	slices.SortFunc(view, func(a, b Heartbeat) int { return cmp.Compare(a.Address, b.Address) })
	t.polledAt = startedAt
	t.view.Store(&view)
	return nil
}

// readUpdates returns the heartbeats among names that are later than the known ones, by directory.
func (t *Tracker) readUpdates(ctx context.Context, names []string) (map[string]*observation, error) {
	updated := map[string]*observation{}
	for _, name := range names {
		memberDirectory, sequence := parseName(name)
		if known := t.members[memberDirectory]; sequence > 0 && (known == nil || sequence > known.sequence) {
			updated[memberDirectory] = &observation{sequence: sequence}
		}
	}
	var reads errgroup.Group
	for memberDirectory, update := range updated {
		reads.Go(func() error {
			content, err := t.store.Get(ctx, formatName(memberDirectory, update.sequence))
			if known := t.members[memberDirectory]; errors.Is(err, bucket.ErrNotFound) {
				// Its writer has already replaced it.
				if err = nil; known != nil {
					update.heartbeat = known.heartbeat
				}
			} else if err == nil && json.Unmarshal(content, &update.heartbeat) != nil {
				update.heartbeat = Heartbeat{}
			}
			return err
		})
	}
	return updated, reads.Wait()
}

// publish writes own, and deletes those of names that it replaces or that are long expired.
func (t *Tracker) publish(ctx context.Context, ownDirectory string, own Heartbeat, names []string) error {
	content, err := json.Marshal(own)
	if err != nil {
		return err
	}
	// The wall clock keeps the sequence ascending after all heartbeats of this address were deleted.
	sequence, startedAt := uint64(time.Now().UnixMilli()), time.Now()
	if last := t.members[ownDirectory]; last != nil {
		sequence = max(sequence, last.sequence+1)
	}
	t.members[ownDirectory] = &observation{sequence: sequence, heartbeat: own}
	if err := t.store.Create(ctx, formatName(ownDirectory, sequence), content); err != nil {
		return err
	}
	t.published, t.publishedAt, t.joinedAt = own, startedAt, cmp.Or(t.joinedAt, startedAt)

	// The previous heartbeat stays, because a concurrent listing may miss the new one.
	var replaced, expired []string
	for _, name := range names {
		if memberDirectory, _ := parseName(name); memberDirectory == ownDirectory {
			replaced = append(replaced, name)
		} else if member := t.members[memberDirectory]; member != nil && member.silence >= deletePeriods*t.period {
			expired = append(expired, name)
		}
	}
	if expired = append(expired, replaced[:max(len(replaced)-1, 0)]...); len(expired) >= minDeletedNames {
		_ = t.store.Delete(ctx, expired[:min(len(expired), bucket.MaxBatchSize)]) // The next heartbeat repeats it.
	}
	return nil
}

// hasSameStates ignores the key counts, which change with every call.
func hasSameStates(a, b Heartbeat) bool {
	return a.Phase == b.Phase && a.RegistryVersion == b.RegistryVersion && slices.Equal(a.Unreachable, b.Unreachable) && slices.Equal(a.FailingShards, b.FailingShards) &&
		maps.EqualFunc(a.Shards, b.Shards, func(a, b Holding) bool { return a.State == b.State })
}

func formatName(memberDirectory string, sequence uint64) string {
	return fmt.Sprintf("%s%020d", memberDirectory, sequence)
}

// parseName returns the sequence 0 for a name that is not a heartbeat's.
func parseName(name string) (memberDirectory string, sequence uint64) {
	memberDirectory, base := path.Split(name)
	sequence, _ = strconv.ParseUint(base, 10, 63)
	return memberDirectory, sequence
}
