package kubo

import (
	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// denylists is the rules of Kubo's *.deny files. The zero value blocks nothing.
type denylists struct {
	// blocker is nil if content blocking is disabled.
	blocker *nopfs.Blocker
}

func (d denylists) isBlocked(block cid.Cid) bool {
	return d.blocker != nil && d.blocker.IsCidBlocked(block).Status == nopfs.StatusBlocked
}

// isKeyBlocked tries the codecs of UnixFS, because a legacy double-hash rule covers the codec and a key has none.
func (d denylists) isKeyBlocked(key multihash.Multihash) bool {
	if d.blocker == nil || len(d.blocker.Denylists) == 0 {
		return false
	}
	return d.isBlocked(cid.NewCidV1(cid.Raw, key)) || d.isBlocked(cid.NewCidV1(cid.DagProtobuf, key))
}
