package keyinput

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ipfs/boxo/ipld/merkledag"
	"github.com/ipfs/boxo/ipld/unixfs"
	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/traversal"
	"github.com/multiformats/go-multihash"
)

// maxUnixFSBlocks bounds the memory of an entityFilter to about 500 MB. It is a terabyte in chunks of 256 KiB.
const maxUnixFSBlocks = 4 << 20

// dagPBDataTag starts the Data field of a dag-pb block.
const dagPBDataTag = 0x0a

var linkDecoders = map[uint64]ipld.Decoder{cid.DagCBOR: dagcbor.Decode, cid.DagJSON: dagjson.Decode}

// blockUse is the set of ways in which a CAR file uses one block.
type blockUse uint8

const (
	usePresent blockUse = 1 << iota
	// useChunk is a link from a UnixFS file.
	useChunk
	// useEntity is a root, or a link from any other block.
	useEntity
)

// entityFilter implements SelectEntities for one CAR file. A parent may precede or follow its children,
// so the filter retains every block that could be a chunk until the file has ended.
type entityFilter struct {
	uses     map[string]blockUse
	retained []multihash.Multihash
}

func newEntityFilter(roots []cid.Cid) *entityFilter {
	filter := &entityFilter{uses: map[string]blockUse{}}
	for _, root := range roots {
		filter.addUse(root, useEntity)
	}
	return filter
}

func mayBeChunk(block cid.Cid) bool {
	return block.Type() == cid.Raw || block.Type() == cid.DagProtobuf
}

// mayHaveLinks reports whether addLinks needs the content of block, which has size bytes and is next in input.
func mayHaveLinks(block cid.Cid, size int, input source) bool {
	if block.Type() != cid.DagProtobuf {
		return linkDecoders[block.Type()] != nil
	}
	prefix, _ := input.Peek(min(size, 1+binary.MaxVarintLen32)) // Reading the block reports an error.
	field, startsWithData := bytes.CutPrefix(prefix, []byte{dagPBDataTag})
	dataSize, varintLength := binary.Uvarint(field)
	return !startsWithData || 1+varintLength+int(dataSize) != size
}

// addLinks records how block uses its children. A block that does not decode has none, so they stay keys.
func (f *entityFilter) addLinks(block cid.Cid, content []byte) {
	if decode := linkDecoders[block.Type()]; decode != nil {
		if decoded, err := ipld.Decode(content, decode); err == nil {
			links, _ := traversal.SelectLinks(decoded) // It fails only for nodes that load lazily.
			for _, link := range links {
				f.addUse(link.(cidlink.Link).Cid, useEntity)
			}
		}
		return
	}
	decoded, err := merkledag.DecodeProtobuf(content)
	if err != nil {
		return
	}
	use := useEntity
	if file, err := unixfs.FSNodeFromBytes(decoded.Data()); err == nil && (file.Type() == unixfs.TFile || file.Type() == unixfs.TRaw) {
		use = useChunk
	}
	for _, link := range decoded.Links() {
		f.addUse(link.Cid, use)
	}
}

func (f *entityFilter) addUse(block cid.Cid, use blockUse) {
	if mayBeChunk(block) {
		f.uses[string(block.Hash())] |= use
	}
}

// filterBlock visits the key of block, or retains it for visitRetained.
func (f *entityFilter) filterBlock(block cid.Cid, visit func(multihash.Multihash) error) error {
	key := block.Hash()
	if !mayBeChunk(block) {
		return visit(key)
	} else if f.uses[string(key)]&usePresent == 0 {
		f.addUse(block, usePresent)
		f.retained = append(f.retained, key)
	}
	if len(f.uses) > maxUnixFSBlocks {
		return fmt.Errorf("the selection entities takes at most %d raw and dag-pb blocks a file; split the file, or select all or roots", maxUnixFSBlocks)
	}
	return nil
}

// visitRetained visits the retained keys, except those that are only chunks.
func (f *entityFilter) visitRetained(visit func(multihash.Multihash) error) error {
	for _, key := range f.retained {
		if f.uses[string(key)] != usePresent|useChunk {
			if err := visit(key); err != nil {
				return err
			}
		}
	}
	return nil
}
