package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/keysweep/keysweep/internal/storage/keystore/base"
)

// MaxNameLength is the most bytes of a dataset's name, and of its version.
const MaxNameLength = 1024

var (
	// ErrNoDataset is returned for a name that no dataset has.
	ErrNoDataset = errors.New("no such dataset")
	// ErrEmptyInput is returned for input without keys, unless the caller allows that.
	ErrEmptyInput = errors.New("the input has no keys")
	// ErrShortInput is returned for input that would remove more keys than the caller allows.
	ErrShortInput = errors.New("the input may be truncated")
)

// DatasetOptions configures PutDataset and Stage.
type DatasetOptions struct {
	// Replace drops the dataset's other keys once all of the input is saved. After an error before that, its earlier keys stay and the new ones go.
	Replace bool
	// AllowEmpty accepts input without keys. Otherwise that returns ErrEmptyInput.
	AllowEmpty bool
	// Version is stored with the dataset, if all of the input is saved and no later call has changed the dataset.
	Version string
	// MaxReplacedKeys, unless nil, is read at the end of a replacement's input. If the dataset has more keys, the call fails with ErrShortInput.
	MaxReplacedKeys *int64
	// MayUseReserve lets the batches without new keys use a part of the space that is reserved for removals. It is for holds that must precede a removal.
	MayUseReserve bool
	// Admit is called before each batch that has new keys. It may block, and may be nil.
	Admit func(newKeyCount int) error
	// Release is called once each batch is saved or has failed. It may be nil.
	Release func()
}

// DatasetResult counts what a call changed.
type DatasetResult struct {
	// Keys is Dataset.Keys after the call.
	Keys int64
	// Added and Removed count the keys that became saved and unsaved. Denied counts the denied keys of the input.
	Added, Removed, Denied int64
}

// PutDataset makes the dataset name hold keys, and creates it if needed. keys may reuse their memory.
// They are committed in batches. Calls for one name run in the order of their arrival, except that consecutive additions
// run concurrently, because their order does not affect the keys. A later RemoveDataset
// fails the call with ErrDatasetRemoved. Neither the keystore's Close nor, once ctx has ended, a later call waits for keys.
//
// A replacement is a Stage whose last commit also decides it.
func (c *Catalog) PutDataset(ctx context.Context, name string, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	return c.writeDataset(ctx, name, localGeneration, keys, options)
}

func (c *Catalog) writeDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	if err := validateName(name, options.Version); err != nil {
		return DatasetResult{}, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	w := &datasetWriter{catalog: c, ticket: c.callLocks.enqueueWrite(name, generation, !options.Replace, cancel), options: options}
	defer w.window.discard()
	write := w.addKeys
	if options.Replace {
		write = w.replaceKeys
	}
	err := write(ctx, keys)
	if cause := context.Cause(ctx); err != nil && (errors.Is(cause, ErrDatasetRemoved) || errors.Is(cause, ErrGenerationDecided)) {
		err = cause
	}
	return w.result, err
}

func validateName(name, version string) error {
	if name == "" || max(len(name), len(version)) > MaxNameLength {
		return fmt.Errorf("name has %d bytes and version has %d, must have 1 to %d and at most %[3]d", len(name), len(version), MaxNameLength)
	}
	return nil
}

// RemoveDataset drops the dataset name, and removes the keys that nothing else holds. Once its first
// commit is synced, FinishRemovals finishes what an error or a crash interrupts. It works when the free space is too low for a Put.
// It cancels the earlier calls of PutDataset for name, which count as a dataset even if they have not created it yet.
func (c *Catalog) RemoveDataset(ctx context.Context, name string) (result DatasetResult, err error) {
	if err := ctx.Err(); err != nil {
		return result, err
	}
	ticket, hasCancelledWrite := c.callLocks.enqueueRemoval(name, localGeneration, ErrDatasetRemoved)
	locked, err := c.lockName(ctx, ticket)
	if err != nil {
		return result, err
	}
	defer locked.unlock()
	if err := locked.checkNoStage(); err != nil {
		return result, err
	}
	result, err = locked.decide(ctx, record{}, localGeneration, Remove)
	if err == nil && locked.dataset.manifest == 0 && !hasCancelledWrite {
		err = fmt.Errorf("%w: %q", ErrNoDataset, name)
	}
	return result, err
}

