package kubo

import (
	"bytes"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
)

// denylists is the rules of Kubo's *.deny files. The zero value blocks nothing.
type denylists struct {
	// blocker is nil if content blocking is disabled.
	blocker *nopfs.Blocker
	// snapshot, unless nil, applies beside blocker. It lacks rules if a file was being rewritten.
	snapshot *nopfs.Blocker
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
		if loaded, err := readDenylist(path); err == nil {
			snapshot.Denylists[path] = loaded
		}
	}
	return denylists{blocker: d.blocker, snapshot: snapshot}
}

// readDenylist parses the file at path without its lines of only white space, at which nopfs panics.
func readDenylist(path string) (*nopfs.Denylist, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var rules []byte
	for line := range bytes.Lines(content) {
		if len(bytes.TrimSpace(line)) > 0 {
			rules = append(rules, line...)
		}
	}
	return nopfs.NewDenylistReader(struct {
		io.ReadSeeker
		io.Closer
	}{bytes.NewReader(rules), io.NopCloser(nil)})
}

func (d denylists) isBlocked(block cid.Cid) bool {
	return slices.ContainsFunc([]*nopfs.Blocker{d.blocker, d.snapshot}, func(blocker *nopfs.Blocker) bool {
		return blocker != nil && blocker.IsCidBlocked(block).Status == nopfs.StatusBlocked
	})
}

// kuboCodecs are the codecs that Kubo can decode.
var kuboCodecs = []multicodec.Code{multicodec.Raw, multicodec.DagPb, multicodec.DagCbor, multicodec.DagJson, multicodec.DagJose, multicodec.Cbor, multicodec.Json, multicodec.GitRaw}

// isKeyBlocked tries each of kuboCodecs, because a legacy double-hash rule covers the codec and a key has none.
func (d denylists) isKeyBlocked(key multihash.Multihash) bool {
	if d.blocker == nil || len(d.blocker.Denylists) == 0 {
		return false
	}
	return slices.ContainsFunc(kuboCodecs, func(codec multicodec.Code) bool { return d.isBlocked(cid.NewCidV1(uint64(codec), key)) })
}
