package kubo

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/boxo/blockservice"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/mfs"
	blocks "github.com/ipfs/go-block-format"
	"github.com/ipfs/go-cid"
	format "github.com/ipfs/go-ipld-format"
)

// mfsRootReader computes the root of MFS. For that, boxo adds each cached directory again, which Kubo refuses for one on a denylist.
// During a read, the refusal of a dag-pb block that is already stored therefore counts as success. No blocked block is stored or served.
type mfsRootReader struct{ readCount atomic.Int64 }

func newMFSRootReader() *mfsRootReader { return &mfsRootReader{} }

// readRoot does not flush, which would drop the cached directories, and with them the writes in progress.
// The root in the datastore is no substitute: it lacks unflushed writes, such as those of `ipfs add --to-files`.
func (r *mfsRootReader) readRoot(root *mfs.Root) (format.Node, error) {
	r.readCount.Add(1)
	defer r.readCount.Add(-1)
	return root.GetDirectory().GetNode()
}

// wrapDAGService returns the DAG service of MFS. It keeps original if content blocking is off.
func wrapDAGService(original format.DAGService, service blockservice.BlockService, reader *mfsRootReader, lists denylists) format.DAGService {
	if lists.blocker == nil {
		return original
	}
	return merkledag.NewDAGService(readdingBlockService{service, reader})
}

type readdingBlockService struct {
	blockservice.BlockService
	reader *mfsRootReader
}

func (s readdingBlockService) AddBlock(ctx context.Context, block blocks.Block) error {
	err := s.BlockService.AddBlock(ctx, block)
	if _, isBlocked := errors.AsType[*nopfs.StatusError](err); isBlocked && s.reader.readCount.Load() > 0 && block.Cid().Type() == cid.DagProtobuf {
		// Without the block, the listing could not reach the content below it.
		if isStored, _ := s.Blockstore().Has(ctx, block.Cid()); isStored {
			return nil
		}
	}
	return err
}
