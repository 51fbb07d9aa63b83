package kubo

import (
	"cmp"
	"slices"
	"sync"

	cmds "github.com/ipfs/go-ipfs-cmds"
	"github.com/ipfs/kubo/core/commands"
	"github.com/ipfs/kubo/core/commands/cmdenv"
)

// observeVerifyCommands covers the commands that delete blocks without the node's blockstore.
var observeVerifyCommands = sync.OnceFunc(func() {
	root := commands.Root.Subcommands
	observeDirectDeletes(root["repo"].Subcommands["verify"], "drop", "heal")
	observeDirectDeletes(root["filestore"].Subcommands["verify"], "remove-bad-blocks")
})

// observeDirectDeletes makes command, if one of optionNames is set, end by removing the keys of all absent blocks.
// Without a daemon or after an error, the marker remains instead.
func observeDirectDeletes(command *cmds.Command, optionNames ...string) {
	runStock := command.Run
	command.Run = func(request *cmds.Request, emitter cmds.ResponseEmitter, environment cmds.Environment) error {
		if !slices.ContainsFunc(optionNames, func(name string) bool { return request.Options[name] == true }) {
			return runStock(request, emitter, environment)
		}
		node, err := cmdenv.GetNode(environment)
		if err != nil {
			return err
		}
		blocks, isMarking := node.Blockstore.(interface{ markDeletion() *syncMarker })
		if !isMarking {
			return runStock(request, emitter, environment)
		}
		marker := blocks.markDeletion()
		runErr := runStock(request, emitter, environment)
		active, isActive := node.Provider.(*dhtProvider)
		if !isActive {
			return runErr
		}
		// An interrupted command has deleted blocks too.
		if err = active.announcer.removeAllAbsent(node.Context(), uncachedBlocks{node.Blockstore, node.Repo.Datastore()}); err == nil {
			marker.dropReferences(1)
		}
		return cmp.Or(runErr, err)
	}
}
