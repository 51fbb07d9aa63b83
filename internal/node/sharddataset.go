package node

import (
	"context"
	"errors"
	"iter"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// ValidateDataset returns the error of PutDataset for an invalid name or version.
func ValidateDataset(name, version string) error {
	return errors.Join(validateName(name), validateLabel("version", version))
}

// StageDataset is a replacement by PutDataset that takes effect only with DecideDataset. See catalog.Catalog.Stage.
func (n *Node) StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], options DatasetOptions) (DatasetResult, error) {
	options.Replace = true
	return n.writeDataset(ctx, name, keys, options, func(ctx context.Context, name string, keys iter.Seq2[[]byte, error], options catalog.DatasetOptions) (catalog.DatasetResult, error) {
		return n.store.Catalog().Stage(ctx, name, generation, keys, options)
	})
}

// DecideDataset ends a generation. See catalog.Catalog.Decide.
func (n *Node) DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (result DatasetResult, err error) {
	err = n.runWrite(ctx, write{kind: writeUnconfirmed}, func(ctx context.Context, _ *write) error {
		counts, err := n.store.Catalog().Decide(ctx, name, generation, decision)
		result.Keys, result.Removed = counts.Keys, counts.Removed
		return err
	})
	return result, err
}

// ListStagedDatasets returns the generations that await DecideDataset.
func (n *Node) ListStagedDatasets(ctx context.Context) (generations []catalog.StagedGeneration, err error) {
	err = n.runCall(ctx, func(context.Context) (err error) {
		generations, err = n.store.Catalog().ListStaged()
		return err
	})
	return generations, err
}
