package kubo

import (
	"context"
	"encoding/binary"

	"github.com/ipfs/boxo/blockstore"
	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
)

// isLeafOf reports whether parent is a UnixFS file whose sizes show, without a read of block, that block has no links. parent may be undefined.
func isLeafOf(ctx context.Context, blocks blockstore.Blockstore, parent, block cid.Cid) bool {
	if !parent.Defined() || parent.Type() != cid.DagProtobuf || block.Type() != cid.DagProtobuf {
		return false
	}
	stored, err := blocks.Get(ctx, parent)
	if err != nil {
		return false
	}
	node, err := merkledag.DecodeProtobuf(stored.RawData())
	if err != nil {
		return false
	}
	file, err := unixfs.FSNodeFromBytes(node.Data())
	if err != nil || file.Type() != unixfs.TFile || file.NumChildren() != len(node.Links()) {
		return false
	}
	for index, link := range node.Links() {
		if link.Cid == block {
			return link.Size == computeLeafSize(file.BlockSize(index))
		}
	}
	return false
}

// computeLeafSize returns the size of a dag-pb node with only a type, dataSize bytes and their count. A link would add to it.
func computeLeafSize(dataSize uint64) uint64 {
	measureField := func(value uint64) uint64 { return 1 + uint64(len(binary.AppendUvarint(nil, value))) }
	unixfsSize := measureField(0) + measureField(dataSize) + dataSize + measureField(dataSize)
	return measureField(unixfsSize) + unixfsSize
}
