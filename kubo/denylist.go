package kubo

import (
	"maps"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
)

// denylists is the rules of Kubo's *.deny files. The zero value blocks nothing.
type denylists struct {
	// blocker is nil if content blocking is disabled.
	blocker *nopfs.Blocker
}

// loadSnapshot reads the files again. Kubo loads them in the background and does not report
// when it is done, so its own copy would let a listing at start save blocked keys.
func (d denylists) loadSnapshot() denylists {
	if d.blocker == nil {
		return d
	}
	snapshot := &nopfs.Blocker{Denylists: maps.Clone(d.blocker.Denylists)}
	for path := range snapshot.Denylists {
		// If the file is no longer readable, Kubo's copy still applies.
		if loaded, err := nopfs.NewDenylist(path, false); err == nil {
			_ = loaded.Close() // The file was only read, and the rules stay in memory.
			snapshot.Denylists[path] = loaded
		}
	}
	return denylists{snapshot}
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
