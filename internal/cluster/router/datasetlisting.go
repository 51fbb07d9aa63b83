package router

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/cluster/datasets"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/keystore/catalog"
)

// maxListedHomes is how many homes return a page of their datasets at once.
const maxListedHomes = 8

var listDatasetsOperation = define(operation{name: "list-datasets"},
	func(ctx context.Context, shard Node, _ []multihash.Multihash, p part) (datasets.Page, error) {
		return shard.ListHomeDatasets(ctx, int(p.Argument))
	})

// Datasets yields the datasets in no order, in bounded memory. It continues at the next owner of a shard.
func (p *Provider) Datasets(ctx context.Context) iter.Seq2[node.Dataset, error] {
	return func(yield func(node.Dataset, error) bool) {
		for pending := p.listParts(); len(pending) > 0; {
			count := min(len(pending), maxListedHomes)
			answers, err := listDatasetsOperation.callShards(ctx, p.router, pending[:count])
			if pending = pending[count:]; err != nil {
				yield(node.Dataset{}, err)
				return
			}
			for _, answer := range answers {
				for _, dataset := range answer.result.Datasets {
					if !yield(dataset, nil) {
						return
					}
				}
				if answer.result.Next < catalog.HomePageCount {
					pending = append(pending, part{Shard: answer.Shard, Argument: int64(answer.result.Next)})
				}
			}
		}
	}
}

// DatasetKeys yields the keys of a dataset, denied ones included, in no order. It ends with node.ErrDatasetChanged if a replacement has made that list wrong.
func (p *Provider) DatasetKeys(ctx context.Context, name string) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		if err := p.listDataset(ctx, name, func(key multihash.Multihash) bool { return yield(key, nil) }); err != nil && !errors.Is(err, errStopped) {
			yield(nil, err)
		}
	}
}

func (p *Provider) listDataset(ctx context.Context, name string, yield func(multihash.Multihash) bool) error {
	first, err := p.readDataset(ctx, name)
	if err != nil {
		return err
	} else if !first.Exists {
		return fmt.Errorf("%w: %q", node.ErrNoDataset, name)
	}
	for _, part := range p.listPartsIn(p.getLayout(), first.Shards) {
		if err := p.router.listShard(ctx, keysRequest{Shard: part.Shard, Dataset: name}, yield); err != nil {
			return err
		}
	}
	last, err := p.readDataset(ctx, name)
	if err == nil && last.Content != first.Content {
		return node.ErrDatasetChanged
	}
	return err
}

// readDataset returns a state that all shards of the dataset have applied.
func (p *Provider) readDataset(ctx context.Context, name string) (datasets.State, error) {
	if node.ValidateDataset(name, "") != nil {
		return datasets.State{}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, 2*p.router.config.FailoverTimeout)
	defer cancel()
	response, err := p.callHome(ctx, datasets.HomeRequest{Step: datasets.Read, Name: name}, catalog.Call{})
	return response.Record.State, err
}