// lockedName is a call's lock of a name, with the rows of that name.
type lockedName struct {
	catalog *Catalog
	ticket  *nameTicket
	// dataset and decided are zero if the name has no such row.
	dataset record
	decided lastDecision
	// claimed is the manifests that no drain may take before unlock.
	claimed []ID
}

// lockName waits for the turn of ticket, and reads the rows of its name. unlock, or an error, releases ticket.
func (c *Catalog) lockName(ctx context.Context, ticket *nameTicket) (*lockedName, error) {
	locked := &lockedName{catalog: c, ticket: ticket}
	err := cmp.Or(ticket.waitForTurn(ctx), c.core.CheckOpen())
	if err == nil {
		err = c.Load()
	}
	if err == nil {
		err = locked.readRows(ctx)
	}
	if err != nil {
		locked.unlock()
		return nil, err
	}
	return locked, nil
}

func (l *lockedName) readRows(ctx context.Context) error {
	c := l.catalog
	position, prefix := locateName(datasetRow, l.ticket.name)
	rows, err := readRows(c.core, selectPosition(position), prefix)
	// Only damage leaves two rows of one name.
	for rows.SortBySequence(); err == nil && rows.Len() > 1; rows.Entries = rows.Entries[1:] {
		err = c.commitRows(ctx, func(commit Commit) { commit.deleteRow(rows.GetRow(0)) })
	}
	if err == nil && rows.Len() > 0 {
		l.dataset = decodeRecord(rows.GetRow(0))
		l.claimIDs(l.dataset.manifest)
	}
	if err != nil || l.ticket.generation == localGeneration {
		return err
	}
	position, prefix = locateName(decisionRow, l.ticket.name)
	rows, err = readRows(c.core, selectPosition(position), prefix)
	if rows.SortBySequence(); err == nil && rows.Len() > 0 {
		l.decided = decodeDecision(rows.GetRow(rows.Len() - 1))
	}
	return err
}

func (l *lockedName) claimIDs(ids ...ID) {
	l.catalog.records.claimIDs(ids...)
	l.claimed = append(l.claimed, ids...)
}

// createRecord returns a record without keys or a row, whose new IDs are claimed. With isDifference it has the dataset's holder.
func (l *lockedName) createRecord(kind byte, isDifference bool) record {
	created := record{kind: kind, name: l.ticket.name, holder: l.dataset.holder, startCommit: l.dataset.startCommit}
	if isDifference {
		created.manifest = l.catalog.records.claimNewIDs(2)
		l.claimed = append(l.claimed, created.manifest, created.getDroppedManifest())
		return created
	}
	created.manifest, created.startCommit = l.catalog.records.claimNewIDs(1), l.catalog.core.GetView().Sequence
	created.holder, l.claimed = created.manifest, append(l.claimed, created.manifest)
	return created
}

// settleHolder drops the holds that interrupted calls have left with the dataset's holder, so that its manifest lists exactly its holds.
// A write would otherwise take such a hold for a lasting one.
func (l *lockedName) settleHolder(ctx context.Context) error {
	c := l.catalog
	if l.dataset.manifest == 0 {
		return nil
	}
	if !c.hasAllRecords.Load() {
		if err := c.LoadComplete(); !c.hasAllRecords.Load() {
			return cmp.Or(err, fmt.Errorf("%w: the records of dataset %q are unreadable", base.ErrCorrupt, l.ticket.name))
		}
	}
	return c.getDrainer().drainForCall(ctx, func(r record) bool { return r.holder == l.dataset.holder && r.release != releaseNone })
}

func (l *lockedName) unlock() {
	l.catalog.records.releaseIDs(l.claimed...)
	l.ticket.locks.releaseTicket(l.ticket)
}
