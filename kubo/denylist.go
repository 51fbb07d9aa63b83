package kubo

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ipfs-shipyard/nopfs"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/repo"
	"github.com/multiformats/go-multicodec"
	"github.com/multiformats/go-multihash"
	"go.uber.org/fx"

	"github.com/keysweep/keysweep/internal/app/denylist"
)

// denylists is the rules of Kubo's *.deny files. The zero value blocks nothing.
type denylists struct {
	// blocker is nil if content blocking is disabled.
	blocker *nopfs.Blocker
	// snapshot, unless nil, applies beside blocker. It lacks rules if a file was being rewritten.
	snapshot *nopfs.Blocker
	// latestSnapshot, unless nil, holds the last result of loadSnapshot, which applies while snapshot is nil.
	latestSnapshot *atomic.Pointer[nopfs.Blocker]
	// listFiles, unless nil, returns the current files. Kubo has loaded only those that existed at its start.
	listFiles func() []string
}

type denylistInput struct {
	fx.In
	Repo    repo.Repo
	Blocker *nopfs.Blocker `optional:"true"`
}

func newDenylists(input denylistInput) denylists {
	return denylists{blocker: input.Blocker, latestSnapshot: new(atomic.Pointer[nopfs.Blocker]), listFiles: func() []string {
		systemPaths, systemErr := nopfs.GetDenylistFiles()
		repoPaths, repoErr := nopfs.GetDenylistFilesInDir(filepath.Join(input.Repo.Path(), "denylists"))
		if err := errors.Join(systemErr, repoErr); err != nil {
			logger.Warn("new denylists do not apply", "error", err)
		}
		return append(systemPaths, repoPaths...)
	}}
}

// loadSnapshot reads the files again. Kubo loads them in the background and does not report
// when it is done, so its own copy would let a listing at start save blocked keys.
func (d denylists) loadSnapshot() denylists {
	if d.blocker == nil {
		return d
	}
	d.snapshot = &nopfs.Blocker{Denylists: map[string]*nopfs.Denylist{}}
	paths := slices.Collect(maps.Keys(d.blocker.Denylists))
	if d.listFiles != nil {
		paths = append(paths, d.listFiles()...)
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		// If the file is no longer readable, Kubo's copy still applies.
		if loaded, err := readDenylist(path); err == nil {
			d.snapshot.Denylists[path] = loaded
		} else if d.blocker.Denylists[path] == nil {
			logger.Warn("a new denylist does not apply", "path", path, "error", err)
		}
	}
	if d.latestSnapshot != nil {
		d.latestSnapshot.Store(d.snapshot)
	}
	return d
}

// getSnapshot returns nil before the first loadSnapshot.
func (d denylists) getSnapshot() *nopfs.Blocker {
	if d.snapshot == nil && d.latestSnapshot != nil {
		return d.latestSnapshot.Load()
	}
	return d.snapshot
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

// isBlocked reports whether any file blocks block. Kubo asks the files in a random order, so an allow rule of another file does not make it serve the block.
func (d denylists) isBlocked(block cid.Cid) bool {
	if d.blocker == nil {
		return false
	}
	for _, list := range d.blocker.Denylists {
		if list.IsCidBlocked(block).Status == nopfs.StatusBlocked {
			return true
		}
	}
	if snapshot := d.getSnapshot(); snapshot != nil {
		for path, list := range snapshot.Denylists {
			if match := list.IsCidBlocked(block); match.Status == nopfs.StatusBlocked && (d.snapshot != nil || !d.hasLaterAllowRule(path, block, match.Entry)) {
				return true
			}
		}
	}
	return false
}

// hasLaterAllowRule reports whether Kubo has loaded a rule that allows block, and follows the rule blocking in the file at path.
// Kubo applies an appended rule at once, which latestSnapshot may lack. It also keeps a deleted or overridden one.
func (d denylists) hasLaterAllowRule(path string, block cid.Cid, blocking nopfs.Entry) (isLater bool) {
	list := d.blocker.Denylists[path]
	if list == nil {
		return false
	}
	loaded := list.IsCidBlocked(block)
	if loaded.Status != nopfs.StatusAllowed {
		return false
	}
	content, _ := os.ReadFile(path) // An unreadable file has no rule.
	for line := range strings.Lines(string(content)) {
		switch strings.TrimSpace(line) {
		case strings.TrimSpace(loaded.Entry.RawValue):
			isLater = true
		case strings.TrimSpace(blocking.RawValue):
			isLater = false
		}
	}
	return isLater
}

// blockCodecs are the registered codecs of IPLD blocks.
var blockCodecs = slices.DeleteFunc(slices.Clone(multicodec.KnownCodes()), func(codec multicodec.Code) bool { return codec.Tag() != "ipld" })

// isKeyBlocked tries each of blockCodecs, because a legacy double-hash rule covers the codec and a key has none.
func (d denylists) isKeyBlocked(key multihash.Multihash) bool {
	if d.isEmpty() {
		return false
	}
	if d.isBlocked(cid.NewCidV1(cid.Raw, key)) {
		return true
	}
	tables := d.listLegacyTables()
	return len(tables) > 0 && slices.ContainsFunc(blockCodecs, func(codec multicodec.Code) bool {
		block := cid.NewCidV1(uint64(codec), key)
		return hasLegacyRule(tables, block) && d.isBlocked(block)
	})
}

// isWithheld is isKeyBlocked for a block whose codec is known, and may be any.
func (d denylists) isWithheld(block cid.Cid) bool {
	return d.isKeyBlocked(block.Hash()) || block.Type() != cid.Raw && !d.isEmpty() && d.isBlocked(block)
}

func (d denylists) isEmpty() bool {
	snapshot := d.getSnapshot()
	return d.blocker == nil || len(d.blocker.Denylists) == 0 && (snapshot == nil || len(snapshot.Denylists) == 0)
}

// listLegacyTables returns the tables that may have legacy double-hash rules.
func (d denylists) listLegacyTables() (tables []*nopfs.BlocksDB) {
	for _, blocker := range []*nopfs.Blocker{d.blocker, d.getSnapshot()} {
		if blocker == nil {
			continue
		}
		for _, list := range blocker.Denylists {
			if table := list.DoubleHashBlocksDB[multihash.SHA2_256]; table != nil {
				tables = append(tables, table)
			}
		}
	}
	return tables
}

// hasLegacyRule reports whether a rule blocks or allows block by its codec. It hashes once for all tables, which isBlocked does not.
func hasLegacyRule(tables []*nopfs.BlocksDB, block cid.Cid) bool {
	digest := denylist.HashLegacyRule(block.Type(), block.Hash())
	rule := multihash.Multihash(append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)).B58String()
	return slices.ContainsFunc(tables, func(table *nopfs.BlocksDB) bool {
		_, found := table.Load(rule)
		return found
	})
}
