package node

import (
	"context"
	"errors"
	"iter"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/replication/ownership"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// ValidateDataset returns the error of PutDataset for an invalid name or version.
func ValidateDataset(name, version string) error {
	return errors.Join(validateName(name), validateLabel("version", version))
}

// StageDataset is a replacement by PutDataset that takes effect only with DecideDataset. See catalog.Catalog.Stage.
func (n ClusterNode) StageDataset(ctx context.Context, name string, generation uint64, keys iter.Seq2[multihash.Multihash, error], options DatasetOptions) (DatasetResult, error) {
	options.Replace = true
	return n.writeDataset(ctx, name, keys, options, func(ctx context.Context, name string, keys iter.Seq2[[]byte, error], options catalog.DatasetOptions) (catalog.DatasetResult, error) {
		return n.store.Catalog().Stage(ctx, name, generation, keys, options)
	})
}

// DecideDataset ends a generation. See catalog.Catalog.Decide.
func (n ClusterNode) DecideDataset(ctx context.Context, name string, generation uint64, decision catalog.Decision) (result DatasetResult, err error) {
	err = n.runWrite(ctx, write{kind: writeUnconfirmed}, func(ctx context.Context, _ *write) error {
		counts, err := n.store.Catalog().Decide(ctx, name, generation, decision)
		result.Keys, result.Removed = counts.Keys, counts.Removed
		return err
	})
	return result, err
}

// UpdateHomeRecord is catalog.Homes.UpdateRecord.
func (n ClusterNode) UpdateHomeRecord(ctx context.Context, name string, update func(value []byte, sequence uint64) (*catalog.HomeUpdate, error)) error {
	return n.runRead(ctx, ownership.ActionAnswer, func(ctx context.Context) error { return n.store.Catalog().Homes().UpdateRecord(ctx, name, update) })
}

// ListHomeRecords is catalog.Homes.ListRecords.
func (n ClusterNode) ListHomeRecords(ctx context.Context, firstPage int) (records []catalog.HomeRecord, nextPage int, err error) {
	err = n.runRead(ctx, ownership.ActionAnswer, func(context.Context) (err error) {
		records, nextPage, err = n.store.Catalog().Homes().ListRecords(firstPage)
		return err
	})
	return records, nextPage, err
}

// IsCallApplied is catalog.Receipts.IsApplied.
func (n ClusterNode) IsCallApplied(call catalog.Call) bool {
	return n.store.Catalog().Receipts().IsApplied(call)
}
