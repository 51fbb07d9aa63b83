package kubo

import (
	"context"
	"fmt"
	"reflect"
	"sync"

	"github.com/ipfs/go-cid"
	cmds "github.com/ipfs/go-ipfs-cmds"
	kubocommands "github.com/ipfs/kubo/commands"
	"github.com/ipfs/kubo/config"
	"github.com/ipfs/kubo/core"
	"github.com/ipfs/kubo/core/commands"
	"github.com/ipfs/kubo/core/commands/cmdenv"
	"github.com/libp2p/go-libp2p/core/routing"
)

// guardFastProvide keeps the commands that send a root through Kubo's own DHT client from announcing one that has been taken down,
// and from confirming an announcement whose keys were refused.
var guardFastProvide = sync.OnceFunc(func() {
	root := commands.Root.Subcommands
	for _, command := range []*cmds.Command{root["add"], root["dag"].Subcommands["import"], root["pin"].Subcommands["add"], root["pin"].Subcommands["update"]} {
		runStock := command.Run
		command.Run = func(request *cmds.Request, emitter cmds.ResponseEmitter, environment cmds.Environment) error {
			guarded, err := guardEnvironment(environment)
			if err != nil {
				return err
			}
			checkKeys := startRefusalCheck(request, environment)
			if err := runStock(request, emitter, guarded); err != nil {
				return err
			}
			return checkKeys()
		}
	}
})

// startRefusalCheck returns a function that fails if request waits for its announcement, and keys were refused since the call.
// Kubo only logs those refusals, and does not tell which command they belong to.
func startRefusalCheck(request *cmds.Request, environment cmds.Environment) func() error {
	skip := func() error { return nil }
	node, err := cmdenv.GetNode(environment)
	if err != nil {
		return skip
	}
	active, isActive := node.Provider.(*dhtProvider)
	kuboConfig, err := node.Repo.Config()
	if err != nil || !isActive {
		return skip
	}
	if waits, isSet := request.Options["fast-provide-wait"].(bool); !config.ResolveBoolFromConfig(waits, isSet, kuboConfig.Import.FastProvideWait, config.DefaultFastProvideWait) {
		return skip
	}
	initialCount := active.SyncStatus().UnsavedKeys
	return func() error {
		if refusedCount := active.SyncStatus().UnsavedKeys - initialCount; refusedCount > 0 {
			return fmt.Errorf("the blocks are stored, but %d keys were refused meanwhile and are not announced until a sync saves them; see `ipfs provide stat`", refusedCount)
		}
		return nil
	}
}

// guardEnvironment returns environment with a copy of its node, whose DHTClient is a guardedRouter.
// The node itself keeps its client, because other commands assert that client's type.
func guardEnvironment(environment cmds.Environment) (cmds.Environment, error) {
	original, ok := environment.(*kubocommands.Context)
	if !ok {
		return environment, nil
	}
	node, err := original.GetNode()
	if err != nil {
		return nil, err
	}
	active, ok := node.Provider.(*dhtProvider)
	if !ok || !node.HasActiveDHTClient() {
		return environment, nil
	}
	// The copy needs the unexported context. Its mutex guards only the roots of garbage collection, which these commands do not run.
	guardedNode := new(core.IpfsNode)
	reflect.ValueOf(guardedNode).Elem().Set(reflect.ValueOf(node).Elem())
	guardedNode.DHTClient = guardedRouter{node.DHTClient, active.announcer}
	guarded := *original
	guarded.ClearCachedNode()
	guarded.ConstructNode = func() (*core.IpfsNode, error) { return guardedNode, nil }
	return &guarded, nil
}

// guardedRouter is a DHT client that refuses to provide a block that has been taken down.
type guardedRouter struct {
	routing.Routing
	announcer *blockAnnouncer
}

func (r guardedRouter) Provide(ctx context.Context, block cid.Cid, announce bool) error {
	if err := r.announcer.checkAllowed(ctx, block); err != nil {
		return err
	}
	return r.Routing.Provide(ctx, block, announce)
}
