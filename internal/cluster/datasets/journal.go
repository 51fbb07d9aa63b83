// Package datasets makes a call on a dataset atomic across the shards of a provider, by a two-phase commit.
//
// Each name has a journal in the bucket. A call opens a generation by a conditional write, stages its keys on their
// shards, and closes the generation with the next entry. Any member may write that entry first, as an abort, so nothing
// waits for a member that has failed. A shard with a staged generation learns the decision from the journal.
package datasets

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math"
	"path"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/keysweep/keysweep/internal/cluster/deadline"
	"github.com/keysweep/keysweep/internal/cluster/registry"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/replication/bucket"
)

const (
	// retryDelay separates two attempts at a request to the bucket, and two checks of an earlier call.
	retryDelay = 200 * time.Millisecond
	// bucketTimeout bounds the attempts at one request.
	bucketTimeout = 25 * time.Second
	// listConcurrency is how many entries a listing reads at once.
	listConcurrency = 64
)

// ErrBucket is wrapped if the bucket has not answered in time.
var ErrBucket = errors.New("cannot use the journal of the dataset")

// Kind is that of an Entry. The values are stored.
type Kind string

// The values of Kind. An Open has an odd index, which is its generation. One of the others follows it.
const (
	Open Kind = "open"
	// Accept makes the staged keys the dataset's only ones, on the shards of State.Shards. The others drop the dataset.
	Accept Kind = "accept"
	// Abort drops the staged keys. It also closes an addition, which stages none.
	Abort Kind = "abort"
	// Preempt is the Abort of a removal.
	Preempt Kind = "preempt"
)

// State describes a dataset.
type State struct {
	Exists  bool   `json:"exists"`
	Version string `json:"version,omitempty"`
	// Shards has the key count of each shard that has the dataset.
	Shards map[registry.ShardID]int64 `json:"shards,omitempty"`
	// Emptied lists the shards that the last Accept has dropped, and that may not have learned that yet.
	Emptied []registry.ShardID `json:"emptied,omitempty"`
	// IsUncounted tells that a failed addition may have left keys on any shard.
	IsUncounted bool `json:"uncounted,omitempty"`
	// Accepted is the last accepted generation.
	Accepted uint64 `json:"accepted"`
}

// CountKeys sums s.Shards.
func (s State) CountKeys() (keyCount int64) {
	for _, count := range s.Shards {
		keyCount += count
	}
	return keyCount
}

// Entry is an object of a journal.
type Entry struct {
	Kind Kind   `json:"kind"`
	Name string `json:"name"`
	// Member is the address of the writer, and Call is unique to its call.
	Member string `json:"member"`
	Call   string `json:"call"`
	// IsRemoval marks the Open of a removal, which no later removal preempts.
	IsRemoval bool `json:"removal,omitempty"`
	// State is the dataset after the entry. That of an Open also applies if another member closes it.
	State State `json:"state"`
}

// Journals is one member's access to the journals of all providers. It is safe for concurrent use.
type Journals struct {
	store   bucket.Bucket
	address string
	// askMember returns the result of IsRunning at the member at address, and false if that does not answer.
	askMember func(ctx context.Context, address, call string) bool
	running   sync.Map
}

// NewJournals returns the journals in a cluster's bucket, for the member at address.
func NewJournals(store bucket.Bucket, address string, askMember func(ctx context.Context, address, call string) bool) *Journals {
	return &Journals{store: store, address: address, askMember: askMember}
}

// IsRunning reports whether the call of an Entry of this member has not ended.
func (j *Journals) IsRunning(call string) bool {
	_, isRunning := j.running.Load(call)
	return isRunning
}

// Journal is the journal of one name.
type Journal struct {
	journals        *Journals
	name, directory string
}

// Select returns the journal of a dataset. It sends no request.
func (j *Journals) Select(provider, name string) Journal {
	return Journal{j, name, fmt.Sprintf("datasets/%s/%x/", provider, sha256.Sum256([]byte(name)))}
}

// formatName counts down, so that a listing starts with the last entry.
func (j Journal) formatName(index uint64) string {
	return fmt.Sprintf("%s%016x", j.directory, math.MaxUint64-index)
}

// retryRequest repeats request while the bucket gives no answer.
func retryRequest[T any](ctx context.Context, request func(context.Context) (T, error)) (T, error) {
	ctx, cancel := context.WithTimeout(ctx, bucketTimeout)
	defer cancel()
	for {
		result, err := request(ctx)
		if err == nil || errors.Is(err, bucket.ErrNotFound) || errors.Is(err, bucket.ErrExists) {
			return result, err
		} else if errors.Is(err, bucket.ErrRejected) || deadline.Wait(ctx, time.Now().Add(retryDelay)) != nil {
			return result, fmt.Errorf("%w: %w", ErrBucket, err)
		}
	}
}

func (j *Journals) readEntry(ctx context.Context, object string) (entry Entry, err error) {
	content, err := retryRequest(ctx, func(ctx context.Context) ([]byte, error) { return j.store.Get(ctx, object) })
	if err == nil && (json.Unmarshal(content, &entry) != nil || entry.Kind == "") {
		err = fmt.Errorf("%s is damaged", object)
	}
	return entry, err
}

// ReadLast returns the last entry and its index, or zero values.
func (j Journal) ReadLast(ctx context.Context) (Entry, uint64, error) {
	names, err := retryRequest(ctx, func(ctx context.Context) ([]string, error) { return j.journals.store.List(ctx, j.directory, "", 1) })
	if err != nil || len(names) == 0 {
		return Entry{}, 0, err
	}
	inverse, parseErr := strconv.ParseUint(path.Base(names[0]), 16, 64)
	entry, err := j.journals.readEntry(ctx, names[0])
	return entry, math.MaxUint64 - inverse, cmp.Or(err, parseErr)
}

