package daemon

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/multiformats/go-multihash"

	"github.com/keysweep/keysweep/internal/app/denylist"
	"github.com/keysweep/keysweep/internal/app/keyinput"
	"github.com/keysweep/keysweep/internal/node"
	"github.com/keysweep/keysweep/internal/storage/durable"
)

// denylistDirectory holds the last trusted version of each of Config.Denylists.
const denylistDirectory = "denylists"

// newEnforcer returns nil without Config.Denylists.
func (c Config) newEnforcer(ctx context.Context) (*denylist.Enforcer, error) {
	if len(c.Denylists) == 0 {
		return nil, nil
	}
	return denylist.NewEnforcer(ctx, c.Denylists, durable.Directory{FS: c.FS, Path: filepath.Join(c.Announcer.DataDir, denylistDirectory)}, c.Announcer.Logger)
}

// nodeWithDenylists passes every call that can save a key through enforcer, which may be nil.
type nodeWithDenylists struct {
	*node.Node
	enforcer *denylist.Enforcer
}

func (n nodeWithDenylists) screenWrite(ctx context.Context, keys keyinput.Stream, write func(keyinput.Stream) error) error {
	if n.enforcer == nil {
		return write(keys)
	}
	return n.enforcer.ScreenWrite(ctx, n.Node, keys, write)
}

func (n nodeWithDenylists) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (result node.ProvideResult, err error) {
	if n.enforcer == nil {
		return n.Node.ProvideKeys(ctx, keys, options)
	}
	err = n.screenWrite(ctx, keyinput.NewStream(keys...), func(screened keyinput.Stream) error {
		for _, err := range screened {
			if err != nil {
				return err
			}
		}
		result, err = n.Node.ProvideKeys(ctx, keys, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) SyncKeys(ctx context.Context, keys keyinput.Stream, options node.SyncOptions) (result node.SyncResult, err error) {
	if options.DryRun {
		return n.Node.SyncKeys(ctx, keys, options)
	}
	err = n.screenWrite(ctx, keys, func(screened keyinput.Stream) error {
		result, err = n.Node.SyncKeys(ctx, screened, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (result node.DatasetResult, err error) {
	err = n.screenWrite(ctx, keys, func(screened keyinput.Stream) error {
		result, err = n.Node.PutDataset(ctx, name, screened, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) Allow(ctx context.Context, keys []multihash.Multihash) (result node.AllowResult, err error) {
	err = n.screenWrite(ctx, keyinput.NewStream(), func(keyinput.Stream) error {
		if index := slices.IndexFunc(keys, func(key multihash.Multihash) bool { return n.enforcer != nil && n.enforcer.IsDenied(key) }); index >= 0 {
			return fmt.Errorf("%w: a denylist of the node denies %s; add a rule that starts with ! to the last list", node.ErrInvalidKey, keyinput.FormatKey(keys[index]))
		}
		result, err = n.Node.Allow(ctx, keys)
		return err
	})
	return result, err
}
