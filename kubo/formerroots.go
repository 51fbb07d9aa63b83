package kubo

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"

	pin "github.com/ipfs/boxo/pinning/pinner"
	"github.com/ipfs/go-cid"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/repo"
)

// formerRootsFile has one CID a line.
const formerRootsFile = "former-roots"

// formerRoots is the roots that were unpinned, or were the root of MFS, since the last complete listing. Beside an unreadable pin
// they are the only evidence that a key has left the strategy. A lost entry only delays a removal, so the file is not synced.
// A nil formerRoots records nothing.
type formerRoots struct {
	path  string
	mutex sync.Mutex
}

// newFormerRoots returns nil for a strategy that follows no link of a pin.
func newFormerRoots(repository repo.Repo, kuboConfig *config.Config) *formerRoots {
	if getStrategy(kuboConfig)&config.ProvideStrategyPinned == 0 {
		return nil
	}
	return &formerRoots{path: filepath.Join(repository.Path(), pluginName, formerRootsFile)}
}

func (f *formerRoots) addRoot(root cid.Cid) {
	if f == nil {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err == nil {
		_, err = file.WriteString(root.String() + "\n")
		err = errors.Join(err, file.Close())
	}
	// The directory is absent until the daemon's first start, before which no key is saved.
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("unpinned content stays announced until a complete listing", "error", err)
	}
}

// readRoots returns the roots, and a function that deletes them and keeps those that are added meanwhile.
func (f *formerRoots) readRoots() (roots []cid.Cid, deleteRoots func()) {
	if f == nil {
		return nil, func() {}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	content, _ := os.ReadFile(f.path) // An unreadable file has no root.
	for line := range strings.FieldsSeq(string(content)) {
		if root, err := cid.Decode(line); err == nil {
			roots = append(roots, root)
		}
	}
	return roots, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if current, err := os.ReadFile(f.path); err == nil && len(content) > 0 && len(current) >= len(content) {
			_ = os.WriteFile(f.path, current[len(content):], 0o600)
		}
	}
}

// unpinRecorder adds each unpinned root to roots. It ignores Update, whose old root shares most of its blocks with the new one.
type unpinRecorder struct {
	pin.Pinner
	roots *formerRoots
}

func (p unpinRecorder) Unpin(ctx context.Context, root cid.Cid, isRecursive bool) error {
	err := p.Pinner.Unpin(ctx, root, isRecursive)
	if err == nil {
		p.roots.addRoot(root)
	}
	return err
}
