// Package datasets makes a call on a dataset atomic across the shards of a provider, by a two-phase commit.
//
// A dataset's home shard, by the hash of its name, stores its Record. A call opens an Intent there, stages its keys on
// their shards, commits the outcome at the home, and sends that to the shards. If its member fails, the home aborts or
// finishes the intent. The next call of the name opens only once every shard has applied the outcome of the last.
package datasets

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// CallKind is what a call does to a dataset. The values are stored.
type CallKind int

// The values of CallKind.
const (
	Addition CallKind = iota
	Replacement
	Removal
)

// Outcome is the decision about an Intent. The values are stored.
type Outcome int

// The values of Outcome.
const (
	Undecided Outcome = iota
	Accepted
	Aborted
	// Preempted is Aborted by a later Removal.
	Preempted
)

// State describes a dataset. It names shards by their positions, so that it stays valid when they are split.
type State struct {
	Exists  bool   `json:"exists,omitzero"`
	Version string `json:"version,omitzero"`
	Keys    int64  `json:"keys,omitzero"`
	// Shards covers the shards that have the dataset.
	Shards keyspace.Set `json:"shards,omitzero"`
	// Content is the generation that has created the dataset, or last replaced it.
	Content uint64 `json:"content,omitzero"`
}

// Coordinator is the attempt of a call that has opened an Intent.
type Coordinator struct {
	// Member is its address, and Attempt is unique.
	Member  string `json:"member"`
	Attempt string `json:"attempt"`
}

// Intent is a call that has not finished.
type Intent struct {
	Coordinator
	// Generation is even, and increases with each call of the name. The next odd number is the fence of an Addition.
	Generation uint64   `json:"generation"`
	Kind       CallKind `json:"kind,omitzero"`
	Outcome    Outcome  `json:"outcome,omitzero"`
	// Participants covers the shards that must apply the outcome.
	Participants keyspace.Set `json:"participants,omitzero"`
}

// Record is what the home shard stores of a name. State is the result of Intent once that is Accepted.
type Record struct {
	State
	Intent *Intent `json:"intent,omitzero"`
}

// encode returns nil for a record that says nothing, which deletes it.
func (r Record) encode() ([]byte, error) {
	if !r.Exists && r.Intent == nil {
		return nil, nil
	}
	var value bytes.Buffer
	encoder := json.NewEncoder(&value)
	encoder.SetEscapeHTML(false) // The longest version would exceed the size of a record.
	err := encoder.Encode(r)
	return value.Bytes(), err
}

func decodeRecord(name string, value []byte) (record Record, err error) {
	if value != nil && json.Unmarshal(value, &record) != nil {
		err = fmt.Errorf("the record of dataset %q is damaged", name)
	}
	return record, err
}

// abort decides an Undecided intent, whose input may have reached the shards in reached.
func (r *Record) abort(outcome Outcome, reached keyspace.Set) {
	if r.Intent.Outcome != Undecided {
		return
	}
	if r.Intent.Outcome, r.Intent.Participants = outcome, reached; r.Intent.Kind == Addition && !reached.IsEmpty() {
		// The addition keeps what it has saved, so all shards count the dataset again.
		r.Version, r.Intent.Participants = "", reached.Union(r.Shards)
	}
}

// finish ends the intent, whose participants have applied it with the result applied.
func (r *Record) finish(applied Sums) {
	if r.Intent.Kind == Addition && r.Intent.Outcome != Accepted && applied.Result.Keys > 0 {
		if !r.Exists {
			r.Content = r.Intent.Generation
		}
		r.Exists, r.Keys, r.Shards = true, applied.Result.Keys, r.Shards.Union(applied.Shards)
	}
	r.Intent = nil
}