// write returns the entry at index, which is entry unless another was written first.
func (j Journal) write(ctx context.Context, index uint64, entry Entry) (Entry, error) {
	entry.Name, entry.Member = j.name, j.journals.address
	content, err := json.Marshal(entry)
	if err == nil {
		_, err = retryRequest(ctx, func(ctx context.Context) (any, error) {
			return nil, j.journals.store.Create(ctx, j.formatName(index), content)
		})
	}
	if errors.Is(err, bucket.ErrExists) {
		return j.journals.readEntry(ctx, j.formatName(index))
	}
	return entry, err
}

// Settle returns the entry that closes generation. It writes an Abort if the call has ended
// without one, or its member does not answer. The Kind is Open while the call runs.
func (j Journal) Settle(ctx context.Context, generation uint64) (Entry, error) {
	if closing, err := j.journals.readEntry(ctx, j.formatName(generation+1)); !errors.Is(err, bucket.ErrNotFound) {
		return closing, err
	}
	opening, err := j.journals.readEntry(ctx, j.formatName(generation))
	if err != nil || j.journals.askMember(ctx, opening.Member, opening.Call) {
		return opening, err
	}
	return j.write(ctx, generation+1, Entry{Kind: Abort, State: opening.State})
}

// CallKind is what a call does to a dataset.
type CallKind int

// The values of CallKind.
const (
	Addition CallKind = iota
	Replacement
	Removal
)

// Call is an open generation.
type Call struct {
	Generation uint64
	// Previous is the dataset before the call.
	Previous State
	journal  Journal
	id       string
}

// StartCall waits for the earlier call of the name, and opens a generation. A Removal preempts an addition or a replacement. The caller calls End.
// The call precedes every one that starts after the deadline of ctx, because it only tries an index that was free before then.
func (j Journal) StartCall(ctx context.Context, kind CallKind) (_ *Call, err error) {
	call := &Call{journal: j, id: rand.Text()}
	j.journals.running.Store(call.id, true)
	defer func() {
		if err != nil {
			call.End()
		}
	}()
	for {
		last, index, err := j.ReadLast(ctx)
		if err == nil && index == 0 && kind == Removal {
			return nil, fmt.Errorf("%w: %q", node.ErrNoDataset, j.name)
		} else if err == nil && last.Kind == Open && kind == Removal && !last.IsRemoval {
			last, err = j.write(ctx, index+1, Entry{Kind: Preempt, State: last.State})
			index++
		} else if err == nil && last.Kind == Open {
			last, err = j.Settle(ctx, index)
			index++
		}
		if err == nil && last.Kind == Open {
			if err = deadline.Wait(ctx, time.Now().Add(retryDelay)); err == nil {
				continue
			}
		}
		// The timer of ctx can be late after a pause of the process.
		if expiresAt, expires := ctx.Deadline(); expires && !time.Now().Before(expiresAt) {
			return nil, fmt.Errorf("%w: the deadline has passed before the turn of the call", node.ErrOverloaded)
		} else if err != nil {
			return nil, err
		}
		opening := Entry{Kind: Open, Call: call.id, IsRemoval: kind == Removal, State: last.State}
		if kind == Addition {
			opening.State.Exists, opening.State.Version, opening.State.IsUncounted = true, "", true
		}
		if written, err := j.write(ctx, index+1, opening); err != nil {
			return nil, err
		} else if written.Call == call.id {
			call.Generation, call.Previous = index+1, last.State
			return call, nil
		}
	}
}

// Close tries to close the generation, and returns the entry that has done so. isOwn tells that it is one of this call.
func (c *Call) Close(ctx context.Context, kind Kind, state State) (closing Entry, isOwn bool, err error) {
	closing, err = c.journal.write(ctx, c.Generation+1, Entry{Kind: kind, Call: c.id, State: state})
	return closing, err == nil && closing.Call == c.id, err
}

// End lets the others abort the generation, unless it is closed.
func (c *Call) End() { c.journal.journals.running.Delete(c.id) }

// List yields the datasets of a provider in no order, in bounded memory. It reads one object for each name that was ever written.
func (j *Journals) List(ctx context.Context, provider string) iter.Seq2[node.Dataset, error] {
	return func(yield func(node.Dataset, error) bool) {
		for after := ""; ; {
			entries, lastDirectory, err := j.readPage(ctx, "datasets/"+provider+"/", after)
			if err != nil {
				yield(node.Dataset{}, err)
			}
			if err != nil || len(entries) == 0 {
				return
			}
			for _, entry := range entries {
				if entry.State.Exists && !yield(node.Dataset{Name: entry.Name, Keys: entry.State.CountKeys(), Version: entry.State.Version}, nil) {
					return
				}
			}
			after = lastDirectory + "/g" // It follows every hexadecimal name.
		}
	}
}

// readPage returns the last entries of some journals.
func (j *Journals) readPage(ctx context.Context, prefix, after string) (entries []*Entry, lastDirectory string, err error) {
	names, err := retryRequest(ctx, func(ctx context.Context) ([]string, error) {
		return j.store.List(ctx, prefix, after, bucket.MaxBatchSize)
	})
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(listConcurrency)
	for _, name := range names {
		if directory, entry := path.Dir(name), new(Entry); directory != lastDirectory {
			entries, lastDirectory = append(entries, entry), directory
			reads.Go(func() (err error) {
				*entry, err = j.readEntry(ctx, name)
				return err
			})
		}
	}
	return entries, lastDirectory, cmp.Or(err, reads.Wait())
}
