package daemon

import (
	"context"
	"fmt"
	"path/filepath"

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

func (n nodeWithDenylists) screenStream(ctx context.Context, keys keyinput.Stream, write func(keyinput.Stream) error) error {
	if n.enforcer == nil {
		return write(keys)
	}
	return n.enforcer.ScreenStream(ctx, n.Node, keys, write)
}

// screenBatch denies the listed ones of keys, and then calls write.
func (n nodeWithDenylists) screenBatch(ctx context.Context, keys []multihash.Multihash, write func() error) error {
	if n.enforcer == nil {
		return write()
	}
	return n.enforcer.ScreenBatch(keys, func(denied []multihash.Multihash) error {
		if len(denied) > 0 {
			if _, err := n.DenyListed(ctx, denied); err != nil {
				return err
			}
		}
		return write()
	})
}

func (n nodeWithDenylists) ProvideKeys(ctx context.Context, keys []multihash.Multihash, options node.ProvideOptions) (result node.ProvideResult, err error) {
	err = n.screenBatch(ctx, keys, func() error {
		result, err = n.Node.ProvideKeys(ctx, keys, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) SyncKeys(ctx context.Context, keys keyinput.Stream, options node.SyncOptions) (result node.SyncResult, err error) {
	if options.DryRun {
		return n.Node.SyncKeys(ctx, keys, options)
	}
	err = n.screenStream(ctx, keys, func(screened keyinput.Stream) error {
		result, err = n.Node.SyncKeys(ctx, screened, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) PutDataset(ctx context.Context, name string, keys keyinput.Stream, options node.DatasetOptions) (result node.DatasetResult, err error) {
	err = n.screenStream(ctx, keys, func(screened keyinput.Stream) error {
		result, err = n.Node.PutDataset(ctx, name, screened, options)
		return err
	})
	return result, err
}

func (n nodeWithDenylists) Allow(ctx context.Context, keys []multihash.Multihash) (node.AllowResult, error) {
	return allowUnlisted(ctx, n.enforcer, keys, n.Node.Allow)
}

// allowUnlisted calls allow, unless a list of enforcer, which may be nil, denies one of keys.
func allowUnlisted(ctx context.Context, enforcer *denylist.Enforcer, keys []multihash.Multihash, allow func(context.Context, []multihash.Multihash) (node.AllowResult, error)) (result node.AllowResult, err error) {
	if enforcer == nil {
		return allow(ctx, keys)
	}
	err = enforcer.ScreenBatch(keys, func(denied []multihash.Multihash) error {
		if len(denied) > 0 {
			return fmt.Errorf("%w: a denylist of the node denies %s; add a rule that starts with ! to the last list", node.ErrInvalidKey, keyinput.FormatKey(denied[0]))
		}
		result, err = allow(ctx, keys)
		return err
	})
	return result, err
}
