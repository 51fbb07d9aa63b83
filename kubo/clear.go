package kubo

import (
	"fmt"
	"sync"

	cmds "github.com/ipfs/go-ipfs-cmds"
	"github.com/ipfs/kubo/core/commands"
	"github.com/ipfs/kubo/core/commands/cmdenv"
)

// reportFailedClear makes `ipfs provide clear` fail if its sync does. Kubo's provider interface has no error for that.
var reportFailedClear = sync.OnceFunc(func() {
	command := commands.Root.Subcommands["provide"].Subcommands["clear"]
	runStock := command.Run
	command.Run = func(request *cmds.Request, emitter cmds.ResponseEmitter, environment cmds.Environment) error {
		if err := runStock(request, emitter, environment); err != nil {
			return err
		}
		node, err := cmdenv.GetNode(environment)
		if err != nil {
			return err
		}
		if active, ok := node.Provider.(*dhtProvider); ok {
			if cause := active.SyncStatus().Error; cause != "" {
				return fmt.Errorf("the sync failed: %s", cause)
			}
		}
		return nil
	}
})
