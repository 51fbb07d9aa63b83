package kubo

import (
	"crypto/sha256"

	"github.com/ipfs/go-cid"
)

// visitedSet maps a digest of each block that a listing has walked to whether that walk included the chunks of files.
// It is no Bloom filter, whose false positive would make the sync remove the keys of a whole subtree.
type visitedSet map[[16]byte]bool

// visitBlock records a walk of block, and reports whether it can reach more than the earlier ones.
func (s visitedSet) visitBlock(block cid.Cid, includesChunks bool) bool {
	digest := digestBlock(block)
	if hadChunks, found := s[digest]; found && (hadChunks || !includesChunks) {
		return false
	}
	s[digest] = includesChunks
	return true
}

func (s visitedSet) forgetBlock(block cid.Cid) { delete(s, digestBlock(block)) }

// digestBlock covers the codec, on which a block's links depend.
func digestBlock(block cid.Cid) [16]byte {
	sum := sha256.Sum256(cid.NewCidV1(block.Type(), block.Hash()).Bytes())
	return [16]byte(sum[:])
}
