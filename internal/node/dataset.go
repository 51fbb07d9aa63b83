package node

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/planning/capacity"
	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// MaxNameLength is the longest name or version of a dataset, in bytes.
const MaxNameLength = catalog.MaxNameLength

var (
	// ErrInvalidName is returned for an empty name, and for a name or version that is too long or is not printable UTF-8.
	ErrInvalidName = errors.New("invalid dataset name")
	// ErrNoDataset is returned by RemoveDataset for a name that no dataset has.
	ErrNoDataset = catalog.ErrNoDataset
	// ErrDatasetChanged ends DatasetKeys if a replacement or a removal has made its list incomplete.
	ErrDatasetChanged = catalog.ErrDatasetChanged
)

// Dataset describes a named set of keys. A key is announced while any dataset or a plain provide holds it, unless it is denied.
type Dataset struct {
	Name string `json:"name"`
	// Keys counts its distinct keys, denied ones included.
	Keys int64 `json:"keys"`
	// Version is DatasetOptions.Version of the last call, if that call saved all of its keys.
	Version string `json:"version,omitempty"`
	// Damaged tells that the disk has lost data since the dataset was written. Replace it.
	Damaged bool `json:"damaged,omitempty"`
}

// DatasetOptions configures PutDataset.
type DatasetOptions struct {
	// Replace makes the input the dataset's only keys. Otherwise it is added to them.
	Replace bool
	// AllowEmpty accepts input without keys. Otherwise that returns ErrSyncEmpty.
	AllowEmpty bool
	// SavedOnly skips the keys that are not saved, so the call needs no capacity. A stale node accepts it, and a full disk accepts a small addition.
	SavedOnly bool
	// Version is any text by which the caller later recognizes the input, such as a file's size and time.
	Version string
	// MaxReplacedKeys, unless nil, fails a replacement with ErrSyncShrink if the dataset has more keys after
	// the earlier calls. It is read at the end of the input, so the input's iterator may set its value.
	MaxReplacedKeys *int64
}

// DatasetResult counts what a call on a dataset changed.
type DatasetResult struct {
	// Keys is Dataset.Keys after the call.
	Keys int64 `json:"keys"`
	// Added and Removed count the keys that the node starts and stops announcing.
	Added   int64 `json:"added"`
	Removed int64 `json:"removed"`
	// Denied counts the denied keys of the input, which the dataset holds and the node does not announce.
	Denied int64 `json:"denied,omitzero"`
	// Skipped counts the identity multihashes of the input.
	Skipped int64 `json:"skipped,omitzero"`
}

// PutDataset makes the dataset name hold keys, creates it if needed, and succeeds once that is synced to disk.
func (n *Node) PutDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options DatasetOptions) (DatasetResult, error) {
	return n.writeDataset(ctx, name, keys, options, n.store.Catalog().PutDataset)
}

// datasetWriter is catalog.Catalog.PutDataset, or Stage for one generation.
type datasetWriter func(ctx context.Context, name string, keys iter.Seq2[[]byte, error], options catalog.DatasetOptions) (catalog.DatasetResult, error)

func (n *Node) writeDataset(ctx context.Context, name string, keys iter.Seq2[multihash.Multihash, error], options DatasetOptions, put datasetWriter) (result DatasetResult, err error) {
	if err := ValidateDataset(name, options.Version); err != nil {
		return result, err
	}
	call := write{kind: writeConfirmed, isStreaming: true}
	if options.Replace || options.SavedOnly {
		// A stale node accepts a replacement, as it accepts a sync, so that it can catch up before it announces.
		call.kind = writeCatchUp
	}
	err = n.runWrite(ctx, call, func(ctx context.Context, w *write) error {
		input := filterKeys(keys, &result.Skipped)
		if options.SavedOnly {
			// The leftovers of a failed replacement are saved until they are drained.
			input = prependCheck(n.dropUnsavedKeys(input), func() error { return n.store.Catalog().FinishRemovals(ctx) })
		}
		sizer, hasPriority := &inputSizer{node: n}, false
		defer sizer.endCall()
		counts, err := put(ctx, name, sizer.measureInput(w.gateInput(ctx, input)), catalog.DatasetOptions{
			Replace: options.Replace, AllowEmpty: options.AllowEmpty, Version: options.Version, MaxReplacedKeys: options.MaxReplacedKeys,
			// Only the batch with the keys has priority: a replacement may go on to remove millions.
			Release:       func() { w.reserved.release(); sizer.endCall() },
			MayUseReserve: options.SavedOnly && !options.Replace,
			Admit: func(newKeyCount int) (err error) {
				request := capacity.Request{KeyCount: newKeyCount, IsSmall: sizer.isSmall()}
				if hasPriority, err = w.reserved.waitForAdmission(ctx, request, sizer.endCall); err != nil {
					w.refusedKeyCount = newKeyCount
					return err
				}
				return w.checkOwnership(ctx)
			},
		})
		if err == nil && hasPriority {
			n.overlays.prioritizeKeys(sizer.keys, false)
		}
		if err == nil {
			n.guard.PublishCatalog(ctx)
		}
		result.Keys, result.Added, result.Removed, result.Denied = counts.Keys, counts.Added, counts.Removed, counts.Denied
		return err
	})
	return result, err
}

