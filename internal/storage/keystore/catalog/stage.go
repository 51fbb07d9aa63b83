package catalog

import (
	"context"
	"errors"
	"fmt"
	"iter"
)

// localGeneration is that of PutDataset and RemoveDataset. Their caller ends with this process, so a stage that they leave is aborted.
const localGeneration = 0

var (
	// ErrGenerationDecided is returned for a generation that is at most the last decided one of its name.
	ErrGenerationDecided = errors.New("the generation is already decided")
	// ErrGenerationPending is returned while another generation of the name awaits its decision.
	ErrGenerationPending = errors.New("another generation awaits its decision")
	// ErrNotStaged is returned for the commit of a generation whose Stage has not succeeded.
	ErrNotStaged = errors.New("the generation is not staged")
)

// Decision ends a generation. The values are stored.
type Decision uint64

// The decisions.
const (
	// Abort drops the staged keys, if there are any.
	Abort Decision = iota
	// Accept makes the staged keys the dataset's only ones.
	Accept
	// Remove is Abort that also removes the dataset.
	Remove
)

// Stage is the first phase of a replacement that spans keystores. It saves and holds keys, and leaves the dataset name as it is.
// The holds are durable: only Decide, or a repetition of a failed Stage, drops them. The generations of a name must increase.
// After a success a repetition changes nothing, and returns only Keys. options.Replace is implied.
func (c *Catalog) Stage(ctx context.Context, name string, generation uint64, keys iter.Seq2[[]byte, error], options DatasetOptions) (DatasetResult, error) {
	if generation == localGeneration {
		return DatasetResult{}, fmt.Errorf("generation is %d, must be positive", generation)
	}
	options.Replace = true
	return c.writeDataset(ctx, name, generation, keys, options)
}

// Decide durably ends generation, and returns once the keys that lose their hold are removed. From then on
// Stage refuses it and all earlier ones. A repetition of the name's last decision only waits for those removals.
func (c *Catalog) Decide(ctx context.Context, name string, generation uint64, decision Decision) (DatasetResult, error) {
	if generation == localGeneration || decision > Remove {
		return DatasetResult{}, fmt.Errorf("generation is %d and decision is %d, must be positive and at most %d", generation, decision, Remove)
	} else if err := validateName(name, ""); err != nil {
		return DatasetResult{}, err
	}
	var ticket *nameTicket
	if decision == Accept {
		ticket = c.callLocks.enqueueWrite(name, generation, false, nil)
	} else {
		ticket, _ = c.callLocks.enqueueRemoval(name, generation, ErrGenerationDecided)
	}
	locked, err := c.lockName(ctx, ticket)
	if err != nil {
		return DatasetResult{}, err
	}
	defer locked.unlock()
	if locked.decided.generation == generation && locked.decided.decision == decision {
		return DatasetResult{Keys: int64(locked.dataset.keyCount)}, c.getDrainer().drainName(ctx, name)
	}
	staged, err := locked.findStage()
	if err != nil {
		return DatasetResult{}, err
	} else if decision == Accept && !staged.isStaged {
		return DatasetResult{}, fmt.Errorf("%w: generation %d of %q", ErrNotStaged, generation, name)
	}
	return locked.decide(ctx, staged, generation, decision)
}

// findStage returns and claims the stagedRow of the ticket's generation, which is zero if there is none.
// It fails if that generation is decided, or another one is staged.
func (l *lockedName) findStage() (staged record, err error) {
	name, generation := l.ticket.name, l.ticket.generation
	if generation != localGeneration && generation <= l.decided.generation {
		return staged, fmt.Errorf("%w: generation %d of %q is at most %d", ErrGenerationDecided, generation, name, l.decided.generation)
	} else if generation != localGeneration && !l.catalog.hasAllRecords.Load() {
		if err := l.catalog.LoadComplete(); err != nil {
			return staged, err
		}
	}
	for _, staged = range l.catalog.records.listStages(name) {
		if staged.generation != generation {
			return record{}, fmt.Errorf("%w: generation %d of %q", ErrGenerationPending, staged.generation, name)
		}
		if l.claimIDs(staged.manifest); staged.isDifference() {
			l.claimIDs(staged.getDroppedManifest())
		}
	}
	return staged, nil
}

// checkNoStage is findStage for a local call.
func (l *lockedName) checkNoStage() error {
	_, err := l.findStage()
	return err
}

// decide commits decision about staged, which may be zero, and then drains the garbage of the name.
func (l *lockedName) decide(ctx context.Context, staged record, generation uint64, decision Decision) (result DatasetResult, err error) {
	c, dataset := l.catalog, l.dataset
	var garbage []record
	if generation != localGeneration || dataset.manifest != 0 {
		err = c.commitRows(ctx, func(commit Commit) {
			dataset, garbage = commit.applyDecision(l.dataset, staged, decision)
			if generation != localGeneration {
				commit.deleteRow(l.decided.encodeRow())
				commit.putRow(lastDecision{name: l.ticket.name, generation: generation, decision: decision}.encodeRow())
			}
		})
	}
	if err == nil {
		result.Keys = int64(dataset.keyCount)
		result.Removed, err = c.getDrainer().drainAll(ctx, garbage)
	}
	if err == nil {
		err = c.getDrainer().drainName(ctx, l.ticket.name)
	}
	return result, err
}

// applyDecision appends the rows of decision, and returns the dataset and the garbage that result. previous and staged may be zero.
func (c Commit) applyDecision(previous, staged record, decision Decision) (dataset record, garbage []record) {
	if decision == Accept {
		return c.acceptStage(previous, staged)
	}
	if staged.manifest != 0 {
		garbage = c.abortStage(staged)
	}
	if decision == Abort || previous.manifest == 0 {
		return previous, garbage
	}
	return record{}, append(garbage, c.replaceRecord(previous, previous.asGarbage(releaseHolder)))
}

func (c Commit) acceptStage(previous, staged record) (dataset record, garbage []record) {
	dataset = staged
	dataset.kind, dataset.generation, dataset.droppedChunkCount, dataset.isStaged = datasetRow, 0, 0, false
	dataset = c.replaceRecord(staged, dataset)
	garbage = c.discardDroppedKeys(staged, releaseAdded)
	switch {
	case previous.manifest == 0:
		return dataset, garbage
	case previous.holder == staged.holder:
		return dataset, append(garbage, c.replaceRecord(previous, previous.asGarbage(releaseNone)))
	default:
		return dataset, append(garbage, c.replaceRecord(previous, previous.asGarbage(releaseHolder)))
	}
}

func (c Commit) abortStage(staged record) (garbage []record) {
	release := releaseHolder
	if staged.isDifference() {
		release = releaseAdded
	}
	return append(c.discardDroppedKeys(staged, releaseNone), c.replaceRecord(staged, staged.asGarbage(release)))
}

// discardDroppedKeys makes garbage of the manifest of the keys that staged drops, if there are any.
func (c Commit) discardDroppedKeys(staged record, release releaseMode) []record {
	if staged.droppedChunkCount == 0 {
		return nil
	}
	garbage := staged.asGarbage(release)
	garbage.manifest, garbage.chunkCount = staged.getDroppedManifest(), staged.droppedChunkCount
	return []record{c.replaceRecord(record{}, garbage)}
}
