package storebench

import (
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/keysweep/keysweep"
	"github.com/keysweep/keysweep/internal/keyspace"
	"github.com/keysweep/keysweep/internal/planning/planner"
	"github.com/keysweep/keysweep/internal/storage/keystore"
)

// lapLength is the number of positions in the keyspace.
const lapLength = 1 << keyspace.PositionBits

// rewindSweep sets the sweep cursor of store's checkpoint to rewindShare before sweepPosition. Both are
// fractions of the keyspace. It also backdates the ledger, because a slot skips recently sent records.
func rewindSweep(store *keystore.Store, sweepPosition, rewindShare float64) error {
	entries := map[string][]byte{}
	err := store.ReadState(func(name string, value []byte) (err error) {
		entries[name], err = rewindEntry(value, sweepPosition, rewindShare)
		return err
	})
	if err != nil {
		return err
	}
	return store.WriteState(entries)
}

// rewindEntry applies rewindSweep to one checkpoint entry: a peer's record or the header.
func rewindEntry(entry []byte, sweepPosition, rewindShare float64) ([]byte, error) {
	var record planner.PeerRecord
	if err := json.Unmarshal(entry, &record); err != nil {
		return nil, err
	}
	if record.Peer.ID == "" {
		return rewindCursor(entry, sweepPosition, rewindShare)
	}
	config := keysweep.DefaultConfig()
	for index := range record.Ledger {
		record.Ledger[index].SentAfter = record.Ledger[index].SentAfter.Add(-(time.Duration(rewindShare*float64(config.Interval)) + config.Grace()))
	}
	return json.Marshal(record)
}

// rewindCursor changes the cursor of an encoded header, and preserves its other fields.
func rewindCursor(entry []byte, sweepPosition, rewindShare float64) ([]byte, error) {
	var header planner.Header
	var fields map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(entry, &header), json.Unmarshal(entry, &fields)); err != nil {
		return nil, err
	}
	// The stored cursor is that of the next slot, up to a sixteenth of a lap after sweepPosition.
	slotDistance := int32(header.Cursor - uint64(sweepPosition*lapLength))
	fields["cursor"] = strconv.AppendUint(nil, header.Cursor-uint64(slotDistance)-uint64(rewindShare*lapLength), 10)
	return json.Marshal(fields)
}