// dropUnsavedKeys yields the saved ones of keys, and every error.
func (n *Node) dropUnsavedKeys(keys iter.Seq2[[]byte, error]) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for key, err := range keys {
			isSaved := false
			if err == nil {
				_, isSaved, err = n.store.Get(key)
			}
			if (isSaved || err != nil) && !yield(key, err) {
				return
			}
		}
	}
}

// RemoveDataset drops the dataset name, and stops announcing the keys that nothing else holds.
func (n *Node) RemoveDataset(ctx context.Context, name string) (result DatasetResult, err error) {
	if err := validateName(name); err != nil {
		return result, err
	}
	err = n.runWrite(ctx, write{kind: writeUnconfirmed}, func(ctx context.Context, _ *write) error {
		counts, err := n.store.Catalog().RemoveDataset(ctx, name)
		result.Removed = counts.Removed
		return err
	})
	return result, err
}

// Datasets yields the datasets in no order, in bounded memory.
func (n *Node) Datasets(ctx context.Context) iter.Seq2[Dataset, error] {
	return convertListing(ctx, n, n.store.Catalog().ListDatasets(), convertDataset)
}

func convertDataset(stored catalog.Dataset) Dataset {
	return Dataset{Name: stored.Name, Keys: stored.Keys, Version: stored.Version, Damaged: stored.IsDamaged}
}

// GetDataset returns the dataset name, or ErrNoDataset.
func (n *Node) GetDataset(ctx context.Context, name string) (dataset Dataset, err error) {
	err = n.runRead(ctx, ownership.ActionAnswer, func(context.Context) error {
		stored, err := n.store.Catalog().GetDataset(name)
		dataset = convertDataset(stored)
		return err
	})
	return dataset, err
}

// DatasetKeys yields the keys of the dataset name, denied ones included, in no order and in bounded memory.
// It ends with ErrNoDataset, with ErrDatasetChanged, or with another error if the disk has lost some.
func (n *Node) DatasetKeys(ctx context.Context, name string) iter.Seq2[multihash.Multihash, error] {
	return convertListing(ctx, n, n.store.Catalog().ListDatasetKeys(name), func(key []byte) multihash.Multihash { return key })
}

// FindDatasets yields the names of the datasets that hold key, in no order.
func (n *Node) FindDatasets(ctx context.Context, key multihash.Multihash) iter.Seq2[string, error] {
	return convertListing(ctx, n, n.store.Catalog().FindDatasets(key), func(name string) string { return name })
}

// convertListing yields the converted elements of listing, until ctx ends or a is closed.
func convertListing[From, To any](ctx context.Context, n *Node, listing iter.Seq2[From, error], convert func(From) To) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		err := n.runStreamingCall(ctx, func(ctx context.Context) error {
			for element, err := range listing {
				if err = errors.Join(err, ctx.Err()); err != nil || !yield(convert(element), nil) {
					return err
				}
			}
			return n.finishRead(nil)
		})
		if err != nil {
			yield(*new(To), err)
		}
	}
}

// Prioritize announces the saved ones of keys, such as the roots of a dataset, ahead of a backlog.
func (n *Node) Prioritize(ctx context.Context, keys []multihash.Multihash) error {
	return n.writeKeys(ctx, writeUnconfirmed, keys, func(_ context.Context, _ *write, rawKeys [][]byte) error {
		n.overlays.prioritizeKeys(rawKeys, true)
		return nil
	})
}

func validateName(name string) error {
	if name == "" {
		return fmt.Errorf("%w: name is empty", ErrInvalidName)
	}
	return validateLabel("name", name)
}

func validateLabel(field, text string) error {
	if len(text) > MaxNameLength {
		return fmt.Errorf("%w: %s has %d bytes, must have at most %d", ErrInvalidName, field, len(text), MaxNameLength)
	}
	if !utf8.ValidString(text) || strings.ContainsFunc(text, unicode.IsControl) {
		return fmt.Errorf("%w: %s is %q, must be UTF-8 without control characters", ErrInvalidName, field, text)
	}
	return nil
}
