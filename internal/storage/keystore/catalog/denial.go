package catalog

import (
	"context"
	"iter"
	"time"

	"github.com/keysweep/keysweep/internal/keyspace"
)

// Denial is a key that no call can save until Allow.
type Denial struct {
	Key      []byte
	DeniedAt time.Time
	// IsFromList tells that only calls with DenialOptions.IsFromList have denied the key.
	IsFromList bool
}

// DenialOptions configures Deny and Allow.
type DenialOptions struct {
	// DeniedAt is the time of a Deny's new denials.
	DeniedAt time.Time
	// IsFromList marks the call of a denylist. Its Allow ends only the denials that no other Deny has named.
	IsFromList bool
	// LogIndex, unless 0, is the call's index in a log of denials that several keystores apply in order.
	// It is committed with the change. A call whose index is at most GetDenialLogIndex changes nothing.
	LogIndex uint64
	// Admit is Request.Admit for an Allow.
	Admit func(newKeyCount int) error
}

// Deny removes and denies keys atomically. A key that is already denied keeps its time. It works when the free space is too low for a Put.
func (c *Catalog) Deny(ctx context.Context, keys [][]byte, options DenialOptions) (Counts, error) {
	return c.core.WriteKeys(ctx, keys, &Request{Operation: DenyKeys, denial: options})
}

// Allow ends the denial of keys, and saves those that a dataset holds.
func (c *Catalog) Allow(ctx context.Context, keys [][]byte, options DenialOptions) (Counts, error) {
	return c.core.WriteKeys(ctx, keys, &Request{Operation: AllowKeys, Admit: options.Admit, denial: options})
}

// DenialChange is the effect of a sequence of denies and allows on one key.
type DenialChange struct {
	// DeniedAt is the time of the key's last denial, or zero if the sequence has only allows.
	DeniedAt time.Time
	// IsAllowed tells that the sequence ends with an allow.
	IsAllowed bool
}

// ChangeDenials applies the change of each key in one commit, with logIndex as DenialOptions.LogIndex. No sync may be running.
func (c *Catalog) ChangeDenials(ctx context.Context, changes map[string]DenialChange, logIndex uint64) (Counts, error) {
	keys := make([][]byte, 0, len(changes))
	for key := range changes {
		keys = append(keys, []byte(key))
	}
	return c.core.WriteKeys(ctx, keys, &Request{Operation: DenyKeys, denial: DenialOptions{LogIndex: logIndex}, denialChanges: changes})
}

// GetDenialLogIndex returns the highest committed DenialOptions.LogIndex, or 0.
func (c *Catalog) GetDenialLogIndex() (uint64, error) {
	err := c.Load()
	return c.denials.getLogIndex().value, err
}

// advanceLogIndex appends the rows of value, and reports whether that is above the current index.
func (c *Catalog) advanceLogIndex(commit Commit, value uint64) bool {
	current := c.denials.getLogIndex()
	if value <= current.value {
		return false
	}
	for _, row := range current.encodeRows() {
		commit.deleteRow(row)
	}
	for _, row := range (logIndex{value: value}).encodeRows() {
		commit.putRow(row)
	}
	return true
}

// IsDenied reports whether key, which is at position, is denied. The catalog must be loaded.
func (c *Catalog) IsDenied(position keyspace.Position, key []byte) bool {
	_, isDenied := c.denials.findDenial(position, key)
	return isDenied
}

// FindDenial returns the denial of key, or the zero value.
func (c *Catalog) FindDenial(key []byte) (Denial, error) {
	if err := c.Load(); err != nil {
		return Denial{}, err
	} else if found, isDenied := c.denials.findDenial(keyspace.Locate(key), key); isDenied {
		return found.describe(), nil
	}
	return Denial{}, nil
}

// ListDenials yields the denials in no order. One that changes meanwhile may or may not appear.
func (c *Catalog) ListDenials() iter.Seq2[Denial, error] {
	return newListing(c, func(emit func(Denial) error) error {
		for _, listed := range c.denials.listAll() {
			if err := emit(listed.describe()); err != nil {
				return err
			}
		}
		return nil
	})
}

func (d denial) describe() Denial {
	return Denial{[]byte(d.key), time.Unix(d.unixSeconds, 0).UTC(), d.isFromList}
}
